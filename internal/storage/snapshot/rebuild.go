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

// SalvageableStore is implemented by storage.ReplaceableStore.
type SalvageableStore interface {
	ResetKeepingValues() (*personal.Salvage, error)
}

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
	// salvage is set from the first rows of a transfer until its last.
	salvage    *personal.Salvage
	lostCount  int
	rejectedAt txn.Time
}

// listRebuildPeers returns the nodes of other regions that store the same buckets.
func (c *Config) listRebuildPeers() (peers []txn.NodeID) {
	for index := range c.Topology.GetNodeCount() {
		if node := txn.NodeID(index + 1); IsRebuildPeer(c.Topology, c.Self, node) {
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

func (e *Endpoint) resetStore() (err error) {
	r := e.rebuild
	if r == nil {
		return e.config.Store.Reset()
	}
	if r.salvage != nil {
		if err := r.salvage.Close(); err != nil {
			return err
		}
	}
	r.lostCount = 0
	r.salvage, err = e.config.Store.(SalvageableStore).ResetKeepingValues()
	return err
}

// addValues gives each reference in the rows of home its value, or txn.LostValue.
func (r *rebuildState) addValues(home txn.Home, rows []storage.KeyVersion) (err error) {
	for i := range rows {
		stored := &rows[i]
		if stored.Key.GetHome() != home {
			continue
		}
		for reference := range stored.Row.IterateReferences() {
			value, _ := r.LoggedValues.Find(reference)
			if personal.IsLost(value) {
				if value, err = r.salvage.FindValue(stored.Key, reference); err != nil {
					return err
				}
			}
			if value == nil {
				value, r.lostCount = []byte(txn.LostValue), r.lostCount+1
			}
			stored.Personal = stored.Personal.Append(reference, value)
		}
	}
	return nil
}

// finishRebuild stores the state of a transfer whose rows are durable.
func (e *Endpoint) finishRebuild(now txn.Time, receivedState []byte) (isInstalled bool, _ error) {
	r, reader := e.rebuild, codec.NewReader(receivedState)
	var emptyList codec.Writer
	emptyList.PutBytes(nil)
	personalState := slices.Repeat(emptyList, reader.GetCount())
	state, err := r.ConvertState(reader.GetRemaining(), personalState)
	if e.incoming = nil; err != nil {
		e.config.Logger.Warn("cannot rebuild from this checkpoint, and waits for a later one", "source", r.Source, "reason", err)
		r.rejectedAt = now
		return false, nil
	}
	salvage := r.salvage
	r.salvage = nil
	if err := salvage.RemoveFiles(); err != nil {
		return false, err
	}
	if err := e.config.Store.WriteCheckpoint(storage.Checkpoint{State: state, PersonalState: personalState}); err != nil {
		return false, err
	}
	e.config.Logger.Warn("rebuilt the checkpoint from another region", "source", r.Source, "lost_value_count", r.lostCount)
	e.rebuild, e.attemptCount = nil, 0
	return true, nil
}
