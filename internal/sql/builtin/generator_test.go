package builtin

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// boundaryLiterals holds valid input for each kind, separated by semicolons.
var boundaryLiterals = map[value.Kind]string{
	value.Bool: "t;false;yes;off",
	value.Int2: "0;1;-1;32767;-32768;181;182",
	value.Int4: "0;1;-1;2;3;2147483647;-2147483648;46341;32768",
	value.Int8: "0;1;-1;9223372036854775807;-9223372036854775808;3037000500;-4294967296;2147483648",
	value.Numeric: "0;0.000;1;1.00;-1;0.5;-0.5;1.5;2.5;2;3;-3;10;9999;10000;0.0001;0.9;1.1;1.0000001;1e30;1e-30;NaN;Infinity;-inf;" +
		"9223372036854775807.5;-9223372036854775808.4;123456789012345678901234567890.123456789",
	value.Float4: "0;-0;1;-1;0.1;0.5;2.5;1e6;999999;1e-4;3.4e38;1e-45;16777216;2147483648;NaN;Infinity;-Infinity",
	value.Float8: "0;-0;1;-1;2;-3;0.1;0.5;-1.5;2.5;1e15;1e23;1e-5;1.7e308;5e-324;9223372036854775808;NaN;Infinity;-Infinity",
	value.Text: `;a;ab;A; a ;ab  ;abab;é;Éa✓b;a,b,,c;,;%;_;a%;%b;%a_%;\;a\%;hex;base64;escape;YWJj;6162;a\001;12;-1.5;true;` +
		`2001-02-03;^a;b$;(a|b)+;[a-c]*;\d;.;a{2};(;*`,
	value.Bytea: `;a;ab;%;a_;\x00;\x00ff5c;\xff;` + strings.Repeat("abc", 19) + ";" + strings.Repeat("x", 56),
	value.UUID:  "00000000-0000-0000-0000-000000000000;{a0eebc99-9c0b4ef8-bb6d6bb9-bd380a11};A0EEBC999C0B4EF8BB6D6BB9BD380A11",
	value.Date:  "2000-01-01;2024-02-29;2021-01-03;2023-03-12;0001-01-01;0001-12-31 BC;0101-06-01 BC;4713-01-01 BC;12345-06-07;infinity;-infinity",
	value.Timestamp: "epoch;2024-01-31 12:00;2023-03-12 02:30;2023-11-05 01:30;2023-03-11 02:30;1999-12-31 23:59:59.9995;" +
		"1800-01-01 00:00;0044-03-15 12:00 BC;0001-01-01T00:00:00Z;2023-11-05 05:30+00;infinity;-infinity",
	value.Interval: "0;1 day;24 hours;1 mon;30 days;-1 year 2 mons -3 days 04:05:06.789;1.5 weeks;@ 1 hour ago;1-2;3 4:05:06;" +
		"P1Y2M3DT4H5M6.5S;100000 years;2147483647 days;-00:00:00.000001;1.55 years 2.25 mons",
	value.JSONB: `null;true;false;1;1.0;-2.50;1e3;"a";"";"\u00e9\n\"\ud83d\ude00";[];{};[1];["a",1,[2,3],{"a":1}];[[2]];[{"a":1.0}];` +
		`{"a":1};{"a":null};{"ab":{"a":[1,2]},"b":"x","a":1,"b":2};{"ab":{"a":[2]}};{"b":1}`,
}

const (
	unitNames = "microseconds milliseconds second minute hour day week month quarter YEAR decade century millennium " +
		"epoch dow isodow doy isoyear timezone timezone_hour timezone_minute julian fortnight"
	zoneNames = "UTC asia/kolkata America/New_York Australia/Lord_Howe Europe/Dublin EST JST +05:30 UTC-3 Mars/Olympus"
)

// generator produces seeded random SQL.
type generator struct{ *rand.Rand }

func newGenerator(seed uint64) generator { return generator{rand.New(rand.NewPCG(seed, 0))} }

func pickElement[T any](g generator, elements []T) T { return elements[g.IntN(len(elements))] }

func quoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// formatCast avoids the SQL standard names, since "character" implies a length of 1.
func formatCast(expression string, kind value.Kind) string {
	if kind == value.Unknown {
		return expression
	}
	return expression + "::" + kind.GetName()
}

