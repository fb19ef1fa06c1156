package snapshot

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// A rebuild is a transfer from a node of another region, for a region in which no checkpoint of some buckets is usable. The source
// sends no personal value. The receiver takes those of its home from its old files and from its log.

// rebuildRetryInterval is the time after a rejected checkpoint at which a rebuild starts again.
const rebuildRetryInterval = 2 * time.Second

// Rebuild holds the parameters of a rebuild.
type Rebuild struct {
	// Source must satisfy IsRebuildPeer.
	Source txn.NodeID
	// LoggedValues holds the personal sections in the region's log.
	LoggedValues *personal.Index
	// ConvertState returns the state of the source's checkpoint as this node's, or why a later checkpoint is needed.
	ConvertState func(state, personalState []byte) ([]byte, error)
}

type rebuildState struct {
	Rebuild
	rejectedAt txn.Time
}

// listRebuildPeers returns the nodes of other regions that store the same buckets.
func (c *Config) listRebuildPeers() (peers []txn.NodeID) {
	for _, node := range c.Topology.ListNodes() {
		if IsRebuildPeer(c.Topology, c.Self, node) {
			peers = append(peers, node)
		}
	}
	return peers
}

// IsRebuildPeer reports whether node is in another region than self, and stores the same buckets.
func IsRebuildPeer(topology *placement.Topology, self, node txn.NodeID) bool {
	if !topology.HasNode(node) {
		return false
	}
	own, other := topology.GetLocation(self), topology.GetLocation(node)
	return own.Region != other.Region && own.Index == other.Index &&
		len(topology.ListZoneNodes(own.Region, own.Zone)) == len(topology.ListZoneNodes(other.Region, other.Zone))
}

// StartRebuild makes rebuild replace all other transfers to this node, until one is installed. Config.Store must be a SalvageableStore.
func (e *Endpoint) StartRebuild(rebuild Rebuild) {
	e.rebuild = cmp.Or(e.rebuild, &rebuildState{})
	e.rebuild.Rebuild, e.incoming, e.repair = rebuild, nil, nil
	if e.salvage != nil {
		e.salvage.confirmation = nil
	}
}

// IsRebuildSource reports whether a node of another region has recently asked for a chunk.
func (e *Endpoint) IsRebuildSource(now txn.Time) bool {
	return !now.HasElapsed(e.rebuildRequestedAt, receiverTimeout)
}

// removePersonalState returns a state that holds only the number of lists in personalState.
func removePersonalState(state, personalState []byte) []byte {
	var listCount uint64
	for r := codec.NewReader(personalState); len(r.GetRemaining()) > 0; r.GetBytes() {
		listCount++
	}
	var w codec.Writer
	w.PutUint(listCount)
	return append(w, state...)
}

// addLoggedValues gives each reference in the rows of home its value in the log, or txn.LostValue.
func (r *rebuildState) addLoggedValues(home txn.Home, rows []storage.KeyVersion) {
	for i := range rows {
		stored := &rows[i]
		if stored.Key.GetHome() != home {
			continue
		}
		for reference := range stored.Row.IterateReferences() {
			value, _ := r.LoggedValues.Find(reference)
			if personal.IsLost(value) {
				value = []byte(txn.LostValue)
			}
			stored.Personal = stored.Personal.Append(reference, value)
		}
	}
}

// convertCheckpoint takes the result of removePersonalState.
func (r *rebuildState) convertCheckpoint(receivedState []byte) (checkpoint storage.Checkpoint, err error) {
	reader := codec.NewReader(receivedState)
	var emptyList codec.Writer
	emptyList.PutBytes(nil)
	checkpoint.PersonalState = slices.Repeat(emptyList, reader.GetCount())
	checkpoint.State, err = r.ConvertState(reader.GetRemaining(), checkpoint.PersonalState)
	return checkpoint, err
}
