package builtin

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value"
)

var libraryCallPattern = regexp.MustCompile(`^(a?(sin|cos|tan2?|cot)d?|log|log10)\(`)

// isLibraryError accepts the two units in the last place by which the C library may be wrong. Package floatmath tests its own rounding.
func isLibraryError(expression, expected, actual string) bool {
	x, expectedErr := strconv.ParseFloat(strings.TrimPrefix(expected, "float8: "), 64)
	y, actualErr := strconv.ParseFloat(strings.TrimPrefix(actual, "float8: "), 64)
	return libraryCallPattern.MatchString(expression) && expectedErr == nil && actualErr == nil && x != y && math.Nextafter(math.Nextafter(x, y), y) == y
}

func generateMathematicsCases(g generator) (expressions []string) {
	for _, f := range slices.Concat(listTrigonometricFunctions(), listLogarithms(), listCalendarFunctions()) {
		if f.Name == "age" && len(f.Parameters) == 1 {
			continue
		}
		for i := range 200 {
			var operands []string
			for _, parameter := range f.Parameters {
				operand := g.generateOperand(parameter.Kind)
				switch {
				case i%10 == 0:
					operand = formatCast("NULL", pickElement(g, append(listColumnKinds(), value.Unknown)))
				case parameter.Kind == value.Float8 && i%3 == 0:
					operand = fmt.Sprint(2*g.Float64() - 1)
				case parameter.Kind == value.Float8 && i%3 == 1:
					operand = fmt.Sprint(15 * (g.IntN(61) - 30))
				}
				operands = append(operands, operand)
			}
			expressions = append(expressions, fmt.Sprintf("%s(%s)", pickElement(g, strings.Fields(f.Name)), strings.Join(operands, ", ")))
		}
	}
	// The two sides have different clocks.
	return append(expressions, "age('2000-01-01')", "age('1960-07-04'::date) = age(now()::date, '1960-07-04'::date)",
		"age('1960-07-04 10:00'::timestamp) = age(now()::date::timestamp, '1960-07-04 10:00')")
}

func generateRegressionCases(g generator) (expressions []string) {
	for _, name := range slices.Sorted(maps.Keys(regressionResults)) {
		for range 150 {
			expressions = append(expressions, g.generateAggregate(name, newTypes([]value.Kind{value.Float8, pickElement(g, []value.Kind{value.Float8, value.Int2})})))
		}
	}
	return expressions
}

func generateNumberTemplateCases(g generator) (expressions []string) {
	digits, others := strings.Fields("9 9 99 999 0 00 , G"), strings.Split(`FM;FM;fm;S;MI;PL;SG;PR;TH;th;L;$; ;"a 9";é;.;0`, ";")
	for range 6000 {
		template := g.generateText(others, 2) + g.generateText(digits, 6) + g.generateText([]string{".", "D"}, 1) + g.generateText(digits, 3) + g.generateText(others, 2)
		number := g.generateOperand(pickElement(g, []value.Kind{value.Int4, value.Int8, value.Numeric, value.Numeric, value.Float4, value.Float8}))
		expressions = append(expressions, fmt.Sprintf("to_char(%s, %s)", number, quoteLiteral(template)))
	}
	return expressions
}

func generateDateTemplateCases(g generator) (expressions []string) {
	examples := [][2]string{
		{"2024-02-29", "YYYY-MM-DD"}, {"20231105013000", "YYYYMMDDHH24MISS"}, {"5 Dec 99", "FMDD Mon YY"}, {"Monday, March 13 2023", "Day, Month DD YYYY"},
		{"03/12/23 02:30 PM", "mm/dd/yy hh12:mi am"}, {"2023-03-12T02:30:15.25", `YYYY-MM-DD"T"HH24:MI:SS.US`}, {"2000 10:00:01.5 -03:30", "YYYY HH:MI:SS.MS TZH:TZM"},
		{"2000-01-02 10+0530", "YYYY-MM-DD HH24TZHTZM"}, {"2024年1月2日", "YYYY年MM月DD日"}, {" -44  MAR fri", "YYYY MON DY"}, {"1230", "MMDD"},
	}
	for range 6000 {
		example := pickElement(g, examples)
		for range g.IntN(3) {
			example[0] = g.mutateText(example[0], "  0139+-.:/a")
		}
		if g.IntN(8) == 0 {
			example[1] = g.mutateText(example[1], ` -/1"`)
		}
		expressions = append(expressions, fmt.Sprintf("%s(%s, %s)", pickElement(g, []string{"to_date", "to_timestamp"}), quoteLiteral(example[0]), quoteLiteral(example[1])))
	}
	return expressions
}
