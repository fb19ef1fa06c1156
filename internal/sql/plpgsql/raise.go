package plpgsql

import (
	"cmp"
	_ "embed"
	"slices"
	"strings"
	"sync"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const levelException = "exception"

// defaultCodes has the SQLSTATE of each level that reaches the client.
var defaultCodes = map[string]sqlerr.Code{
	levelException: sqlerr.RaiseException, "warning": sqlerr.Warning,
	"notice": sqlerr.SuccessfulCompletion, "info": sqlerr.SuccessfulCompletion,
}

var raiseOptionNames = []string{"errcode", "message", "detail", "hint", "table", "column", "constraint"}

//go:embed conditions.txt
var conditionList string

var getConditionCodes = sync.OnceValue(func() map[string]sqlerr.Code {
	codes := map[string]sqlerr.Code{}
	for line := range strings.Lines(conditionList) {
		if fields := strings.Fields(line); len(fields) == 2 {
			codes[fields[0]] = sqlerr.Code(fields[1])
		}
	}
	return codes
})

func isSQLState(text string) bool {
	return len(text) == 5 && strings.Trim(text, "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ") == ""
}

// lookupCondition converts a condition name or a SQLSTATE.
func lookupCondition(condition string) (sqlerr.Code, error) {
	if isSQLState(condition) {
		return sqlerr.Code(condition), nil
	}
	if code, isKnown := getConditionCodes()[condition]; isKnown {
		return code, nil
	}
	return "", sqlerr.New(sqlerr.UndefinedObject, `unrecognized exception condition "%s"`, condition)
}

// raise is a compiled RAISE.
type raise struct {
	level, condition string
	// segments is the format split at its placeholders, or nil. arguments has one element fewer.
	segments  []string
	arguments []eval.Expr
	options   []raiseOption
}

type raiseOption struct {
	name    string
	content eval.Expr
}

func splitFormat(format string) []string {
	var segments []string
	var segment []byte
	for i := 0; i < len(format); i++ {
		switch {
		case strings.HasPrefix(format[i:], "%%"):
			segment = append(segment, '%')
			i++
		case format[i] == '%':
			segments, segment = append(segments, string(segment)), nil
		default:
			segment = append(segment, format[i])
		}
	}
	return append(segments, string(segment))
}

func (b *bodyCompiler) compileRaise(syntax *raiseSyntax) statement {
	r := &raise{level: syntax.level, condition: syntax.condition}
	var specified []string
	if syntax.condition != "" {
		if _, err := lookupCondition(syntax.condition); err != nil {
			return b.fail(err)
		}
		specified = append(specified, "errcode")
	}
	if syntax.format != nil {
		if r.segments = splitFormat(*syntax.format); len(r.segments)-1 != len(syntax.arguments) {
			return b.fail(sqlerr.New(sqlerr.SyntaxError, "RAISE has %d placeholders and %d parameters", len(r.segments)-1, len(syntax.arguments)))
		}
		specified = append(specified, "message")
	}
	for _, argument := range syntax.arguments {
		r.arguments = append(r.arguments, b.compileMessageArgument(argument))
	}
	for _, option := range syntax.options {
		switch {
		case option.name == "datatype" || option.name == "schema":
			return b.fail(sqlerr.NewUnsupported("the RAISE option %s", strings.ToUpper(option.name)))
		case !slices.Contains(raiseOptionNames, option.name):
			return b.fail(sqlerr.New(sqlerr.SyntaxError, `unrecognized RAISE statement option "%s"`, option.name))
		case slices.Contains(specified, option.name):
			return b.fail(sqlerr.New(sqlerr.SyntaxError, "RAISE option already specified: %s", strings.ToUpper(option.name)))
		}
		specified = append(specified, option.name)
		r.options = append(r.options, raiseOption{option.name, b.compileMessageArgument(option.content)})
	}
	return r.run
}

// compileMessageArgument compiles a part of a message. Every replica computes it, so it must be shared.
func (b *bodyCompiler) compileMessageArgument(node *pg_query.Node) eval.Expr {
	expression, err := plan.CompileExpression(b.scope, node)
	if err == nil && expression.Type.IsPersonal {
		err = sqlerr.New(sqlerr.InsufficientPrivilege, "a personal value cannot be part of a RAISE or ASSERT message")
	}
	return b.finishExpression(expression, err)
}

func (r *raise) formatMessage(c *eval.Context) (string, error) {
	var message []byte
	for i, argument := range r.arguments {
		v, err := argument(c)
		if err != nil {
			return "", err
		}
		if message = append(message, r.segments[i]...); v.IsNull() {
			message = append(message, "<NULL>"...)
		} else {
			message = v.AppendText(message, c.TimeZone)
		}
		if err := value.CheckSize(int64(len(message))); err != nil {
			return "", err
		}
	}
	return string(message) + r.segments[len(r.arguments)], nil
}

func (r *raise) buildReport(c *eval.Context) (report *sqlerr.Error, err error) {
	texts := map[string]string{"errcode": r.condition}
	if r.segments != nil {
		if texts["message"], err = r.formatMessage(c); err != nil {
			return nil, err
		}
	}
	for _, option := range r.options {
		v, err := option.content(c)
		if err != nil {
			return nil, err
		}
		if v.IsNull() {
			return nil, sqlerr.New(sqlerr.NullValueNotAllowed, "RAISE statement option cannot be null")
		}
		texts[option.name] = v.FormatText(c.TimeZone)
	}
	report = &sqlerr.Error{Detail: texts["detail"], Hint: texts["hint"], Table: texts["table"], Column: texts["column"], Constraint: texts["constraint"]}
	if texts["errcode"] != "" {
		if report.Code, err = lookupCondition(texts["errcode"]); err != nil {
			return nil, err
		}
	}
	if report.Code == "" || report.Code == sqlerr.SuccessfulCompletion {
		report.Code = defaultCodes[r.level]
	}
	var hasMessage bool
	if report.Message, hasMessage = texts["message"]; !hasMessage {
		report.Message = cmp.Or(texts["errcode"], string(report.Code))
	}
	return report, nil
}

func (r *raise) run(c *eval.Context) (flow, error) {
	report, err := r.buildReport(c)
	switch {
	case err != nil:
		return flowNext, err
	case r.level == levelException:
		report.IsRaised = true
		return flowNext, report
	case defaultCodes[r.level] == "":
		return flowNext, nil // DEBUG and LOG
	}
	noticeCount := len(c.Notices)
	if c.AddNotice(report); len(c.Notices) == noticeCount {
		return flowNext, nil
	}
	// Notices stay in memory until the transaction ends, so they count as written data.
	return flowNext, c.ChargeWrite(len(report.Message) + len(report.Detail) + len(report.Hint) +
		len(report.Table) + len(report.Column) + len(report.Constraint))
}

func (b *bodyCompiler) compileAssert(syntax *assertSyntax) statement {
	condition := b.compileCondition(syntax.condition)
	var message eval.Expr
	if syntax.message != nil {
		message = b.compileMessageArgument(syntax.message)
	}
	return func(c *eval.Context) (flow, error) {
		if isTrue, err := condition(c); err != nil || isTrue.GetBool() {
			return flowNext, err
		}
		failure := &sqlerr.Error{Code: sqlerr.AssertFailure, Message: "assertion failed", IsRaised: true}
		if message != nil {
			v, err := message(c)
			if err != nil {
				return flowNext, err
			}
			if !v.IsNull() {
				failure.Message = v.FormatText(c.TimeZone)
			}
		}
		return flowNext, failure
	}
}
