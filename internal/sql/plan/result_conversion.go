package plan

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// convertResult gives the result columns of a statement their final types.
func (b *compiler) convertResult(outputs []namedExpr, into []Column) ([]*expr, []Column) {
	exprs, columns := make([]*expr, len(outputs)), make([]Column, len(outputs))
	b.conversions, b.sources = nil, make([]ColumnSource, len(outputs))
	for i, output := range outputs {
		b.sources[i] = findColumnSource(output.expr)
		switch {
		case i >= len(into) || into[i].Type.Kind == value.Unknown:
			exprs[i] = b.resolveUnknown(output.expr)
		case b.scope.DefersConversions && !output.expr.isNullConstant():
			exprs[i] = b.deferConversion(b.resolveUnknown(output.expr), i, into[i])
		default:
			if len(outputs) == len(into) { // otherwise the caller reports the column count
				b.checkReturnedType(output.expr.typ, into[i].Type, i)
			}
			exprs[i] = b.assign(output.expr, "variable", into[i], builtin.Procedural)
		}
		columns[i] = Column{output.name, exprs[i].typ}
	}
	return exprs, columns
}

// deferConversion is assign for the result column at index, except that it leaves a cast to Plan.ConvertColumn.
func (b *compiler) deferConversion(e *expr, index int, target Column) *expr {
	assigned := b.assign(e, "variable", target, builtin.Procedural)
	conversion := b.coerce(newNode(expr{op: opVariable, typ: e.typ, slot: index}), target.Type, builtin.Procedural)
	if conversion.op == opVariable {
		return assigned
	}
	if target.Type.IsPersonal {
		conversion = newConcealed(conversion)
	}
	b.conversions = append(b.conversions, make([]*expr, index+1-len(b.conversions))...)
	b.conversions[index] = conversion
	return e
}

func (b *compiler) generateConversions() []eval.Expr {
	generated := make([]eval.Expr, len(b.conversions))
	for i, conversion := range b.conversions {
		if conversion != nil {
			generated[i] = b.generate(conversion)
		}
	}
	return generated
}

// ConvertColumn returns row[index], a part of a result of p, in the type of its target. See Scope.DefersConversions.
func (p *Plan) ConvertColumn(c *eval.Context, row []value.Value, index int) (value.Value, error) {
	if index >= len(p.conversions) || p.conversions[index] == nil {
		return row[index], nil
	}
	slots := c.Slots
	c.Slots = row
	converted, err := p.conversions[index](c)
	c.Slots = slots
	return converted, err
}

// checkReturnedType fails with 42804 unless RETURN QUERY may convert the column at index from source to target.
func (b *compiler) checkReturnedType(source, target value.Type, index int) {
	if !b.scope.IsReturnQuery || b.scope.IsBeforeVersion3 {
		return
	}
	actual, expected := source.Kind, target.Kind
	if actual == value.Unknown {
		actual = value.Text
	}
	// The system catalogs show region as text, and functions such as current_user return text instead of name.
	isText := func(kind value.Kind) bool { return kind == value.Text || kind == value.Region || kind == value.Name }
	isOtherType := actual != expected && (!isText(actual) || !isText(expected)) || source.IsOtherEnum(target) && b.scope.ClusterVersion >= 5
	if isRounding(actual, expected) || b.scope.RequiresExactTypes && isOtherType {
		abortWith(sqlerr.New(sqlerr.DatatypeMismatch, "structure of query does not match function result type").
			WithDetail("Returned type %s does not match expected type %s in column %d.", actual, expected, index+1))
	}
}

// isRounding reports whether a conversion drops the fraction of a number or of a day.
func isRounding(from, to value.Kind) bool {
	return to.IsInteger() && from.IsNumber() && !from.IsInteger() || to == value.Date && (from == value.Timestamp || from == value.Timestamptz)
}