func (g generator) generateOperand(kind value.Kind) string {
	if kind == anyKind {
		kind = pickElement(g, listColumnKinds())
	}
	if g.IntN(30) == 0 {
		return formatCast("NULL", kind)
	}
	return formatCast(quoteLiteral(g.generateLiteral(kind)), kind)
}

func (g generator) generateLiteral(kind value.Kind) string {
	isRandom := g.IntN(2) == 0
	switch {
	case isRandom && kind.IsInteger():
		return strconv.Itoa(g.IntN(21) - 10)
	case isRandom && kind == value.Numeric:
		return fmt.Sprintf("%de%d", (g.Int64()-math.MaxInt64/4)>>g.IntN(63), -g.IntN(14))
	case isRandom && kind.IsFloat():
		return strconv.FormatFloat(g.NormFloat64()*math.Pow10(g.IntN(24)-6), 'g', 1+g.IntN(17), 64)
	case isRandom && isDatetime(kind):
		return fmt.Sprintf("%d-%d-%d %02d:%02d:%09.6f", 1960+g.IntN(70), 1+g.IntN(12), 1+g.IntN(28), g.IntN(24), g.IntN(60), 59*g.Float64())
	case isRandom && kind == value.Interval:
		return fmt.Sprintf("%d mons %.2f days %.7f s", g.IntN(60)-30, 40*g.NormFloat64(), 1e5*g.NormFloat64())
	case kind.IsText() || kind == value.Unknown:
		kind = value.Text
	case kind == value.Timestamptz:
		kind = value.Timestamp
	}
	return pickElement(g, strings.Split(boundaryLiterals[kind], ";"))
}

// listColumnKinds lists the kinds that a column can have.
func listColumnKinds() []value.Kind {
	var kinds []value.Kind
	for kind := value.Bool; kind <= value.JSONB; kind++ {
		kinds = append(kinds, kind)
	}
	return kinds
}

func formatCall(name string, operands ...string) string {
	if IsFunction(name) {
		return `"` + name + `"(` + strings.Join(operands, ", ") + ")"
	}
	operation := name + " " + operands[len(operands)-1]
	if len(operands) == 2 {
		return operands[0] + " " + operation
	}
	return operation
}

func (g generator) generateCall(f *Function) string {
	var operands []string
	for _, parameter := range f.expandParameters(len(f.Parameters) + g.IntN(4)) {
		operands = append(operands, g.generateOperand(parameter.Kind))
	}
	switch f.Name {
	case "extract", "date_part", "date_trunc":
		operands[0] = quoteLiteral(pickElement(g, strings.Fields(unitNames)))
	case "timezone":
		operands[0] = quoteLiteral(pickElement(g, strings.Fields(zoneNames)))
	case "repeat", "lpad", "rpad":
		// The size limit differs from PostgreSQL's.
		operands[1] = strconv.Itoa(g.IntN(12) - 2)
	}
	return formatCall(f.Name, operands...)
}

func (g generator) generateAggregate(name string, parameters []value.Type) string {
	var kinds []value.Kind
	var columns, rows []string
	for position, parameter := range parameters {
		if kinds = append(kinds, parameter.Kind); parameter.Kind == anyKind {
			kinds[position] = pickElement(g, listColumnKinds())
		}
		columns = append(columns, fmt.Sprintf("column%d", position+1))
	}
	for range 1 + g.IntN(5) {
		var operands []string
		for _, kind := range kinds {
			operands = append(operands, g.generateOperand(kind))
		}
		rows = append(rows, "("+strings.Join(operands, ", ")+")")
	}
	return fmt.Sprintf("%s(%s) FROM (VALUES %s) t", name, strings.Join(columns, ", "), strings.Join(rows, ", "))
}

// mutateText deletes, replaces or inserts one character.
func (g generator) mutateText(text, alphabet string) string {
	characters := []rune(text)
	start := g.IntN(len(characters) + 1)
	end := min(start+g.IntN(2), len(characters))
	return string(characters[:start]) + pickElement(g, append(strings.Split(alphabet, ""), "")) + string(characters[end:])
}

func (g generator) generateText(tokens []string, maxTokenCount int) string {
	var text strings.Builder
	for range g.IntN(maxTokenCount + 1) {
		text.WriteString(pickElement(g, tokens))
	}
	return text.String()
}
