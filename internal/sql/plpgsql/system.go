package plpgsql

import (
	"slices"
	"strconv"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ViewFunc implements a system view. It passes each row to emit, which retains it.
type ViewFunc func(c *eval.Context, emit func(...value.Value) error) error

// expandVariadic returns r with one parameter for each of argumentCount arguments, if it is variadic.
func (r *routine) expandVariadic(argumentCount int) *routine {
	if r.system == nil || !r.system.IsVariadic {
		return r
	}
	system, definition := *r.system, *r.definition
	system.Definition, definition.Parameters = &definition, slices.Clone(definition.Parameters)
	for len(definition.Parameters) < argumentCount {
		name := "$" + strconv.Itoa(len(definition.Parameters)+1)
		definition.Parameters = append(definition.Parameters, catalog.Parameter{Name: name, Mode: catalog.In})
	}
	return newSystemRoutine(system)
}

func (l *Linker) resolveView(schema, name string) (*plan.Routine, error) {
	for _, system := range l.system {
		if system.ScanView != nil && system.Definition.Schema == schema && system.Definition.Name == name && (!system.IsViewSinceVersion4 || !l.IsBeforeVersion4) {
			l.requireSystemRoutine(&system)
			return &plan.Routine{Columns: newRoutine(system.Definition).columns, ReturnsSet: true, Rows: system.ScanView.collectRows}, nil
		}
	}
	if sequence := l.catalog.FindSequence(schema, name); sequence != nil && l.newDefinition == nil && !l.IsBeforeVersion4 {
		l.HasDeferredError = true // no narrower dependency covers a sequence
		return newSequenceView(sequence), nil
	}
	return nil, nil
}

// newSequenceView returns the one row of sequence, which only pg_dump may read.
func newSequenceView(sequence *catalog.Sequence) *plan.Routine {
	columns := []plan.Column{{Name: "last_value", Type: value.NewType(value.Int8)}, {Name: "is_called", Type: value.NewType(value.Bool)}}
	return &plan.Routine{Columns: columns, ReturnsSet: true, Rows: func(c *eval.Context, _ []value.Value) ([][]value.Value, error) {
		if !c.IsDump {
			return nil, plan.NewSequenceReadError(sequence.Name)
		}
		lastValue, isCalled, err := c.ReadLastValue(c, sequence)
		return [][]value.Value{{value.NewInt(lastValue), value.NewBool(isCalled)}}, err
	}}
}

func (scan ViewFunc) collectRows(c *eval.Context, _ []value.Value) (rows [][]value.Value, err error) {
	callerMemoryBytes := c.MemoryBytes
	err = scan(c, func(row ...value.Value) error {
		rows = append(rows, row)
		for _, v := range row {
			if err := c.ReserveMemory(v.GetSize()); err != nil {
				return err
			}
		}
		return c.ChargeRow()
	})
	c.MemoryBytes = callerMemoryBytes
	return rows, err
}

// InferEffects returns what definition, a routine of c, may do, in the routines that it calls too. For a trigger
// function, that covers each of its triggers.
func InferEffects(c *catalog.Catalog, system []SystemRoutine, definition *catalog.Routine, version builtin.ProgramVersion) (effects plan.Effects, err error) {
	_, err = Link(c, system, func(l *Linker) error {
		l.ProgramVersion = version
		r, err := l.compileRoutine(definition)
		if err == nil {
			effects = r.effects
		}
		return err
	})
	for _, table := range c.ListTables() {
		for i := range table.Triggers {
			if table.Triggers[i].IsCalling(definition) {
				// A trigger that does not compile cannot run, and so has no effects.
				triggerEffects, _ := InferTriggerEffects(c, system, table, &table.Triggers[i], version)
				effects.Merge(triggerEffects)
			}
		}
	}
	return effects, err
}
