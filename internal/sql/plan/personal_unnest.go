package plan

import (
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// unnest accepts a personal array only if the client passed it whole, as for a bulk insert. Its length
// becomes public, like the length of a VALUES list. The length of a computed array could disclose more.

var unnestLengthSite, unnestElementSite = eval.NewSite("unnest length"), eval.NewSite("unnest element")

// isPersonalArrayParameter reports whether e is such an array, possibly cast to another array type.
func isPersonalArrayParameter(e *expr) bool {
	for e.op == opFunction && len(e.args) == 1 && e.args[0].typ.Kind.IsArray() {
		e = e.args[0]
	}
	return e.op == opParameter && e.isPersonal() && e.typ.Kind.IsArray()
}

// unnestedArray is one argument of unnest. plain is NULL for a personal one until a computation needs it.
type unnestedArray struct {
	argument, plain value.Value
	length          int
}

func (a *unnestedArray) compute(c *eval.Context, site eval.Site, index int, run func() eval.Outcome) (value.Value, error) {
	return c.Compute(site, []value.Value{a.argument, value.NewInt(int64(index))}, func() (_ eval.Outcome, err error) {
		if a.plain.IsNull() {
			if a.plain, err = c.Resolve(a.argument); err != nil {
				return eval.Outcome{}, err
			}
		}
		return run(), nil
	})
}

func (a *unnestedArray) getElement(c *eval.Context, index int) (value.Value, error) {
	switch {
	case index >= a.length:
		return value.Null, nil
	case !a.argument.IsReference():
		return a.argument.GetElement(index), nil
	}
	return a.compute(c, unnestElementSite, index, func() eval.Outcome { return newPersonalOutcome(a.plain.GetElement(index)) })
}

// producePersonalElements is unnest for arguments of which some are references. So are their elements.
func producePersonalElements(c *eval.Context, arguments []value.Value, emit func(...value.Value) error) (err error) {
	arrays, row, rowCount := make([]unnestedArray, len(arguments)), make([]value.Value, len(arguments)), 0
	for position, argument := range arguments {
		a := &arrays[position]
		if a.argument = argument; argument.IsReference() {
			length, err := a.compute(c, unnestLengthSite, 0, func() eval.Outcome { return eval.Outcome{Disclosed: value.NewInt(int64(a.plain.GetLength()))} })
			if err != nil {
				return err
			}
			a.length = int(length.GetInt())
		} else {
			a.length = argument.GetLength()
		}
		rowCount = max(rowCount, a.length)
	}
	for index := 0; err == nil && index < rowCount; index++ {
		for position := range arrays {
			if row[position], err = arrays[position].getElement(c, index); err != nil {
				return err
			}
		}
		err = emit(row...)
	}
	return err
}
