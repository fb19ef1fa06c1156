package client

import (
	"context"
	"errors"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

func (w *Workload) newProbeStatement(home string) *statement {
	return newStatement("INSERT INTO probes VALUES ($1, $2, $3)", home, w.allocateID(), history.SharedMarker)
}

// Probe returns once gateway has committed writes to new rows of all of homes, in a pipeline and in an
// interactive transaction, and has read them and a personal value of its own home.
func (w *Workload) Probe(ctx context.Context, gateway Gateway, homes ...string) error {
	return w.retryAfterAnyError(ctx, gateway, func(c *connection) error {
		for _, form := range []history.Form{history.FormPipeline, history.FormInteractive} {
			var writes []*statement
			reads := []*statement{newStatement("SELECT secret FROM subjects WHERE home = $1 AND id = -1", gateway.Region).withValue(new(string))}
			for _, home := range homes {
				write := w.newProbeStatement(home)
				writes = append(writes, write)
				reads = append(reads, newStatement("SELECT marker FROM probes WHERE home = $1 AND id = $2", write.arguments[:2]...).withValue(new(string)))
			}
			if err := errors.Join(c.runTransaction(ctx, form, writes), c.runTransaction(ctx, form, reads)); err != nil {
				return err
			}
		}
		return nil
	})
}

// ProbeAllRows returns once gateway has read every row of homes that clients write, and has rewritten
// their accounts. It cannot while any of them awaits a transaction in doubt.
func (w *Workload) ProbeAllRows(ctx context.Context, gateway Gateway, homes ...string) error {
	return w.retryAfterAnyError(ctx, gateway, func(c *connection) error {
		var reads, writes []*statement
		for _, home := range homes {
			for _, table := range []string{"lists", "accounts", "ledger", "items", "subjects", "copies"} {
				reads = append(reads, newStatement("SELECT count(*) FROM "+table+" WHERE home = $1", home))
			}
			writes = append(writes, newStatement("UPDATE accounts SET balance = balance WHERE home = $1", home))
		}
		return errors.Join(c.runPipeline(ctx, reads...), c.runPipeline(ctx, writes...))
	})
}

// ProbeGlobal returns once gateway has committed a write to a global table.
func (w *Workload) ProbeGlobal(ctx context.Context, gateway Gateway) error {
	return w.retryAfterAnyError(ctx, gateway, func(c *connection) error {
		return c.runStatements(ctx, newStatement("INSERT INTO global.global_probes VALUES ($1)", w.allocateID()))
	})
}
