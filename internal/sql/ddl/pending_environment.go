package ddl

import (
	"cmp"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// recordEnvironments gives an environment to each expression that the statement has left pending in t.
func (e *execution) recordEnvironments(t *catalog.Table) (err error) {
	if e.ctx.IsBeforeVersion3 {
		return nil
	}
	t = t.Clone()
	record := func(target **catalog.PendingEnvironment, expression string, result value.Type) {
		if *target == nil && err == nil {
			*target, err = e.captureEnvironment(expression, result)
			e.change.PutTable(t)
		}
	}
	for i, column := range t.Columns {
		if column.FillExpression != "" {
			record(&t.Columns[i].FillEnvironment, column.FillExpression, column.Type)
		}
	}
	for i, check := range t.Checks {
		if check.IsValidating {
			record(&t.Checks[i].ValidationEnvironment, check.Expression, value.NewType(value.Bool))
		}
	}
	if err != nil {
		return err
	}
	return e.saveChange()
}

func (e *execution) captureEnvironment(expression string, result value.Type) (*catalog.PendingEnvironment, error) {
	node, err := parseExpression(expression)
	if err != nil {
		return nil, err
	}
	environment := &catalog.PendingEnvironment{StatementOrder: e.ctx.GetStatementOrder(), TimeZone: e.getTimeZoneName(), Role: e.ctx.Role, Type: result}
	parser.Walk(node, func(message proto.Message) bool {
		call, isCall := message.(*pg_query.FuncCall)
		if !isCall {
			return true
		}
		switch name := call.Funcname[len(call.Funcname)-1].GetString_().GetSval(); name {
		case "nextval":
			sequence := e.Catalog.FindSequence(parser.SplitQualifiedName(parser.FindSequenceArgument(call).GetAConst().GetSval().GetSval()))
			if sequence == nil { // its name is computed
				environment.NeedsSession = true
				break
			}
			environment.Sequences = append(environment.Sequences, *sequence)
			err = cmp.Or(err, e.Catalog.CheckPendingDraws(0, func(drawn *catalog.Sequence) bool { return drawn.ID == sequence.ID }))
		case "current_setting", "set_config", "currval", "lastval", "setval":
			environment.NeedsSession = true
		default:
			environment.NeedsSession = environment.NeedsSession || strings.Contains(name, "_advisory_")
		}
		return true
	})
	return environment, err
}

// checkDrawnSequences fails if the statement has changed the values that existing rows have yet to draw.
func (e *execution) checkDrawnSequences() error {
	return e.Catalog.CheckPendingDraws(0, func(drawn *catalog.Sequence) bool {
		s := e.Catalog.FindSequence(drawn.Schema, drawn.Name)
		return s == nil || s.CounterID != drawn.CounterID || s.Min > drawn.Min || s.Max < drawn.Max
	})
}

// bindEnvironment returns expression as it evaluates in environment, which is nil if the running statement has left it pending.
func bindEnvironment(expression eval.Expr, environment *catalog.PendingEnvironment) (eval.Expr, error) {
	if environment == nil {
		return expression, nil
	}
	zone, err := value.LoadTimeZone(cmp.Or(environment.TimeZone, "UTC"))
	return func(c *eval.Context) (value.Value, error) {
		previousNow, previousZone, previousRole := c.Now, c.TimeZone, c.Role
		defer func() { c.Now, c.TimeZone, c.Role, c.PendingEnvironment = previousNow, previousZone, previousRole, nil }()
		c.Now, c.TimeZone, c.Role, c.PendingEnvironment = environment.Now, zone, environment.Role, environment
		return expression(c)
	}, err
}
