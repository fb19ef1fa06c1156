package gateway

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// getZoneMap returns the owners of the buckets in this zone during era.
func (g *Gateway) getZoneMap(era txn.Era) *placement.ZoneMap {
	return g.Executor.GetBucketMaps().GetZoneMap(g.Self, era)
}

// listOwners returns the nodes of this zone that serve request. The era of its position selects them, so it raises that of
// a guess to the last switch that the home has passed.
func (g *Gateway) listOwners(request *shard.ReadRequest) []txn.NodeID {
	maps := g.Executor.GetBucketMaps()
	if request.Mode == shard.ReadGuessing && request.Position.Era < maps.GetState(g.region).SwitchEra {
		era := max(g.getFrontier(request.Span.Start.GetHome()).Era, request.Barrier.Era)
		request.Position = txn.MaxPosition(request.Position, txn.Position{Era: maps.GetZoneMap(g.Self, era).FirstEra})
	}
	return maps.GetZoneMap(g.Self, request.Position.Era).ListSpanOwners(request.Span)
}

// isReadInline reports whether a session reads the rows of owner itself. While this node reads from the disk, its rows are requested
// like those of another node, so that the reads overlap and none blocks the event loop.
func (g *Gateway) isReadInline(owner txn.NodeID) bool {
	return owner == g.Self && !g.Executor.IsReadingDisk()
}

// getOwner is listOwners for a request within one bucket.
func (g *Gateway) getOwner(request *shard.ReadRequest) txn.NodeID { return g.listOwners(request)[0] }

// raiseGuess raises the position of request to frontier, after owner has found it too old, and returns the node to ask next.
// It returns errRestart if a scan of several nodes would mix two divisions of the buckets.
func (src *source) raiseGuess(owner txn.NodeID, request *shard.ReadRequest, frontier txn.Position) (txn.NodeID, error) {
	g, previousEra := src.session.gateway, request.Position.Era
	request.Position = txn.MaxPosition(request.Position, frontier)
	if err := src.session.awaitEra(request.Position.Era); err != nil {
		return owner, err
	}
	if _, isSingle := request.Span.GetSingleBucket(); isSingle {
		return g.getOwner(request), nil
	}
	if g.getZoneMap(previousEra).FirstEra != g.getZoneMap(request.Position.Era).FirstEra {
		return owner, errRestart
	}
	return owner, nil
}

// readAcrossSwitch answers a request whose snapshot lies below a switch of owners, and whose barrier above it. The earlier
// owner has the snapshot, but executes no later erasure. So its page counts only if the current owners show that none has reached
// a row with personal values. Otherwise the result is tooOld.
func (src *source) readAcrossSwitch(owner txn.NodeID, request shard.ReadRequest, tooOld shard.ReadResult) (shard.ReadResult, error) {
	g, barrier := src.session.gateway, request.Barrier
	if err := src.session.awaitEra(barrier.Era); err != nil || g.getZoneMap(barrier.Era).FirstEra <= request.Position.Era {
		return tooOld, err
	}
	// The earlier owner executes the erasures below the switch.
	request.Barrier = txn.Seal{Era: g.getZoneMap(barrier.Era).FirstEra - 1, Time: txn.NoDeadline}
	page, err := src.awaitPage(owner, &request)
	for i := 0; i < len(page.Rows) && err == nil; i++ {
		if len(page.Rows[i].Personal) > 0 {
			var isUnerased bool
			if isUnerased, err = src.checkUnerased(&page.Rows[i], request.Position, barrier); !isUnerased {
				return tooOld, err
			}
		}
	}
	return page, err
}

// checkErasureTrace reports whether the new owner of the key of check knows that no erasure has reached it since the switch.
func (src *source) checkErasureTrace(check shard.ReadRequest) (isUnerased bool, _ error) {
	if clusterversion.GetActive() < 5 {
		return false, nil
	}
	check.Mode = shard.ReadErasureTrace
	page, err := (&source{session: src.session}).awaitPage(src.session.gateway.getOwner(&check), &check)
	return err == nil && page.Position == txn.Position{}, err
}

// checkUnerased asks the current owner of found, a row at snapshot, for the version closest to that which it can have. An erasure
// through barrier has removed the values of that version, and an update or a deletion has not.
func (src *source) checkUnerased(found *shard.KeyVersion, snapshot txn.Position, barrier txn.Seal) (bool, error) {
	g := src.session.gateway
	owners := g.getZoneMap(barrier.Era)
	check := shard.ReadRequest{Span: txn.Span{Start: found.Key}, Position: snapshot, Barrier: barrier, WithPersonal: true}
	if owners.GetKeyOwner(found.Key) != g.getZoneMap(snapshot.Era).GetKeyOwner(found.Key) {
		check.Position = txn.Position{Era: owners.FirstEra}
		if isUnerased, err := src.checkErasureTrace(check); isUnerased || err != nil {
			return isUnerased, err
		}
	}
	// A source without a snapshot reads a later version if that one has been collected.
	page, err := (&source{session: src.session}).awaitPage(g.getOwner(&check), &check)
	if err != nil || len(page.Rows) == 0 {
		return false, err
	}
	// The rows of a remote reply have no positions, but that of a point read's page is its row's.
	current := &page.Rows[0]
	return bytes.Equal(current.Personal, found.Personal) ||
		page.Position.Era < owners.FirstEra && current.Row.HasReference() && current.Personal.ListMissing(current.Row) == nil, nil
}
