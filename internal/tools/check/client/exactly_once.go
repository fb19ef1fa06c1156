package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// maxDeferDelay limits the rate of deferred calls, since their client never waits for another region.
const maxDeferDelay = 200 * time.Millisecond

// runIdempotentAppend resends an append with its idempotency key, through any gateway of the region,
// for as long as its outcome is unknown. Some are also resent after their acknowledgement.
func (c *client) runIdempotentAppend(ctx context.Context) {
	t := c.newListTransaction(history.FormPipeline)
	t.addAppend(c.chooseListHome())
	t.addAppend(c.chooseListHome())
	t.operation.Steps = slices.Concat(t.steps...)
	setKey := fmt.Sprintf("SET domicile.idempotency_key = 'key-%d'", c.allocateID())
	send := func(ctx context.Context, via *connection) error {
		if err := via.runText(ctx, setKey); err != nil {
			return err
		}
		return via.runPipeline(ctx, t.statements...)
	}
	c.recordOperation(ctx, t.operation, func(ctx context.Context) error {
		if c.drawPercent(20) {
			if err := c.failKeyedWrite(ctx, setKey); err != nil {
				return uncommittedError{err}
			}
		}
		err := send(ctx, c.connection)
		var first history.Operation
		if recordOutcome(&first, err); first.Outcome == history.Refused || err == nil && !c.drawPercent(20) {
			return err
		}
		// The token of a resent write is not its position, so closing the connection starts a new session.
		c.connection.close()
		resendErr := c.retryAfterAnyError(ctx, choose(c.random, c.gateways[c.region]...), func(via *connection) error {
			if err := send(ctx, via); !hasCode(err, "23505") {
				return err
			}
			return nil
		})
		if resendErr == nil {
			return nil
		}
		return err
	})
}

// failKeyedWrite sends a write that fails after setKey, and then one without a key, as the next user of a pooled
// connection would. If that one claimed the key, the key's own write would be lost.
func (c *client) failKeyedWrite(ctx context.Context, setKey string) error {
	if err := c.connection.runText(ctx, setKey); err != nil {
		return err
	}
	value := choose(c.random, "'text'", "missing_column", "1 / 0")
	if err := c.connection.runText(ctx, fmt.Sprintf("INSERT INTO probes VALUES ('%s', %s)", c.region, value)); !hasCode(err, "22P02", "42703", "22012") {
		return err
	}
	// Its outcome is not that of the append.
	_ = c.connection.runStatements(ctx, c.newProbeStatement(c.region))
	return nil
}

// runDeferredAppend appends to a local list, and defers an append to a list of any home.
func (c *client) runDeferredAppend(ctx context.Context) {
	t := c.newListTransaction(choose(c.random, history.FormPipeline, history.FormInteractive))
	home := c.chooseHome()
	id, element := t.chooseList(home), t.allocateElement(home)
	t.addAppend(c.region)
	t.addStatement(newStatement("CALL domicile.defer('run_step', $1::text, $2::bigint, $3::bigint)", home, id, element))
	if t.run(ctx); t.operation.Outcome != "" {
		c.addOperation(&history.Operation{
			Kind: history.KindLists, Form: history.FormDeferred, Parent: t.operation.Index, Region: c.region, Start: t.operation.Start,
			Outcome: history.Unknown, Steps: []history.Step{{Key: history.FormatKey(home, id), Element: element}},
		})
	}
	c.sleepUpTo(maxDeferDelay)
}

// WaitForDeferredCalls returns once every region has run all its deferred calls without a failure.
func (w *Workload) WaitForDeferredCalls(ctx context.Context) error {
	for _, region := range w.regions {
		if err := w.retryAfterAnyError(ctx, w.gateways[region][0], func(c *connection) error {
			err := c.runStatements(ctx, newStatement("SELECT state, error_message FROM domicile.deferred_calls").withConsumer(func(rows [][]string) error {
				if len(rows) > 0 {
					return fmt.Errorf("%d calls remain in %s, such as %v", len(rows), region, rows[0])
				}
				return nil
			}))
			token, tokenErr := c.fetchToken(ctx)
			w.finalToken = max(w.finalToken, token)
			return errors.Join(err, tokenErr)
		}); err != nil {
			return err
		}
	}
	return nil
}

// ResolveUnknownOutcomes asks for the status of each 40003, at gateways of all regions in turn. The clients
// must have stopped. Only a global transaction may stay pending, because it expires much later than others.
func (w *Workload) ResolveUnknownOutcomes(ctx context.Context) error {
	for i, o := range w.history.Operations {
		if o.Code != "40003" {
			continue
		}
		if err := w.retryAfterAnyError(ctx, w.config.Gateways[i%len(w.config.Gateways)], func(c *connection) error {
			status, err := c.recordStatus(ctx, o)
			if status == history.StatusPending && !o.IsGlobal {
				return errors.New("its status is pending")
			}
			return err
		}); err != nil {
			return fmt.Errorf("%v: %w", o, err)
		}
	}
	return nil
}
