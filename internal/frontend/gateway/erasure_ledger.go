package gateway

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/sql"
)

// readSystemRows returns all rows of span, which is in the gateway's home, at position or later.
func (r *snapshotReader) readSystemRows(span txn.Span, position txn.Position) ([]shard.KeyVersion, error) {
	rows, skipped, err := r.readExecutedRows(span, position)
	if len(skipped) > 0 {
		return nil, r.gateway.newQuarantineError(span.Start.GetHome())
	}
	return rows, err
}

// recordErasures precedes the acknowledgement of a committed transaction that may have erased. The logs can be lost
// with their region, so only an entry in each backup keeps a restore from returning the values.
func (s *session) recordErasures(footprint *txn.Footprint, outcome shard.Outcome) error {
	if span, isFound := erasureguard.FindErasedSpan(footprint); isFound {
		return s.awaitErasureRecord(span, outcome)
	}
	return nil
}

// newBackupContext bounds a wait for the backups, also if the statement has no timeout.
func (c *requestContext) newBackupContext() (context.Context, context.CancelFunc) {
	timeout := internalTimeout
	if !c.deadline.IsZero() {
		timeout = c.getRemainingTime()
	}
	return c.newCancelableContext(timeout)
}

// cancelPollInterval is the longest that a context of newCancelableContext outlasts a cancel request.
const cancelPollInterval = 50 * time.Millisecond

// newCancelableContext returns a context that ends after timeout, or when the call in progress is canceled.
func (c *requestContext) newCancelableContext(timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	go func() {
		for clock.SleepUnlessDone(ctx, cancelPollInterval) {
			if c.isCanceled.Load() {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

func (s *session) awaitErasureRecord(span txn.Span, outcome shard.Outcome) error {
	ctx, cancel := s.newBackupContext()
	defer cancel()
	err := s.gateway.RecordErasures(ctx, span, outcome.Position)
	if err == nil {
		return nil
	}
	s.gateway.Logger.Warn("cannot record an erasure in the backups, so it is not acknowledged", "error", err)
	header := txn.Header{ID: outcome.ID, Position: outcome.Position, Homes: txn.NewHomeSet(span.Start.GetHome())}
	ticket := txnstatus.Ticket{Header: header, IsCommitted: true, MayErase: true}
	failure := ticket.NewError("the transaction committed, but its erasure is not recorded in every backup yet")
	if cause, isRefusal := errors.AsType[*sqlerr.Error](err); isRefusal {
		// The detail is the transaction's ID.
		return sqlerr.Convert(failure).WithHint("%s", strings.TrimSpace(cause.Message+". "+cause.Detail+" "+cause.Hint))
	}
	return failure
}

// confirmDuplicate returns failure, the result of a use of claim. 23505 acknowledges the transaction that holds
// the claim, so it becomes 40003 until its DDL and its calls of setval are published and the backups have its erasures.
func (s *session) confirmDuplicate(claim sql.IdempotencyClaim, failure error) error {
	if !sql.ConfirmsEarlierCommit(failure) {
		return failure
	}
	g, reader := s.gateway, s.startNestedCall(internalTimeout)
	claims, err := reader.reader.readSystemRows(txn.NewPrefixSpan(claim.BuildKey(g.region)), s.token)
	if len(claims) == 0 {
		return cmp.Or(err, failure)
	}
	if err := s.awaitClaimPublication(claims[0]); err != nil {
		return err
	}
	if err := s.confirmClaimResets(claims[0]); err != nil {
		return err
	}
	span := sql.NewClaimedErasureSpan(g.region, claims[0].Row)
	erasures, err := reader.reader.readSystemRows(span, s.token)
	if len(erasures) > 0 {
		err = s.awaitErasureRecord(span, shard.Outcome{ID: txn.ID{Origin: g.Self}, Position: erasures[0].Position})
	}
	return cmp.Or(err, failure)
}
