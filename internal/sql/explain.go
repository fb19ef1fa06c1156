package sql

import (
	"cmp"
	"strconv"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// parseExplainOptions returns nil without ANALYZE.
func parseExplainOptions(nodes []*pg_query.Node) (*plan.AnalyzeOptions, error) {
	options := map[string]bool{}
	for _, node := range nodes {
		name, argument := node.GetDefElem().GetDefname(), node.GetDefElem().GetArg()
		text := cmp.Or(argument.GetString_().GetSval(), strconv.Itoa(int(argument.GetInteger().GetIval())))
		switch {
		case name == "costs" || name == "verbose" || name == "format" && text == "text":
			// A plan has no costs and only one level of detail, so these change nothing.
		case name != "analyze" && name != "timing" && name != "summary":
			return nil, sqlerr.NewUnsupported("the EXPLAIN option %q", name)
		default:
			isOn, err := value.ParseText(value.NewType(value.Bool), text, nil)
			if err != nil || argument.GetFloat() != nil {
				return nil, sqlerr.New(sqlerr.SyntaxError, "%s requires a Boolean value", name)
			}
			options[name] = argument == nil || isOn.GetBool()
		}
	}
	isNotOff := func(name string) bool {
		isOn, isGiven := options[name]
		return isOn || !isGiven
	}
	switch {
	case options["analyze"]:
		return &plan.AnalyzeOptions{HasTiming: isNotOff("timing"), HasSummary: isNotOff("summary")}, nil
	case options["timing"]:
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, "EXPLAIN option TIMING requires ANALYZE")
	case options["summary"]:
		return nil, sqlerr.NewUnsupported("the EXPLAIN option SUMMARY without ANALYZE")
	}
	return nil, nil
}

func compileExplain(l *plpgsql.Linker, scope *plan.Scope, explain *pg_query.ExplainStmt) (code, error) {
	analyzeOptions, err := parseExplainOptions(explain.Options)
	if err != nil {
		return code{}, err
	}
	explanation, err := plan.Explain(scope, explain.Query)
	if err != nil {
		return code{}, err
	}
	l.AddTables(explanation.Tables...)
	wrapped, listLines := code{command: "EXPLAIN", isPlanOnly: analyzeOptions == nil}, explanation.ListLines
	if analyzeOptions != nil {
		wrapped.effects, listLines = explanation.Effects, explanation.Instrument(*analyzeOptions).RunAndListLines
		wrapped.effects.CallsSessionFunction = true
	}
	wrapped.run = func(x *execution) (int64, error) {
		lines, err := listLines(&x.Context)
		for i := 0; err == nil && i < len(lines); i++ {
			err = x.emit([]value.Value{value.NewText(lines[i])})
		}
		return 0, err
	}
	wrapped.setColumns([]plan.Column{{Name: "QUERY PLAN", Type: value.NewType(value.Text)}})
	return wrapped, nil
}
