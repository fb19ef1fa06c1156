package sim

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// The final rows show only the last write of each key. The digests cover every write that a zone has installed, with its
// position, so serial execution computes them too.

// hashedWrite is one term of the digest of home.
type hashedWrite struct {
	home txn.Home
	seal txn.Seal
	hash uint64
}

// addWriteHash takes a write of serial execution. A digest has the deltas of a bounded add instead of its row.
func (s *serialState) addWriteHash(write workspace.Write, deltas []row.Delta) {
	if deltas != nil {
		write.Row = nil
	}
	s.hashedWrites = append(s.hashedWrites, hashedWrite{write.Key.GetHome(), s.position.GetSeal(), shard.HashWrite(s.position, write.Key, write.Row, deltas)})
}

// collectDeltas returns the bounded adds of record, which commits, by key.
func (s *serialState) collectDeltas(record *txn.Record) map[string][]row.Delta {
	if record.Homes.Contains(txn.Global) {
		return nil
	}
	var replay workspace.Replay
	replay.Reset(record, s.loadInputs(record), s)
	// The caller has checked both calls.
	if record.IsResolved {
		_ = replay.LoadWriteSet()
	} else {
		_, _, _ = s.bindProgram(record.Program)(&replay)
	}
	deltas := map[string][]row.Delta{}
	for i, effect := range replay.GetEffects() {
		deltas[string(record.Footprint.Keys[i].Key)] = effect.Deltas
	}
	return deltas
}

// checkDigestSums compares sums, which is indexed by home, with the writes below limit.
func (s *serialState) checkDigestSums(sums []uint64, limit txn.Seal) error {
	for home, sum := range sums {
		var expected uint64
		for _, write := range s.hashedWrites {
			if write.home == txn.Home(home) && write.seal.Less(limit) {
				expected += write.hash
			}
		}
		if sum != expected {
			return fmt.Errorf("the zones have installed writes with digest %x in home %d, and serial execution gives %x", sum, home, expected)
		}
	}
	return nil
}

// deletionSkipper plants SkipAbsentDeletions.
type deletionSkipper struct{ kv.Store }

func (d deletionSkipper) Put(key txn.Key, value row.Row) error {
	if current, err := d.Get(key, 0); err == nil && current == nil && value == nil {
		return nil
	}
	return d.Store.Put(key, value)
}
