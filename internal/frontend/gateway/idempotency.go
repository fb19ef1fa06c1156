package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/principal"
)

// DefaultIdempotencyKeyLifetime is the lifetime that clients are promised.
const DefaultIdempotencyKeyLifetime = 24 * time.Hour

// lifetimeSlackDivisor extends a key's lifetime, by a minute in 24 hours, because its expiry is
// computed before the transaction commits.
const lifetimeSlackDivisor = 24 * 60

// TakeIdempotencyKeyUse implements Session.
func (s *session) TakeIdempotencyKeyUse() bool {
	isUsed := s.hasUsedIdempotencyKey
	s.hasUsedIdempotencyKey = false
	return isUsed
}

// CheckIdempotencyKey implements Session.
func (s *session) CheckIdempotencyKey(firstWrite *parser.Statement) error {
	s.startCall()
	t := transaction{idempotencyKey: s.settings.IdempotencyKey, idempotencyRole: s.settings.Role, firstWrite: []Call{{Statement: &Statement{Parsed: firstWrite}}}}
	return s.checkUnclaimed(s.newRequestClaim(&t, false))
}

// IsReadOnlyRoutine implements Session.
func (s *session) IsReadOnlyRoutine(schema, name string) bool {
	era, err := s.gateway.loadDeliveredEra(max(s.gateway.Executor.GetHomeEra(), s.minimumEra, s.token.Era))
	// The DDL of an open transaction may have replaced the routine.
	return err == nil && (s.interactive == nil || s.interactive.schema == nil) && sql.IsReadOnlyRoutine(era.catalog, schema, name)
}

// SaveIdempotencyKeyUse implements Session.
func (s *session) SaveIdempotencyKeyUse() (restore func()) {
	t := s.interactive
	key, hasKeptWrite := t.idempotencyKey, t.hasKeptWrite
	return func() {
		t.idempotencyKey, t.hasKeptWrite = key, hasKeptWrite
		t.sql.SetIdempotencyKey(key)
	}
}

// readTimeBounds returns this node's clock and its home's frontier, the earlier one first. Expiries are
// set from the later and tested against the earlier, so one wrong clock shortens no lifetime.
func (g *Gateway) readTimeBounds() (earlier, later txn.Time) {
	clock, frontier := g.ReadClock(), g.getFrontier(g.region).Time
	return min(clock, frontier), max(clock, frontier)
}

// newClaim takes role as an encoded principal.Principal.
func (g *Gateway) newClaim(key, role string) sql.IdempotencyClaim {
	earlier, later := g.readTimeBounds()
	return sql.IdempotencyClaim{
		Key: key, Region: g.Topology.GetHomeName(g.region), Role: principal.Decode(role).GetCurrentUser(),
		Now: earlier, Expiry: later.Add(g.IdempotencyKeyLifetime + g.IdempotencyKeyLifetime/lifetimeSlackDivisor),
	}
}

// adoptIdempotencyKey gives the session's key, if it has one, to t, which writes.
func (s *session) adoptIdempotencyKey(t *transaction) error {
	key := s.settings.IdempotencyKey
	if key == "" || t.isInteractive && !t.hasKeptWrite {
		return nil
	}
	if s.hasUsedIdempotencyKey = true; t.idempotencyKey != "" && t.idempotencyKey != key {
		return sqlerr.New(sqlerr.ActiveSQLTransaction, "domicile.idempotency_key cannot change after a write of the transaction has used it")
	} else if t.idempotencyKey == "" {
		t.idempotencyKey, t.idempotencyRole = key, s.settings.Role
	}
	t.sql.SetIdempotencyKey(key)
	return nil
}

// checkInteractiveKey runs before each write of an interactive transaction. Without it, a duplicate
// could fail on the effects of its original before it reaches the claim at commit.
func (s *session) checkInteractiveKey(t *transaction, write Call) error {
	if t.hasKeptWrite = true; t.firstWrite == nil && !write.Statement.Parsed.IsInternal {
		t.firstWrite = []Call{write}
	}
	previous := t.idempotencyKey
	if err := s.adoptIdempotencyKey(t); err != nil || t.idempotencyKey == previous {
		return err
	}
	return s.checkKeyAtSnapshot(s.interactive)
}

func (s *session) checkKeyAtSnapshot(t *interactiveTransaction) error {
	t.keyCheckPosition = t.source.snapshot.position
	return s.checkUnclaimed(s.newRequestClaim(&t.transaction, false))
}

// recheckInteractiveKey follows each call of t. A wait for a lock may have moved the snapshot above the original.
func (s *session) recheckInteractiveKey(t *interactiveTransaction) error {
	if t.idempotencyKey == "" || t.keyCheckPosition == t.source.snapshot.position {
		return nil
	}
	return s.checkKeyAtSnapshot(t)
}

// checkUnclaimed returns 23505 if the region has acknowledged a transaction with the key of claim. It
// reads in a session of its own, because s may have another read mode or an open snapshot.
func (s *session) checkUnclaimed(claim sql.IdempotencyClaim) error {
	call, err := parseInternalCall(claim.NewCheck())
	if err != nil {
		return err
	}
	reader := s.newNestedSession(s.settings.StatementTimeout)
	if t := s.interactive; t != nil && t.source != nil {
		// The snapshot may include an original that the region has not acknowledged.
		reader.token = t.source.snapshot.position
	}
	if _, err = reader.Execute([]Call{call}); sql.IsDuplicateTransaction(err) {
		s.observe(reader.token)
	}
	return s.confirmClaimClassification(claim, s.confirmDuplicate(claim, err))
}

// writeOnce sequences a client's transaction, behind the claim of its idempotency key if it has one.
func (w *writeCoordinator) writeOnce(t *transaction) ([]*sql.Result, error) {
	if err := w.adoptIdempotencyKey(t); err != nil {
		return nil, err
	}
	if t.idempotencyKey == "" {
		return w.write(t)
	}
	claim := w.newRequestClaim(t, true)
	if t.isGlobal {
		// A global transaction cannot read the claims in the region's home.
		if err := w.checkUnclaimed(claim); err != nil {
			return nil, err
		}
		t.globalClaim = &claim
	}
	call, err := parseInternalCall(claim.NewWrite(t.isGlobal))
	if err != nil {
		return nil, err
	}
	t.calls, t.bound = slices.Concat([]Call{call}, t.calls), slices.Concat([]*sql.Call{nil}, t.bound)
	results, err := w.write(t)
	if !t.isGlobal && sql.IsKeyReservedError(err) && w.tryRevokeReservations(claim) {
		results, err = w.write(t)
	}
	if t.isGlobal && sql.IsDuplicateTransaction(err) {
		// This acknowledges the original, whose era may not have started.
		err = cmp.Or(w.awaitOwnFrontier(w.token), err)
	} else if t.isKeyReserved && err != nil && findTicket(err) == nil {
		w.releaseKey(t)
	}
	return results[min(1, len(results)):], w.confirmClaimClassification(claim, w.confirmDuplicate(claim, err))
}

// newErasureScopeError refuses t, which erases and has DDL or touches more than one home.
func newErasureScopeError(t *transaction) error {
	if hasDefinition(t.calls) {
		return sqlerr.NewUnsupported("domicile.erase in a transaction with DDL")
	} else if t.idempotencyKey != "" {
		return sqlerr.NewUnsupported("domicile.erase with domicile.idempotency_key and rows of another home than the gateway's").
			WithHint("Send the erasure to a gateway in the subject's home region, or send it without a key.")
	}
	return sqlerr.NewUnsupported("domicile.erase in a transaction with rows of another home")
}
