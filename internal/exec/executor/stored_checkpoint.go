package executor

import (
	"cmp"
	"log/slog"
	"math/rand/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// StoredCheckpoint is a storage.Checkpoint.State, for a reader that runs no Executor.
type StoredCheckpoint struct {
	// Its Frontiers include the copies of homes from other regions.
	shard.StoredState
	Streams []StreamProgress
	History *globallog.History
	// PartlyCopied is the homes whose rows an unfinished copy from another region was replacing.
	PartlyCopied txn.HomeSet
	// PartlyMoved holds, by home, the buckets whose rows the node was still receiving from another replica set.
	PartlyMoved []placement.BucketSet
}

// DecodeCheckpoint decodes the state of virtual node self. A nil state is that of an empty database.
func DecodeCheckpoint(topology *placement.Topology, self txn.NodeID, state []byte) (*StoredCheckpoint, error) {
	x, err := New(0, Config{Self: self, Topology: topology, Send: func(message.Message) {}, Random: rand.New(rand.NewPCG(0, 0)), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	c := &StoredCheckpoint{StoredState: shard.StoredState{Frontiers: make([]txn.Seal, topology.GetHomes().Count())}}
	if state != nil {
		r := codec.NewReader(state)
		if err = x.checkpoints.restoreProgress(&r); err == nil {
			c.StoredState, err = shard.DecodeStoredState(&r, topology)
		}
		if err = cmp.Or(err, r.Finish()); err != nil {
			return nil, err
		}
	}
	for home := range topology.GetHomes().All() {
		c.PartlyMoved = append(c.PartlyMoved, x.moves.ListAwaitedBuckets(home))
		if c.Frontiers[home] = txn.MaxSeal(c.Frontiers[home], x.GetImportedSeal(home)); x.backlog.transfers.IsDetached(home) {
			c.PartlyCopied = c.PartlyCopied.With(home)
		}
	}
	c.Streams, c.History = x.ListStreamProgress(), x.history
	return c, nil
}
