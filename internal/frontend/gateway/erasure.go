package gateway

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// CheckValue implements workspace.ValueChecker.
func (src *source) CheckValue(reference txn.Reference, origin txn.Key) error {
	if err := src.missingValues[reference]; err != nil || src.samples == nil {
		return err
	}
	return src.checkErasures([]sql.PersonalOrigin{{Key: origin}})
}

// expireValues starts a new request, before which any value read so far may have been erased.
func (src *source) expireValues() {
	src.values, src.missingValues, src.snapshot.hasBarrier = shard.PersonalIndex{}, nil, false
	src.samples.StartRequest()
}

// checkErasures returns 40001 if the subject of one of origins was erased before the current request.
func (src *source) checkErasures(origins []sql.PersonalOrigin) error {
	return src.samples.CheckErasures(origins, src)
}

// checkNotDropped returns 40001 if relation has been dropped or truncated, or has lost a personal column, by the given era.
// An erasure since then may not have reached its rows, so an older snapshot must not read their personal values.
func (src *source) checkNotDropped(relation txn.RelationID, number txn.Era) error {
	era, err := src.session.loadEra(number)
	if err != nil {
		return err
	}
	old, current := src.era.catalog.GetTable(relation), era.catalog.GetTable(relation)
	hasLostColumn := old != nil && current != nil && current.DroppedPersonalCount > old.DroppedPersonalCount
	if !hasLostColumn && !era.catalog.IsDropped(relation) {
		return nil
	}
	src.session.observe(txn.Position{Era: number})
	return sqlerr.New(sqlerr.SerializationFailure, "a table or column with personal values was dropped or truncated during the transaction")
}

// CheckErasures implements Session.
func (s *session) CheckErasures(origins []sql.PersonalOrigin) error {
	s.startCall()
	src := s.interactive.source
	src.expireValues()
	return src.checkErasures(origins)
}
