package plpgsql

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	// maxProbeStepCount bounds one probe. Code that runs although its condition is false may well be
	// an endless loop.
	maxProbeStepCount = 16 << 10
	// maxTotalProbeStepCount bounds all probes of one statement.
	maxTotalProbeStepCount = 256 << 10
)

// State is the interpreter's part of an execution, and must be the Host of its eval.Context. Reset
// initializes it. It must not be copied afterwards.
type State struct {
	// ProbesBranches makes routines also run the statements that they skip, through Context.Probe.
	ProbesBranches bool

	callDepth int
	// atomicDepth counts the running calls within which PostgreSQL allows no COMMIT: those of functions, and those from
	// a block with an EXCEPTION clause, which protectedDepth counts.
	atomicDepth, protectedDepth int
	// returnedRows collects RETURN NEXT and RETURN QUERY for the innermost set-returning call.
	returnedRows [][]value.Value

	capture rowCapture
	// captureRow is capture.receiveRow, bound once so that no statement allocates a closure.
	captureRow plan.Emit

	isProbing bool
	// probed holds the code that the innermost real call has probed, in its callees too. Probing each
	// once keeps the work linear in the size of the routines, in spite of loops and recursion.
	probed         map[*statement]bool
	probeStepCount int
}

// Reset prepares s for a new execution.
func (s *State) Reset() {
	captureRow := s.captureRow
	if captureRow == nil {
		captureRow = s.capture.receiveRow
	}
	*s = State{captureRow: captureRow}
}

// GetState returns the State of c.
func GetState(c *eval.Context) *State { return c.Host.(*State) }

// rowCapture keeps the first row of a plan, and stops the plan after remainingCount rows.
type rowCapture struct {
	values         []value.Value
	remainingCount int
}

func (r *rowCapture) receiveRow(row []value.Value) error {
	copy(r.values, row)
	r.values = nil
	if r.remainingCount--; r.remainingCount <= 0 {
		return plan.ErrStop
	}
	return nil
}

// fetchFirstRow runs query for at most rowLimit rows, copies the first into values, and returns the
// plan's row count.
func fetchFirstRow(c *eval.Context, query *plan.Plan, rowLimit int, values []value.Value) (int64, error) {
	state := GetState(c)
	outer := state.capture
	state.capture = rowCapture{values: values, remainingCount: rowLimit}
	rowCount, err := query.Run(c, state.captureRow)
	state.capture = outer
	return rowCount, err
}

// probeOnce runs code that the call skips, on a copy of its variables, so that the footprint covers
// it. key identifies the code. SQL errors are expected, since the code's preconditions do not hold.
// A cancellation is not lost with them: the next poll of Context.Interrupt reports it again.
func probeOnce(c *eval.Context, key *statement, code statement) error {
	state := GetState(c)
	if state.probed[key] || state.probeStepCount >= maxTotalProbeStepCount {
		return nil
	}
	if state.probed == nil {
		state.probed = map[*statement]bool{}
	}
	state.probed[key] = true

	frame, wasProbing, returnedRows, catalog := c.Frame, state.isProbing, state.returnedRows, c.Catalog
	slots := c.PushValues(len(frame.Slots))
	copy(slots, frame.Slots)
	c.Slots, state.isProbing, state.returnedRows = slots, true, nil
	err := c.Probe(func() error {
		const firstStep = eval.MaxStepCount - maxProbeStepCount
		c.StepCount, c.ReplayLimitExponent = firstStep, 0 // the limit of a trial counts only its own steps
		_, err := code(c)
		state.probeStepCount += c.StepCount - firstStep
		if isStatementError(err) {
			return nil
		}
		return err
	})
	c.Frame, state.isProbing, state.returnedRows, c.Catalog = frame, wasProbing, returnedRows, catalog
	c.PopValues(slots)
	return err
}

// isStatementError reports whether err is a SQL error, as opposed to a scheduling signal.
func isStatementError(err error) bool {
	_, isSQL := errors.AsType[*sqlerr.Error](err)
	return isSQL
}
