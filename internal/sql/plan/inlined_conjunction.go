package plan

import "slices"

// isPortable reports whether e, an expression of a function's body, can be generated in the statement of a caller.
func (e *expr) isPortable() bool {
	return !e.contains(func(node *expr) bool { return node.column != nil || node.isPersonal() })
}

// splitInlinedCalls replaces each conjunct that PostgreSQL inlines as an AND by the operands of that AND, which it orders separately.
func splitInlinedCalls(conjuncts []*expr) (split []*expr) {
	for _, conjunct := range conjuncts {
		if body := inlineConjunction(conjunct); body != nil {
			split = splitConjuncts(split, body)
		} else {
			split = append(split, conjunct)
		}
	}
	return split
}

// inlineConjunction returns the InlineBody.conjunction of call with its arguments, or nil.
func inlineConjunction(call *expr) *expr {
	if call.op != opRoutine || call.routine.Declaration == nil || call.contains((*expr).isPersonal) {
		return nil
	}
	d, argumentCosts := call.routine.Declaration, make([]float64, len(call.args))
	for i, arg := range call.args {
		argumentCosts[i] = estimateRowCost(arg)
	}
	if _, isInlined := d.estimateInlinedCost(call.args, argumentCosts); !isInlined || d.Body.conjunction == nil ||
		d.Body.conjunction.contains(func(e *expr) bool { return e.op == opVariable && !slices.Contains(d.ArgumentSlots, e.slot) }) {
		return nil
	}
	return copyBody(d.Body.conjunction, call)
}

// copyBody returns a copy of e, a part of the body of call, that shares no node with it.
func copyBody(e, call *expr) *expr {
	if e.op == opVariable {
		return call.args[slices.Index(call.routine.Declaration.ArgumentSlots, e.slot)].withType(e.typ)
	}
	args := make([]*expr, len(e.args))
	for i, arg := range e.args {
		args[i] = copyBody(arg, call)
	}
	copied := e.withArguments(args...)
	// The calling statement may write a table that the routine reads.
	copied.isVolatile = copied.isVolatile || call.isVolatile && e.op == opRoutine && len(e.routine.Reads.Volatile) > 0
	return copied
}

// recordStableReads extends the statement's snapshot to the tables of the STABLE routines in exprs. The call of
// a VOLATILE function from which they were inlined has recorded those tables as volatile reads only.
func (b *compiler) recordStableReads(exprs []*expr) {
	for _, e := range exprs {
		if e.op == opRoutine {
			b.summary.RoutineReads.Merge(RoutineReads{Stable: e.routine.Reads.Stable})
		}
		b.recordStableReads(e.args)
	}
}

// maxInlinedConjunctionSize bounds the expr.size of an InlineBody.conjunction, which nested functions could grow exponentially.
const maxInlinedConjunctionSize = 1024

// findConjunction returns the InlineBody.conjunction for body.
func findConjunction(body *expr) *expr {
	conjuncts := splitInlinedCalls(splitConjuncts(nil, body))
	if len(conjuncts) < 2 {
		return nil
	}
	size := 0
	for _, conjunct := range conjuncts {
		if size += conjunct.size; size > maxInlinedConjunctionSize || !conjunct.isPortable() {
			return nil
		}
	}
	return newLogical(opAnd, conjuncts...)
}
