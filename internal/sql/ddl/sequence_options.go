package ddl

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// checkStandaloneOptions refuses the options of CREATE SEQUENCE or ALTER SEQUENCE that the grammar admits and PostgreSQL does not.
func (e *execution) checkStandaloneOptions(sequence *catalog.Sequence, options []*pg_query.Node) error {
	for _, node := range options {
		switch option, names := node.GetDefElem().Defname, getStrings(node.GetDefElem().GetArg().GetList().GetItems()); {
		case e.ctx.IsBeforeVersion4:
		case option == "sequence_name" || option == "logged" || option == "unlogged":
			return sqlerr.New(sqlerr.SyntaxError, "invalid sequence option %s", strings.ToUpper(strings.ReplaceAll(option, "_", " ")))
		case option != "owned_by":
		case len(names) == 1 && names[0] != "none":
			return sqlerr.New(sqlerr.SyntaxError, "invalid OWNED BY option").WithHint("Specify OWNED BY table.column or OWNED BY NONE.")
		case len(names) == 2 && sequence.Schema != catalog.PublicSchema || len(names) == 3 && e.Catalog.FindTable(names[0], names[1]) != nil && names[0] != sequence.Schema:
			return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "sequence must be in same schema as table it is linked to")
		case e.isIdentitySequence(sequence):
			return sqlerr.New(sqlerr.FeatureNotSupported, "cannot change ownership of identity sequence")
		}
	}
	return nil
}

func (e *execution) isIdentitySequence(sequence *catalog.Sequence) bool {
	owner := e.Catalog.GetTable(sequence.OwnerTable)
	return owner != nil && slices.ContainsFunc(owner.Columns, func(column catalog.Column) bool {
		return column.Identity != "" && column.Default == formatDraw(sequence)
	})
}

// checkIdentityOptions is checkStandaloneOptions for a new identity.
func (b *tableBuilder) checkIdentityOptions(options []*pg_query.Node) error {
	for _, node := range options {
		switch option, names := node.GetDefElem().Defname, getStrings(node.GetDefElem().GetArg().GetList().GetItems()); {
		case b.ctx.IsBeforeVersion4:
		case option == "as":
			return sqlerr.New(sqlerr.SyntaxError, "conflicting or redundant options")
		case option == "unlogged":
			return sqlerr.NewUnsupported("an unlogged sequence")
		case option == "sequence_name" && len(names) > 1 && names[len(names)-2] != b.table.Schema:
			return sqlerr.NewUnsupported("an identity sequence outside the schema of its table")
		}
	}
	return nil
}
