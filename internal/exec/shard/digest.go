package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// digestWindow is the granularity at which replicas can compare digests.
	digestWindow = time.Second
	// maxFinalWindowCount is how many finished windows a digest keeps apart from its base.
	maxFinalWindowCount = 256
)

// DigestWindow is the sum of the hashes of the writes whose positions round down to Start.
type DigestWindow struct {
	Start txn.Seal `json:"start"`
	Sum   uint64   `json:"sum"`
}

// Digest summarizes every write to one home's rows on one node. Hashes are summed, so it does not
// depend on the order of execution, and the digests of a zone's nodes add up to the same value
// whatever the placement.
type Digest struct {
	// Base is the sum of all writes below Base.Start.
	Base DigestWindow `json:"base"`
	// Windows holds the later windows that have writes, in order.
	Windows []DigestWindow `json:"windows"`
	// FinalBelow is the start of the first window that may still get writes.
	FinalBelow txn.Seal `json:"final_below"`
}

// SumBelow returns the sum of all writes below limit, which is the start of a window. It returns
// false if that sum is not final or no longer known.
func (d *Digest) SumBelow(limit txn.Seal) (uint64, bool) {
	sum := d.Base.Sum
	for _, window := range d.Windows {
		if window.Start.Less(limit) {
			sum += window.Sum
		}
	}
	return sum, !limit.Less(d.Base.Start) && !d.FinalBelow.Less(limit)
}

// digestHistory is a Digest that is being updated. Its FinalBelow is set by CollectDigests.
type digestHistory struct{ Digest }

func getWindowStart(seal txn.Seal) txn.Seal {
	seal.Time -= seal.Time % txn.Time(digestWindow.Microseconds())
	return seal
}

// HashWrite returns what an assignment of value, or a bounded add of deltas, adds to a Digest.
func HashWrite(position txn.Position, key txn.Key, value row.Row, deltas []row.Delta) uint64 {
	var buffer [64]byte
	fields := buffer[:0]
	for _, field := range [...]uint64{uint64(position.Era), uint64(position.Time), position.TieBreak, xxhash.Sum64(key), xxhash.Sum64(value)} {
		fields = binary.LittleEndian.AppendUint64(fields, field)
	}
	for _, delta := range deltas {
		fields = binary.AppendVarint(binary.AppendVarint(fields, int64(delta.Field)), delta.Amount)
	}
	return xxhash.Sum64(fields)
}

func (d *digestHistory) addWrite(position txn.Position, key txn.Key, value row.Row, deltas []row.Delta) {
	d.openWindow(getWindowStart(position.GetSeal())).Sum += HashWrite(position, key, value, deltas)
}

func (d *digestHistory) openWindow(start txn.Seal) *DigestWindow {
	index := len(d.Windows) - 1
	if index < 0 || d.Windows[index].Start != start {
		var exists bool
		index, exists = slices.BinarySearchFunc(d.Windows, start, func(window DigestWindow, start txn.Seal) int {
			return window.Start.Compare(start)
		})
		if !exists {
			d.Windows = slices.Insert(d.Windows, index, DigestWindow{Start: start})
		}
	}
	return &d.Windows[index]
}

// CollectDigests returns the digest of each home. It does not wait for one that is in a turn, but returns an earlier
// digest of it and asks for a new one.
func (e *Engine) CollectDigests() []Digest {
	digests := make([]Digest, len(e.homes))
	for index, home := range e.homes {
		link := &e.links[index]
		if e.IsImporting(home.home) {
			link.digest = Digest{}
			continue
		}
		if home.mutex.TryLock() {
			link.digest = home.collectDigest()
			home.mutex.Unlock()
		} else {
			e.sendCommand(home.home, 0, func(*homeEngine) error {
				digest := home.collectDigest()
				home.report(false, func(*Engine) { link.digest = digest })
				return nil
			})
		}
		digests[index] = link.digest
	}
	return digests
}

// collectDigest folds old windows into the base, and returns a copy of the digest. It is empty during an import.
func (e *homeEngine) collectDigest() Digest {
	if e.frontier.Less(e.transfer.readableFrom) {
		return Digest{}
	}
	digest := &e.digest
	digest.FinalBelow = getWindowStart(e.findLowestInstalled().GetSeal())
	if e.handoff.era != 0 {
		digest.FinalBelow = txn.MinSeal(digest.FinalBelow, txn.Seal{Era: e.handoff.era})
	}
	for len(digest.Windows) > maxFinalWindowCount && digest.Windows[maxFinalWindowCount].Start.Less(digest.FinalBelow) {
		digest.Base = DigestWindow{Start: digest.Windows[1].Start, Sum: digest.Base.Sum + digest.Windows[0].Sum}
		digest.Windows = digest.Windows[1:]
	}
	return Digest{Base: digest.Base, Windows: slices.Clone(digest.Windows), FinalBelow: digest.FinalBelow}
}

// Encode appends window.
func (window DigestWindow) Encode(w *codec.Writer) {
	window.Start.Encode(w)
	w.PutFixed64(window.Sum)
}

// DecodeDigestWindow consumes a DigestWindow.
func DecodeDigestWindow(r *codec.Reader) DigestWindow {
	return DigestWindow{Start: txn.DecodeSeal(r), Sum: r.GetFixed64()}
}
