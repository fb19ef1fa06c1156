package plan

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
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
		call.drawNumber, b.summary.DrawsSharedRandom = b.drawCount, true
		return call
	}
	result := function.Result
	result.IsPersonal = true
	return b.newVolatileCall(name, &Routine{
		Result: result, Effects: Effects{UsesPersonal: true},
		Call: func(c *eval.Context, _ []value.Value) (value.Value, error) { return c.DrawPersonal(function) },
	}, nil)
}

// markDraw is markPersonal for the node e alone, if it is a draw or a call of a routine that draws.
func (b *compiler) markDraw(e *expr) {
	if e.drawNumber != 0 {
		b.personalDraws[e.drawNumber], b.hasChangedParameters = true, true
	}
	if e.op == opRoutine && e.routine.Effects.DrawsSharedRandom {
		abortWith(sqlerr.New(sqlerr.InsufficientPrivilege, "the shared result of %s may be random, and flows into or meets a personal value", e.name).
			WithDetail("Every region can compute a shared random value.").WithHint("Declare the result with a type of schema personal."))
	}
}
