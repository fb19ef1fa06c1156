package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/server/recovery"
)

// archiveInterval is less than a log keeps a committed batch.
const archiveInterval = 100 * time.Millisecond

// batchArchive has every batch that a log has committed, also those that a disaster has lost.
type batchArchive struct {
	batchesByHash map[uint64][]byte
	// cursors has the last archived batch of each boot of each sequencer.
	cursors map[archivedReplica]archiveCursor
}

type archivedReplica struct {
	node      txn.NodeID
	bootCount int
	stream    txn.Stream
}

type archiveCursor struct{ sequence, hash uint64 }

func newBatchArchive() batchArchive {
	return batchArchive{batchesByHash: map[uint64][]byte{}, cursors: map[archivedReplica]archiveCursor{}}
}

func (d *disasterRun) archiveBatches() {
	d.archiveNewBatches()
	d.schedule(archiveInterval, d.archiveBatches)
}

func (d *disasterRun) archiveNewBatches() {
	for _, n := range slices.DeleteFunc(d.listPresentNodes(), func(n *node) bool { return n.logs == nil }) {
		for _, replica := range n.logs.GetStatus().Replicas {
			key := archivedReplica{node: n.id, bootCount: n.bootCount, stream: replica.Stream}
			for sequence := max(d.archive.cursors[key].sequence+1, replica.FirstSequence); !replica.IsMirror && sequence <= replica.LastSequence && d.failure == nil; {
				batches, err := n.logs.ReadCopy(replica.Stream, logserver.SequencerCopy, sequence)
				n.check(err)
				for _, batch := range batches {
					hash := xxhash.Sum64(batch.Public)
					d.archive.batchesByHash[hash], d.archive.cursors[key] = batch.Public, archiveCursor{sequence: sequence, hash: hash}
					sequence++
				}
			}
		}
	}
}

// decodeChain returns the batches of the hash chain that ends at cursor.
func (a *batchArchive) decodeChain(cursor archiveCursor) (batches []txn.Batch, err error) {
	batches = make([]txn.Batch, cursor.sequence)
	for i := range slices.Backward(batches) {
		if batches[i], err = txn.DecodeBatch(a.batchesByHash[cursor.hash]); err != nil {
			return nil, fmt.Errorf("batch %d: %w", i+1, err)
		}
		cursor.hash = batches[i].PreviousHash
	}
	return batches, nil
}

// observeFinalLogs gives the observer the hash chain that ends in each log's newest batch. The global log comes first, for its views.
func (d *disasterRun) observeFinalLogs() error {
	for _, stream := range slices.Backward(d.topology.ListStreams()) {
		n := d.nodes[d.topology.ListSequencers(stream)[0]-1]
		batches, err := d.archive.decodeChain(d.archive.cursors[archivedReplica{node: n.id, bootCount: n.bootCount, stream: stream}])
		if err != nil {
			return fmt.Errorf("stream %v: %w", stream, err)
		}
		for i := range batches {
			if err := d.observer.observeBatch(stream, &batches[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// installWriteSet applies a write set as the shards do, whatever the rows below it.
func (s *serialState) installWriteSet(writes *txn.WriteSet) {
	assignments := codec.NewReader(writes.Assignments)
	for _, access := range writes.Keys {
		next := s.getRow(access.Key)
		if access.Mode == txn.Write {
			next = txn.DecodeAssignment(&assignments).Row
		}
		var deltas []row.Delta
		for _, bound := range access.Bounds {
			deltas = append(deltas, row.Delta{Field: bound.Field, Amount: bound.Min + bound.Max})
		}
		if next != nil && deltas != nil {
			next, _ = next.ApplyDeltas(deltas)
		}
		s.addVersion(workspace.Write{Key: access.Key, Row: next}, deltas)
	}
}

// statedLoss is the union of the accepted plans.
type statedLoss struct {
	// lowestEnd is that of the homes' logs, and lastEra that of the global log.
	lowestEnd     txn.Seal
	lastEra       txn.Era
	lowestInDoubt txn.Position
	partial       []recovery.Transaction
}

func sumPlans(plans []*recovery.Plan) statedLoss {
	never := txn.Seal{Era: ^txn.Era(0), Time: txn.NoDeadline}
	stated := statedLoss{lowestEnd: never, lastEra: never.Era, lowestInDoubt: never.GetLastPosition()}
	for _, plan := range plans {
		for stream, end := range plan.Ends {
			if stream == txn.GlobalStream {
				stated.lastEra = min(stated.lastEra, end.Era)
			} else {
				stated.lowestEnd = txn.MinSeal(stated.lowestEnd, end)
			}
		}
		if stated.partial = append(stated.partial, plan.ListPartialTransactions()...); len(plan.InDoubt) > 0 {
			stated.lowestInDoubt = txn.MinPosition(stated.lowestInDoubt, plan.InDoubt[0].Position)
		}
	}
	return stated
}

// checkRecoveredHistory compares the acknowledged results and every zone with serial execution of the final logs.
func (d *disasterRun) checkRecoveredHistory(acceptedPlans []*recovery.Plan) error {
	if err := d.observeFinalLogs(); err != nil {
		return err
	}
	d.observer.allowsStaleWriteSets = d.result.NeedsFork
	serial, err := d.executeSerially()
	if err != nil {
		return err
	}
	stated := sumPlans(acceptedPlans)
	d.result.StaleWriteSetCount = len(serial.staleWriteSets)
	for _, stale := range serial.staleWriteSets {
		isHomeOfStale := func(name string) bool {
			return slices.ContainsFunc(slices.Collect(stale.homes.All()), func(home txn.Home) bool { return d.topology.GetHomeName(home) == name })
		}
		if !slices.ContainsFunc(stated.partial, func(t recovery.Transaction) bool {
			return slices.ContainsFunc(t.PartialHomes, isHomeOfStale) && !stale.position.Less(t.Position)
		}) {
			return fmt.Errorf("the write set at %v differs from serial execution, but follows no listed transaction of homes %b", stale.position, stale.homes)
		}
	}
	for _, a := range d.attempts {
		if err := checkAttempt(serial, a); err != nil {
			if d.result.ChangedResultCount++; !d.mayChange(a, serial, &stated) {
				return fmt.Errorf("the plans did not state this change: %w", err)
			}
		}
	}
	return d.checkAllZones(serial)
}

// mayChange reports whether stated allows the final logs to contradict the outcome of a.
func (d *disasterRun) mayChange(a attempt, serial *serialState, stated *statedLoss) bool {
	id := a.outcome.ID
	record, position := d.observer.submitted[id], a.outcome.Position
	// A record that committed above an end may survive below it, in an uncommitted batch of an earlier leader.
	if logged := d.observer.records[id]; logged != nil {
		position = txn.MaxPosition(position, logged.position)
	}
	isAboveLoss := !stated.lowestEnd.Covers(position) || position.Era > stated.lastEra || !position.Less(stated.lowestInDoubt)
	mayBePartial := record.IsCrossBorder() && slices.ContainsFunc(serial.staleWriteSets, func(stale *loggedRecord) bool {
		return stale.homes&record.Homes != 0 && position.Less(stale.position)
	})
	isListed := slices.ContainsFunc(stated.partial, func(t recovery.Transaction) bool { return t.ID == id })
	// A last zone that keeps running may still receive an outcome from a lost one.
	return isAboveLoss && (isListed || !mayBePartial) && d.damagedRegions.Contains(d.nodes[id.Origin-1].region) && a.finishedAt < d.lostAt.Add(time.Second)
}
