package txn

import (
	"iter"
	"math/bits"

	"github.com/domicile-db/domicile/internal/base/codec"
)

// Home identifies the owner of a row. A region's Home is its index in the cluster's region list, and
// the home named WorldName follows the last region. A node refuses a checkpoint of another region list.
type Home uint8

// WorldName is the name of the home that a majority of the regions owns.
const WorldName = "world"

const (
	// MaxRegionCount bounds the region list. It leaves a Home below Global for WorldName.
	MaxRegionCount = 62
	// Global owns the catalog and the tables of schema global. Its log is the global log.
	Global Home = 63
)

// HomeSet is a bit set of homes.
type HomeSet uint64

// NewHomeSet returns the set of the given homes.
func NewHomeSet(homes ...Home) HomeSet {
	var set HomeSet
	for _, home := range homes {
		set = set.With(home)
	}
	return set
}

// With returns s plus home.
func (s HomeSet) With(home Home) HomeSet { return s | 1<<home }

// Without returns s minus home.
func (s HomeSet) Without(home Home) HomeSet { return s &^ (1 << home) }

// Contains reports whether home is in s.
func (s HomeSet) Contains(home Home) bool { return s&(1<<home) != 0 }

// Count returns the number of homes in s.
func (s HomeSet) Count() int { return bits.OnesCount64(uint64(s)) }

// All yields the homes of s in ascending order.
func (s HomeSet) All() iter.Seq[Home] {
	return func(yield func(Home) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(Home(bits.TrailingZeros64(rest))) {
				return
			}
		}
	}
}

// Stream names one log partition of a home: a sequence of batches that every region stores.
type Stream struct {
	Home      Home
	Partition uint8
}

// GlobalStream is the global log, which has one partition.
var GlobalStream = Stream{Home: Global}

// Encode appends s.
func (s Stream) Encode(w *codec.Writer) {
	w.PutByte(byte(s.Home))
	w.PutByte(s.Partition)
}

// DecodeStream consumes a Stream.
func DecodeStream(r *codec.Reader) Stream {
	return Stream{Home: Home(r.GetByte()), Partition: r.GetByte()}
}

// NodeID is a node's 1-based index in the cluster's node list. 0 means no node.
type NodeID uint16

// ViewNumber numbers the sets of live regions that cross-border records are tagged with.
type ViewNumber uint32

// InitialView is the view that contains every region.
const InitialView ViewNumber = 1
