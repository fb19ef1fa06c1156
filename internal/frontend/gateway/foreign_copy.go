package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/valuesearch"
)

// LoadCopies returns the personal section of record, which another region has submitted. It returns kv.ErrStaleGuess if
// no row of the footprint has the source of one of copies, or valuesearch.ErrTooLarge.
func (g *Gateway) LoadCopies(record *txn.Record, copies []txn.ValueCopy) (shard.PersonalValues, error) {
	floor, hasTarget := g.getCopyFloor(), slices.ContainsFunc(copies, txn.ValueCopy.HasTarget)
	for {
		if hasTarget {
			g.Purge.AddCopy(purge.Copy{From: floor, To: txn.Seal{Era: max(record.Position.Era, g.getNewestEra()), Time: record.Expiry}})
		}
		var frontier valuesearch.Frontier
		section, err := g.NewValueFinder().LoadValues(&record.Footprint, copies, maxHeldValueBytes, &frontier)
		if len(section) == 0 || !frontier.Precedes(floor) {
			return purge.AppendCopyFloor(section, floor), err
		}
		// See coverGuessedValues.
		floor = frontier.Seal
	}
}
