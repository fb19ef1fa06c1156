package plan

import (
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A draw is a call of a volatile built-in function, such as random(). Its result follows from the transaction's seed,
// which every region has. So a draw that flows into or meets a personal value becomes personal in the next pass, as a
// parameter does.

// bindDraw returns a call of function, which is volatile and has no parameters.
func (b *compiler) bindDraw(name string, function *builtin.Function) *expr {
	b.drawCount++
	if !b.personalDraws[b.drawCount] {
		call := b.newCall(name, function)
		call.drawNumber, b.summary.DrawsSharedRandom, b.summary.DrawsOutsideDefault = b.drawCount, true, true
		return call
	}
	result := function.Result
	result.IsPersonal = true
	return b.newVolatileCall(name, &Routine{
		Result: result, Effects: Effects{UsesPersonal: true},
		Call: func(c *eval.Context, _ []value.Value) (value.Value, error) { return c.DrawPersonal(function) },
	}, nil)
}

// isRandomColumn reports whether column is shared and its default may draw. Either error is safe: the draw of a default
// that it misses counts as one outside a default.
func isRandomColumn(column *catalog.Column) bool {
	return !column.Type.IsPersonal && strings.Contains(strings.ToLower(column.Default), "random")
}

// redactDefaultErrors keeps the draw of a default out of its errors, which a handler could return. It does nothing without columnName.
func redactDefaultErrors(columnName string, evaluate eval.Expr) eval.Expr {
	if columnName == "" {
		return evaluate
	}
	return func(c *eval.Context) (value.Value, error) {
		result, err := evaluate(c)
		if failure := eval.FindRecoverableError(err); failure != nil {
			err = sqlerr.New(failure.Code, `error in the random default of column "%s"`, columnName)
		}
		return result, err
	}
}

// recordNamedUse is recordUse for e, the expression of a column that the statement names.
func (b *compiler) recordNamedUse(e *expr) *expr {
	for read := range e.iterateColumns() {
		if definition := read.relation.definition; definition != nil && isRandomColumn(&definition.Columns[read.getOrdinal()]) {
			b.summary.ReadsRandomColumn = true
		}
	}
	return b.recordUse(e)
}

// mayReturnSharedRandom reports whether a draw may reach the result of a routine with e. That of a default does so only through its column.
func (e *Effects) mayReturnSharedRandom() bool {
	return e.DrawsOutsideDefault || e.DrawsSharedRandom && e.ReadsRandomColumn
}

// markDraw is markPersonal for the node e alone, if it is a draw or a call of a routine that draws.
func (b *compiler) markDraw(e *expr) {
	if e.drawNumber != 0 {
		b.personalDraws[e.drawNumber], b.hasChangedParameters = true, true
	}
	if e.op == opRoutine && e.routine.Effects.mayReturnSharedRandom() {
		abortWith(sqlerr.New(sqlerr.InsufficientPrivilege, "the shared result of %s may be random, and flows into or meets a personal value", e.name).
			WithDetail("Every region can compute a shared random value.").WithHint("Declare the result with a type of schema personal."))
	}
}
