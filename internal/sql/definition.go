package sql

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// definitionResult is the part of a Result that only DDL has.
type definitionResult struct {
	tag string
}

// compileDefinition returns the code of a DDL statement, which does all its work when it runs.
func compileDefinition(text string) code {
	return code{effects: plan.Effects{WritesGlobal: true}, run: func(x *execution) (int64, error) {
		result, err := ddl.Execute(&x.Context, ddl.Request{
			Text: text, Catalog: x.Catalog, Committed: x.committedCatalog, SeesVersion4Roles: x.seesVersion4Roles,
			ValidateRoutine: x.validateRoutine, ValidateTrigger: x.validateTrigger, DescribeView: x.describeView,
		})
		if err != nil {
			return 0, err
		}
		x.Catalog, x.definition.tag = result.Catalog, result.Tag
		return 0, nil
	}}
}

func (c *code) isDefinition() bool { return c.command == "" }

func (x *execution) validateRoutine(c *catalog.Catalog, definition *catalog.Routine) error {
	err := plpgsql.Validate(c, systemRoutines, definition, x.ProgramVersion)
	missingNameCodes := []sqlerr.Code{sqlerr.UndefinedTable, sqlerr.UndefinedColumn, sqlerr.UndefinedFunction, sqlerr.UndefinedObject}
	if err == nil || x.IsBeforeVersion4 || !slices.Contains(missingNameCodes, sqlerr.Convert(err).Code) {
		return err
	}
	// A dump creates routines before their tables. Each call still applies the personal type check.
	setting, settingErr := x.ReadSetting([]value.Value{value.NewText("check_function_bodies")})
	if settingErr != nil && !sqlerr.HasCode(settingErr, sqlerr.FeatureNotSupported) {
		return settingErr
	} else if setting.GetText() == "off" {
		return nil
	}
	return err
}

func (x *execution) validateTrigger(c *catalog.Catalog, table *catalog.Table, definition *catalog.Trigger) error {
	_, err := plpgsql.InferTriggerEffects(c, systemRoutines, table, definition, x.ProgramVersion)
	return err
}

func (x *execution) describeView(c *catalog.Catalog, view *catalog.View) (described plan.ViewDescription, err error) {
	_, err = plpgsql.Link(c, systemRoutines, func(l *plpgsql.Linker) (err error) {
		l.ClusterVersion = c.ClusterVersion
		described, err = plan.DescribeView(l.NewScope(), view)
		return cmp.Or(err, l.InternalCallError, l.UncheckedInputError)
	})
	return described, err
}

func init() {
	pgcatalog.BindStoredQuery, pgcatalog.HideLaterColumns = linkViewBinder(plan.BindStoredQuery), linkViewBinder(plan.HideLaterColumns)
}

// linkViewBinder returns a function that calls bind with a scope that has the routines of a catalog.
func linkViewBinder[T any](bind func(*plan.Scope, *catalog.View) (T, error)) func(*catalog.Catalog, *catalog.View) (T, error) {
	return func(c *catalog.Catalog, view *catalog.View) (result T, err error) {
		_, err = plpgsql.Link(c, systemRoutines, func(l *plpgsql.Linker) (err error) {
			l.ClusterVersion = c.ClusterVersion
			result, err = bind(l.NewScope(), view)
			return err
		})
		return result, err
	}
}
