package difftest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// builder generates statements from templates. In a template, {name} is a random expression of that type or family,
// and {=name} is a constant whose type the server infers from the context.
type builder struct {
	*rand.Rand
	// usesParameters makes most constants parameters instead of literals.
	usesParameters bool
	parameters     [][]byte
	// columns are the columns in scope, with qualified names.
	columns []column
	aliases int
}

type column struct{ name, typeName string }

func (c column) isInteger() bool { return slices.Contains(typesByFamily["int"], c.typeName) }

var placeholderPattern = regexp.MustCompile(`\{=?[a-z0-9_]+\}`)

func newBuilder(stream uint64) *builder { return &builder{Rand: rand.New(rand.NewPCG(*seed, stream))} }

func selectOne[T any](b *builder, choices ...T) T { return choices[b.IntN(len(choices))] }

// sampleChance returns true with probability percent / 100.
func (b *builder) sampleChance(percent int) bool { return b.IntN(100) < percent }

// buildRequest calls each generator for one statement, and selects a protocol that can carry them.
func (b *builder) buildRequest(generators ...func() statement) request {
	r := request{protocol: selectOne(b, simpleQuery, pipeline)}
	if len(generators) == 1 {
		r.protocol = selectOne(b, simpleQuery, simpleQuery, pipeline, preparedText, preparedBinary)
	}
	for _, generate := range generators {
		b.usesParameters, b.parameters, b.columns, b.aliases = r.protocol != simpleQuery, nil, nil, 0
		s := generate()
		s.parameters = b.parameters
		r.statements = append(r.statements, s)
	}
	return r
}

// newTemplateGenerator returns a generator that expands template, with constants for its placeholders.
func (b *builder) newTemplateGenerator(template string) func() statement {
	return func() statement {
		return statement{sql: b.expandTemplate(template, 0), isOrdered: strings.HasSuffix(template, orderedSuffix)}
	}
}

// orderedSuffix ends a template whose rows have a defined order.
const orderedSuffix = "/* ordered */"

func (b *builder) expandTemplate(template string, depth int) string {
	return placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		name := placeholder[1 : len(placeholder)-1]
		if typeName, isUntyped := strings.CutPrefix(name, "="); isUntyped {
			return b.formatUntypedConstant(b.selectValue(typeName))
		}
		return b.generateExpression(name, depth)
	})
}

// nullValue stands for NULL in the lists of values.
const nullValue = "<null>"

var plainNumberPattern = regexp.MustCompile(`^-?[0-9]+(\.[0-9]+)?$`)

func (b *builder) selectValue(typeName string) string {
	values := valuesByType[typeName]
	if len(values) == 0 {
		panic("no values of type " + typeName)
	}
	return selectOne(b, values...)
}

// formatUntypedConstant returns a parameter or a quoted literal.
func (b *builder) formatUntypedConstant(value string) string {
	if b.usesParameters && b.sampleChance(80) {
		parameter := []byte(value)
		if value == nullValue {
			parameter = nil
		}
		b.parameters = append(b.parameters, parameter)
		return "$" + strconv.Itoa(len(b.parameters))
	}
	if value == nullValue {
		return "NULL"
	}
	return "'" + strings.ReplaceAll(value, "'", "''") + "'"
}

// formatInteger returns a parameter or an unquoted literal.
func (b *builder) formatInteger(value int) string {
	if b.usesParameters {
		return b.formatUntypedConstant(strconv.Itoa(value))
	}
	return fmt.Sprint(value)
}

func (b *builder) generateConstant(typeName string) string {
	value, sqlType := b.selectValue(typeName), strings.TrimPrefix(typeName, "edge_")
	if b.sampleChance(4) {
		value = nullValue
	}
	if (sqlType == "int4" || sqlType == "numeric") && plainNumberPattern.MatchString(value) && b.sampleChance(60) {
		if sqlType == "int4" || strings.Contains(value, ".") {
			return "(" + value + ")"
		}
	}
	if sqlType == "bpchar" {
		sqlType = "char(4)"
	}
	return b.formatUntypedConstant(value) + "::" + sqlType
}

// generateExpression returns an expression of a type or a family that raises no error, whatever the rows hold.
func (b *builder) generateExpression(name string, depth int) string {
	if depth > 0 && b.sampleChance(80) {
		templates := templatesByFamily[name]
		if len(templates) == 0 || b.sampleChance(15) {
			return b.expandTemplate(strings.ReplaceAll(selectOne(b, genericTemplates...), "{T}", "{"+name+"}"), depth-1)
		}
		return b.expandTemplate(selectOne(b, templates...), depth-1)
	}
	typeName := name
	if members := typesByFamily[name]; members != nil {
		typeName = selectOne(b, members...)
	}
	var candidates []string
	for _, candidate := range b.columns {
		if candidate.typeName == typeName {
			candidates = append(candidates, candidate.name)
		}
	}
	if len(candidates) > 0 && b.sampleChance(70) {
		return selectOne(b, candidates...)
	}
	return b.generateConstant(typeName)
}
