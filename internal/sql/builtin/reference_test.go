package builtin

import (
	"errors"
	"flag"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/test/pgtest"
)

var (
	seedFlag   = flag.Uint64("seed", 1, "seed of the expressions that are compared with PostgreSQL")
	updateFlag = flag.Bool("update", false, "rewrite the results in "+casesPath+" from PostgreSQL")
)

const (
	casesPath      = "testdata/expressions.txt"
	caseSeparator  = " => "
	referenceZone  = "America/New_York"
	unsupportedTag = "error: " + string(sqlerr.FeatureNotSupported)
)

func newTestEnvironment(t *testing.T) *Environment {
	zone, err := value.LoadTimeZone(referenceZone)
	require.NoError(t, err)
	return &Environment{TimeZone: zone}
}

func readCaseLines(t *testing.T) []string {
	content, err := os.ReadFile(casesPath)
	require.NoError(t, err)
	return strings.Split(string(content), "\n")
}

func isCaseLine(line string) bool { return line != "" && !strings.HasPrefix(line, "#") }

func TestRecordedCases(t *testing.T) {
	env := newTestEnvironment(t)
	for _, line := range readCaseLines(t) {
		if isCaseLine(line) {
			expression, expected, _ := strings.Cut(line, caseSeparator)
			result, err := evaluateSQL(env, expression)
			assert.Equal(t, expected, describeResult(env, result, err), expression)
		}
	}
}

// reference is a session of stock PostgreSQL.
type reference struct {
	connection *pgconn.PgConn
	env        *Environment
}

func (r reference) query(t *testing.T, expression string, format int16) (*pgconn.Result, string) {
	result := r.connection.ExecParams(t.Context(), "SELECT "+expression, nil, nil, nil, []int16{format}).Read()
	if pgError, isSQLError := errors.AsType[*pgconn.PgError](result.Err); isSQLError {
		return result, "error: " + pgError.Code
	}
	require.NoError(t, result.Err)
	resultType, _ := value.LookupOID(result.FieldDescriptions[0].DataTypeOID)
	if result.Rows[0][0] == nil {
		return result, resultType.Kind.GetName() + ": NULL"
	}
	return result, resultType.Kind.GetName() + ": " + string(result.Rows[0][0])
}

// compareExpressions requires PostgreSQL's type and text, or its SQLSTATE, unless the result is 0A000.
func (r reference) compareExpressions(t *testing.T, expressions []string) {
	unsupportedCount := 0
	for _, expression := range expressions {
		result, err := evaluateSQL(r.env, expression)
		actual := describeResult(r.env, result, err)
		switch _, expected := r.query(t, expression, 0); {
		case actual == expected || isLastBitDifference(expression, expected, actual) || isLibraryError(expression, expected, actual):
		case actual == unsupportedTag:
			unsupportedCount++
		default:
			t.Errorf("%s: expected %.200q, actual %.200q", expression, expected, actual)
		}
	}
	assert.Less(t, unsupportedCount, len(expressions)/10, "too many of the expressions are unsupported")
}

// isLastBitDifference accepts that exp, ln and pow of the C library are not always correctly rounded.
func isLastBitDifference(expression, expected, actual string) bool {
	if !slices.ContainsFunc([]string{`"exp"`, `"ln"`, `"pow`, " ^ "}, func(s string) bool { return strings.Contains(expression, s) }) {
		return false
	}
	x, expectedErr := strconv.ParseFloat(strings.TrimPrefix(expected, "float8: "), 64)
	y, actualErr := strconv.ParseFloat(strings.TrimPrefix(actual, "float8: "), 64)
	return expectedErr == nil && actualErr == nil && x != y && math.Nextafter(x, y) == y
}

func TestAgainstPostgreSQL(t *testing.T) {
	url := pgtest.Start(t).CreateDatabase() + "&timezone=" + referenceZone
	runCheck := func(name string, check func(reference, *testing.T)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			connection, err := pgconn.Connect(t.Context(), url)
			require.NoError(t, err)
			defer func() { require.NoError(t, connection.Close(t.Context())) }()
			check(reference{connection: connection, env: newTestEnvironment(t)}, t)
		})
	}
	runCheck("recorded cases", reference.checkRecordedCases)
	runCheck("binary format", reference.checkBinaryFormat)
	runCheck("datetime input", reference.checkDatetimeInput)
	for name, generate := range map[string]func(generator) []string{
		"resolution": generateResolutionCases, "calls": generateCallCases, "casts": generateCastCases,
		"aggregates": generateAggregateCases, "input": generateInputCases, "patterns": generatePatternCases,
		"mathematics": generateMathematicsCases, "regression": generateRegressionCases, "number templates": generateNumberTemplateCases,
		"date templates": generateDateTemplateCases,
	} {
		runCheck(name, func(r reference, t *testing.T) { r.compareExpressions(t, generate(newGenerator(*seedFlag))) })
	}
}

// checkDatetimeInput damages valid input. PostgreSQL accepts many forms besides the documented ones, so
// an error is always allowed here, but never another value.
func (r reference) checkDatetimeInput(t *testing.T) {
	g := newGenerator(*seedFlag)
	var accepted []string
	for range 3000 {
		kind := pickElement(g, []value.Kind{value.Date, value.Timestamptz, value.Interval})
		expression := formatCast(quoteLiteral(g.mutateText(g.generateLiteral(kind), " 019+-.:/TZdm")), kind)
		if _, err := evaluateSQL(r.env, expression); err == nil {
			accepted = append(accepted, expression)
		}
	}
	r.compareExpressions(t, accepted)
}

