package shard

import "github.com/domicile-db/domicile/internal/base/txn"

// eraHorizon is the lowest era in which a protected snapshot of one home can lie.
type eraHorizon struct {
	era txn.Era
	// next is a frontier in a later era. Time never decreases across eras, so no position with a
	// higher time is in an earlier era.
	next txn.Seal
}

func (e *homeEngine) advanceEraHorizon(oldestSnapshot txn.Time) {
	if horizon := &e.eraHorizon; horizon.next.Era <= horizon.era {
		horizon.next = e.frontier
	} else if horizon.next.Time < e.findHorizon(oldestSnapshot) {
		horizon.era = horizon.next.Era
	}
}

// GetOldestSnapshotEra returns the lowest era in which a protected snapshot can read the rows of home.
func (e *Engine) GetOldestSnapshotEra(home txn.Home) txn.Era { return e.links[home].summary.horizonEra }

// ListOldestReadEras returns, for each home, the lowest era in which a protected snapshot or an
// unfinished transaction can read its rows. A home that is cut off holds back only its own.
func (e *Engine) ListOldestReadEras() []txn.Era {
	eras := make([]txn.Era, len(e.homes))
	for home := range e.homes {
		eras[home] = min(e.links[home].summary.horizonEra, e.findOldestEraOf(home))
	}
	return eras
}

// DiscardRelation allows the caller to delete the stored rows of a relation that does not exist in era,
// which the frontier of home has entered, outside ListDeclaredSpans. A read in an earlier era gets ReadTooOld for a missing row.
func (e *Engine) DiscardRelation(home txn.Home, relation txn.RelationID, era txn.Era) {
	engine := e.lockHome(home)
	defer engine.mutex.Unlock()
	engine.rows.latch.beginWrite()
	defer engine.rows.latch.endWrite()
	state, position := engine.rows.openRelation(txn.NewKey(home, relation)), txn.Position{Era: era}
	state.tombstone, state.deletion = txn.MaxPosition(state.tombstone, position), txn.MaxPosition(state.deletion, position)
	state.isDiscarded = true
	engine.rows.log.RequestSweep()
}
