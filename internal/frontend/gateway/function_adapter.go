package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// functionSession implements sequence.Session and advisorylock.Session.
type functionSession struct{ *session }

func (s functionSession) CheckWritable() error {
	if s.settings.IsReadOnly {
		return newReadOnlyError()
	}
	return nil
}

func (s functionSession) CheckDeadline() error { return s.checkDeadline() }

func (s functionSession) ReadGlobalRow(key txn.Key) (row.Row, error) {
	// A draw is a write, so in every read mode it follows an acknowledged setval.
	era, err := s.loadWriteEra(false)
	if err != nil {
		return nil, err
	}
	return era.readGlobalRow(key)
}

func (era *eraState) readGlobalRow(key txn.Key) (row.Row, error) { return era.global.Get(key, 0) }

const sequenceAdvancePollInterval = 50 * time.Millisecond

func (s functionSession) RunSideEffect(home txn.Home, call sql.InternalCall) ([]value.Value, error) {
	for g, startedAt := s.gateway, s.gateway.Now(); home == g.region && g.IsAdvancingSequences != nil && g.IsAdvancingSequences(); {
		if g.measureSince(startedAt) > internalTimeout {
			return nil, sqlerr.New(sqlerr.HomeUnavailable, "after 'domicile recover', the sequences of region %q wait until they have skipped the lost values, and those of its newest backup", g.Topology.GetHomeName(home)).
				WithHint("Run 'domicile backup list'. Mount the backups again, or delete them.")
		}
		if err := s.functions.pause(sequenceAdvancePollInterval); err != nil {
			return nil, err
		}
	}
	return s.runSideEffect(home, call)
}

func (s functionSession) QueryInternal(token txn.Position, timeout time.Duration, calls ...sql.InternalCall) ([]value.Value, error) {
	values, _, err := s.gateway.queryInternal(token, timeout, calls...)
	return values, err
}

func (s functionSession) GuessRow(key txn.Key) (row.Row, error) {
	return s.newNestedSession(internalTimeout).guessRow(key)
}

func (s functionSession) ReadRow(key txn.Key) (row.Row, error) {
	rows, _, err := s.reader.readExecutedRows(txn.NewPrefixSpan(key), s.token)
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	return rows[0].Row, nil
}

func (s functionSession) PauseLockWait(duration time.Duration, start time.Time) error {
	return cmp.Or(s.functions.pause(duration), s.functions.checkLockTimeout(start))
}

func (s functionSession) ReadInstant() advisorylock.Instant { return s.gateway.readInstant() }

func (s functionSession) AwaitDetached(work func()) { s.awaitDetached(work) }

func (s functionSession) GetRowLockOwner() txn.ID {
	// rowLocks.locks lacks those that the running statement has acquired before its repetition.
	if s.rowLocks.owner == nil || !s.detectsMixedDeadlocks() {
		return txn.ID{}
	}
	return s.rowLocks.owner.GetID()
}

func (s functionSession) GetPendingWrites() *advisorylock.PendingWrites {
	return s.effects.pendingWrites
}

func (s functionSession) IsAttemptCertain() bool {
	return !s.source.hasReadRows || s.interactive != nil && s.interactive.isInteractive && s.interactive.source == s.source
}

// MayCallSetval also holds for a statement that compiles only after the DDL of an earlier one.
func (s functionSession) MayCallSetval() bool {
	return s.source != nil && slices.ContainsFunc(s.source.running.calls, func(call Call) bool {
		prepared, err := s.compile(s.source.running.catalog, call.Statement)
		return err != nil || prepared.CallsSetval
	})
}

// readInstant returns the clocks that measure the lease of an advisory lock.
func (g *Gateway) readInstant() advisorylock.Instant {
	return advisorylock.Instant{Monotonic: g.Now(), Median: g.ReadClock()}
}

// listLockTickets returns the tickets of the holds under which the session writes.
func (s *session) listLockTickets() []int64 {
	if s.effects == nil {
		return s.inheritedLockTickets
	}
	return s.effects.locks.ListTickets()
}
