package plpgsql

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxCallDepth bounds nested calls. eval.MaxDepth bounds the plans that run within them.
const maxCallDepth = 256

func newCallDepthError() error {
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "routine calls are nested more than %d levels deep", maxCallDepth)
}

// SystemFunc implements a SystemRoutine. arguments is in the order of the parameters, and the result
// of a procedure is ignored. One that changes the catalog replaces c.Catalog.
type SystemFunc func(c *eval.Context, arguments []value.Value) (value.Value, error)

// routine is a compiled routine. Its frame starts with one slot for each parameter.
type routine struct {
	definition *catalog.Routine
	// system is nil for a routine of the catalog.
	system *SystemRoutine
	// trigger is set if the routine is compiled for one.
	trigger *trigger
	// columns describes a result row, which is in outputSlots when the body returns. A procedure
	// without output parameters has no column.
	columns     []plan.Column
	outputSlots []int
	// resultSlot is the slot that RETURN assigns, or -1 if the routine has output parameters.
	resultSlot int
	slotCount  int
	effects    plan.Effects
	// isStable is set for STABLE and IMMUTABLE.
	isStable       bool
	hasLazyEffects bool
	// declaration lacks ArgumentSlots.
	declaration plan.Declaration
	// reads has the tables of the body as Stable, and those of the routines that it calls.
	reads plan.RoutineReads
	// body is nil during compilation.
	body        statement
	isRecursive bool
	failure     error
	// deferredError is the first error of the body that was deferred to run time, or nil.
	deferredError error
}

// refuseUncheckedLiterals must accept a body before its text enters a log. The personal type check
// has not seen a statement that did not compile, and any literal of the body may reach that statement
// through a variable, or through an argument if the statement is in a routine that r calls.
func (l *Linker) refuseUncheckedLiterals(r *routine) error {
	failure := cmp.Or(r.deferredError, l.UncheckedInputError)
	if failure == nil {
		return nil
	}
	tokens, err := parser.ScanTokens(r.definition.Body)
	if err != nil || !slices.ContainsFunc(tokens, parser.Token.IsLiteral) {
		return err
	}
	return dropPosition(failure).WithHint("A body with a string or numeric literal must compile completely, " +
		"to check that no literal is personal. Create the tables and routines that it uses first.")
}

func newRoutine(definition *catalog.Routine) *routine {
	r := &routine{definition: definition, resultSlot: -1, slotCount: len(definition.Parameters)}
	for slot, parameter := range definition.Parameters {
		if parameter.Mode.IsOutput() {
			r.outputSlots = append(r.outputSlots, slot)
			name := cmp.Or(parameter.Name, "column"+strconv.Itoa(len(r.outputSlots)))
			r.columns = append(r.columns, plan.Column{Name: name, Type: parameter.Type})
		}
	}
	if len(r.columns) == 0 && !definition.IsProcedure {
		r.resultSlot = r.allocateSlot()
		r.columns, r.outputSlots = []plan.Column{{Name: definition.Name, Type: definition.ReturnType}}, []int{r.resultSlot}
	}
	return r
}

func newSystemRoutine(system SystemRoutine) *routine {
	r := newRoutine(system.Definition)
	r.system, r.effects = &system, system.Effects
	r.body = func(c *eval.Context) (flow, error) {
		if system.Effects.HasWrites() {
			if err := c.CheckWritable(); err != nil {
				return flowReturn, err
			}
		}
		result, err := system.Run(c, c.Slots[:len(system.Definition.Parameters)])
		if r.resultSlot >= 0 {
			c.Slots[r.resultSlot] = result
		}
		return flowReturn, err
	}
	return r
}

func (r *routine) allocateSlot() int {
	r.slotCount++
	return r.slotCount - 1
}

// returnsValue reports whether RETURN takes an expression.
func (r *routine) returnsValue() bool {
	return r.resultSlot >= 0 && !r.definition.ReturnsSet && r.definition.ReturnType.Kind != value.Void
}

func (r *routine) copyOutputs(slots []value.Value) []value.Value {
	outputs := make([]value.Value, len(r.outputSlots))
	for i, slot := range r.outputSlots {
		outputs[i] = slots[slot]
	}
	return outputs
}

// callSite is a routine with the mapping from the arguments of one call to its slots.
type callSite struct {
	*routine
	argumentSlots []int
}

func (s *callSite) listParameters() []plan.Column {
	parameters := make([]plan.Column, len(s.argumentSlots))
	for i, slot := range s.argumentSlots {
		parameters[i] = plan.Column{Name: s.definition.Parameters[slot].Name, Type: s.definition.Parameters[slot].Type}
	}
	return parameters
}

// runBody runs the routine in slots, a new frame. It leaves the outputs NULL if the routine is strict
// and an argument is NULL.
func (s *callSite) runBody(c *eval.Context, arguments, slots []value.Value) error {
	if s.definition.IsStrict && slices.ContainsFunc(arguments, value.Value.IsNull) {
		return nil
	}
	state := GetState(c)
	if state.callDepth >= maxCallDepth {
		return newCallDepthError()
	}
	for i, slot := range s.argumentSlots {
		slots[slot] = arguments[i]
	}
	callerFrame, callerProbed := c.Frame, state.probed
	c.Frame = eval.Frame{Slots: slots}
	if !state.isProbing {
		state.probed = nil
	}
	callerAtomicDepth := state.atomicDepth
	if !s.definition.IsProcedure || state.protectedDepth > 0 {
		state.atomicDepth++
	}
	state.callDepth++
	_, err := s.body(c)
	state.callDepth, state.atomicDepth = state.callDepth-1, callerAtomicDepth
	if c.Frame = callerFrame; !state.isProbing {
		state.probed = callerProbed
	}
	return err
}

func (s *callSite) callForValue(c *eval.Context, arguments []value.Value) (value.Value, error) {
	slots := c.PushValues(s.slotCount)
	err := s.runBody(c, arguments, slots)
	result := slots[s.outputSlots[0]]
	c.PopValues(slots)
	return result, err
}

func (s *callSite) callForRows(c *eval.Context, arguments []value.Value) ([][]value.Value, error) {
	state := GetState(c)
	callerRows, callerMemoryBytes := state.returnedRows, c.MemoryBytes
	state.returnedRows = nil
	slots := c.PushValues(s.slotCount)
	err := s.runBody(c, arguments, slots)
	rows := state.returnedRows
	if !s.definition.ReturnsSet {
		rows = [][]value.Value{s.copyOutputs(slots)}
	}
	c.PopValues(slots)
	state.returnedRows, c.MemoryBytes = callerRows, callerMemoryBytes
	return rows, err
}
