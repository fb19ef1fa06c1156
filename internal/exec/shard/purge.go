package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
)

// mayErase reports whether t is a single-home transaction that writes a span, as every erasure is.
func (t *transaction) mayErase() bool {
	return !t.record.IsCrossBorder() && slices.ContainsFunc(t.record.Footprint.Spans, func(access txn.SpanAccess) bool { return access.Mode == txn.Write })
}

// buildPurgePoint returns the erasures of the home that this node has executed.
func (e *homeEngine) buildPurgePoint() purge.Point {
	var pending []txn.Position
	for t := range e.iteratePending {
		if t.isInstalled() && t.mayErase() {
			pending = append(pending, t.position)
		}
	}
	return purge.NewPoint(e.frontier, pending)
}

// GetPurgePoint returns the erasures that the durable checkpoint reflects.
func (e *Engine) GetPurgePoint() purge.Point { return e.getPeer(e.Self).notice.purgePoint }

// valueCopiers holds the positions of the pending transactions that write rows of the region's home, by
// partition value. Such a transaction may copy the personal values that it reads in
// that partition. The empty value stands for every partition.
type valueCopiers map[string][]txn.Position

// findValueCopiers covers the partitions of the keys in pins.
func (e *homeEngine) findValueCopiers(pins map[string]txn.Position) valueCopiers {
	copiers := valueCopiers{"": nil}
	for key := range pins {
		copiers[string(txn.Key(key).PartitionValue())] = nil
	}
	for t := range e.iteratePending {
		add := func(mode txn.Mode, key txn.Key, partitionValue []byte) {
			if mode == txn.Read || key.GetHome() != e.region {
				return
			}
			if positions, isPinned := copiers[string(partitionValue)]; isPinned {
				copiers[string(partitionValue)] = append(positions, t.position)
			}
		}
		for _, access := range t.record.Footprint.Keys {
			add(access.Mode, access.Key, access.Key.PartitionValue())
		}
		for _, access := range t.record.Footprint.Spans {
			var partitionValue []byte
			if _, isOnePartition := access.GetBucket(); isOnePartition {
				partitionValue = access.Start.PartitionValue()
			}
			add(access.Mode, access.Start, partitionValue)
		}
	}
	for _, positions := range copiers {
		slices.SortFunc(positions, txn.Position.Compare)
	}
	return copiers
}

// mayCopy reports whether a pending transaction may copy the values of key's version at position, which
// the one at next has superseded. Otherwise a checkpoint omits them, or a transaction in doubt that only
// reads the row would keep overwritten values on disk.
func (c valueCopiers) mayCopy(key txn.Key, position, next txn.Position) bool {
	return slices.ContainsFunc([][]txn.Position{c[string(key.PartitionValue())], c[""]}, func(positions []txn.Position) bool {
		// The transaction at position wrote the version, and the first one above it reads it.
		index, isWriter := slices.BinarySearchFunc(positions, position, txn.Position.Compare)
		for isWriter && index < len(positions) && positions[index] == position {
			index++
		}
		return index < len(positions) && !next.Less(positions[index])
	})
}