func (r reference) checkRecordedCases(t *testing.T) {
	lines := readCaseLines(t)
	for index, line := range lines {
		if isCaseLine(line) {
			expression, _, _ := strings.Cut(line, caseSeparator)
			_, expected := r.query(t, expression, 0)
			lines[index] = expression + caseSeparator + expected
		}
	}
	if *updateFlag {
		require.NoError(t, os.WriteFile(casesPath, []byte(strings.Join(lines, "\n")), 0o644))
	}
	assert.Equal(t, lines, readCaseLines(t))
}

var modifiedTypeNames = []string{
	"numeric(5,2)", "numeric(3)", "numeric(2,-2)", "numeric(3,5)", "varchar(2)", "char(3)", "char", "timestamp(0)",
	"timestamptz(3)", "interval(2)", "interval year", "interval hour to minute", "interval day to second(1)",
}

func (r reference) checkBinaryFormat(t *testing.T) {
	for _, expression := range generateCastCases(newGenerator(*seedFlag)) {
		actual, err := evaluateSQL(r.env, expression)
		if err != nil || actual.IsNull() {
			continue
		}
		result, _ := r.query(t, expression, 1)
		require.NoError(t, result.Err, expression)
		field, data := result.FieldDescriptions[0], result.Rows[0][0]
		assert.Equal(t, field.DataTypeSize, actual.resultType.GetSize(), expression)
		assert.Equal(t, field.TypeModifier, actual.resultType.GetTypmod(), expression)
		assert.Equal(t, data, actual.AppendBinary([]byte{}, actual.resultType), expression)
		parsed, err := value.ParseBinary(actual.resultType, data)
		require.NoError(t, err, expression)
		assert.Equal(t, actual.Value, parsed, expression)
	}
}

// listComparableFunctions omits the functions whose result depends on the server or the session.
func listComparableFunctions() []*Function {
	var functions []*Function
	for _, name := range slices.Sorted(maps.Keys(overloadsByName)) {
		for _, f := range overloadsByName[name] {
			hasLiterals := !slices.ContainsFunc(f.Parameters, func(t value.Type) bool { return t.Kind == value.Record || t.Kind == missingKind || t.Kind.IsArray() })
			if len(f.Parameters) > 0 && hasLiterals {
				functions = append(functions, f)
			}
		}
	}
	return functions
}

// generateResolutionCases applies each operator, and each function at each position, to every kind.
func generateResolutionCases(generator) []string {
	kinds := append(listColumnKinds(), value.Unknown)
	expressions := map[string]bool{}
	for left, right := range iteratePairs(kinds) {
		expressions["COALESCE("+formatCast("NULL", left)+", "+formatCast("NULL", right)+")"] = true
	}
	for _, f := range listComparableFunctions() {
		if !IsFunction(f.Name) && len(f.Parameters) == 2 {
			for left, right := range iteratePairs(kinds) {
				expressions[formatCall(f.Name, formatCast("NULL", left), formatCast("NULL", right))] = true
			}
			continue
		}
		for position := range f.Parameters {
			for _, kind := range kinds {
				operands := slices.Repeat([]string{"NULL"}, len(f.Parameters))
				operands[position] = formatCast("NULL", kind)
				expressions[formatCall(f.Name, operands...)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(expressions))
}

func generateCallCases(g generator) []string {
	var expressions []string
	for _, f := range listComparableFunctions() {
		for range 30 {
			expressions = append(expressions, g.generateCall(f))
		}
	}
	return expressions
}

func generateCastCases(g generator) []string {
	typeNames := slices.Clone(modifiedTypeNames)
	for _, kind := range listColumnKinds() {
		typeNames = append(typeNames, kind.GetName())
	}
	var expressions []string
	for _, kind := range listColumnKinds() {
		for _, typeName := range typeNames {
			for range 10 {
				expressions = append(expressions, g.generateOperand(kind)+"::"+typeName)
			}
		}
	}
	return expressions
}

func generateAggregateCases(g generator) []string {
	var expressions []string
	for _, name := range slices.Sorted(maps.Keys(aggregatesByName)) {
		for _, kind := range listColumnKinds() {
			parameters := []value.Type{value.NewType(kind)}
			if name == "string_agg" {
				parameters = append(parameters, parameters[0])
			}
			for range 10 {
				expressions = append(expressions, g.generateAggregate(name, parameters))
			}
		}
	}
	return expressions
}

// generateInputCases damages valid input. checkDatetimeInput covers dates and intervals.
func generateInputCases(g generator) []string {
	var expressions []string
	for _, kind := range listColumnKinds() {
		if kind.IsText() || isDatetime(kind) || kind == value.Interval {
			continue
		}
		for range 300 {
			text := g.mutateText(pickElement(g, strings.Split(boundaryLiterals[kind], ";")), ` 019aex_+-.,:"\[]{}`)
			expressions = append(expressions, formatCast(quoteLiteral(text), kind))
		}
	}
	return expressions
}

func generatePatternCases(g generator) []string {
	textTokens := strings.Split("a;a;b;B;é;É;1; ;%;\n", ";")
	likeTokens := strings.Fields(`a b A é % % _ \% \a`)
	regexpTokens := strings.Fields(`a b A é . * + ? ^ $ | (a|b) (?:ab) ( ) [ab] [^a] [[:upper:]] [\d\s] [ {2} {1,} {2,1} \d \w \s \W \y \. \q`)
	var expressions []string
	for range 1500 {
		text := quoteLiteral(g.generateText(textTokens, 5))
		expressions = append(expressions,
			text+pickElement(g, []string{" LIKE ", " NOT ILIKE "})+quoteLiteral(g.generateText(likeTokens, 5)),
			text+pickElement(g, []string{" ~ ", " !~* "})+quoteLiteral(g.generateText(regexpTokens, 3)))
	}
	return expressions
}
