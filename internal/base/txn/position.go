// Package txn defines what the logs carry: positions, keys, footprints, records and batches, with
// their encodings. Nothing in this package holds a personal value.
package txn

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
)

// Time is a clock reading in microseconds since the Unix epoch.
type Time int64

// ConvertTime returns t as a Time.
func ConvertTime(t time.Time) Time { return Time(t.UnixMicro()) }

// Add returns t + duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns t - other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t-other) * time.Microsecond }

// Era numbers the states of the catalog and the global tables. Era 0 is the empty database.
type Era uint32

// Seal is a log partition's promise that no later batch holds a record at or below it.
type Seal struct {
	Era  Era
	Time Time
}

// Compare orders seals by era, then time.
func (s Seal) Compare(other Seal) int {
	if s.Era != other.Era {
		return cmp.Compare(s.Era, other.Era)
	}
	return cmp.Compare(s.Time, other.Time)
}

// Less reports whether s is below other.
func (s Seal) Less(other Seal) bool { return s.Compare(other) < 0 }

// Covers reports whether position is at or below s.
func (s Seal) Covers(position Position) bool { return !s.Less(position.GetSeal()) }

// GetLastPosition returns the highest position that s covers.
func (s Seal) GetLastPosition() Position {
	return Position{Era: s.Era, Time: s.Time, TieBreak: math.MaxUint64}
}

// Encode appends s.
func (s Seal) Encode(w *codec.Writer) {
	w.PutUint(uint64(s.Era))
	w.PutInt(int64(s.Time))
}

// DecodeSeal consumes a Seal.
func DecodeSeal(r *codec.Reader) Seal { return Seal{Era: Era(r.GetUint()), Time: Time(r.GetInt())} }

// MaxSeal returns the higher of a and b.
func MaxSeal(a, b Seal) Seal {
	if a.Less(b) {
		return b
	}
	return a
}

// MinSeal returns the lower of a and b.
func MinSeal(a, b Seal) Seal {
	if b.Less(a) {
		return b
	}
	return a
}

// Position is a point in the one global order. The zero Position precedes every transaction.
type Position struct {
	Era      Era
	Time     Time
	TieBreak uint64
}

// NewLocalPosition returns the position of the single-home record at index in a batch of stream.
func NewLocalPosition(seal Seal, stream Stream, index uint32) Position {
	tieBreak := uint64(stream.Home)<<48 | uint64(stream.Partition)<<32 | uint64(index)
	return Position{Era: seal.Era, Time: seal.Time, TieBreak: tieBreak + 1}
}

// NewCrossBorderPosition returns the position that the gateway reserves for record id at seal.
func NewCrossBorderPosition(seal Seal, id ID) Position {
	tieBreak := 1<<62 | uint64(id.Origin)<<32 | id.Serial&math.MaxUint32
	return Position{Era: seal.Era, Time: seal.Time, TieBreak: tieBreak}
}

// IsLocalTo reports whether p has the form of a NewLocalPosition in a stream of home.
func (p Position) IsLocalTo(home Home) bool { return p.TieBreak>>48 == uint64(home) }

// FindCrossBorderOrigin returns the gateway of p, if that is a NewCrossBorderPosition.
func (p Position) FindCrossBorderOrigin() (origin NodeID, isCrossBorder bool) {
	return NodeID(p.TieBreak &^ (1 << 62) >> 32), p.TieBreak>>62 == 1
}

// GetSeal returns the lowest seal that covers p.
func (p Position) GetSeal() Seal { return Seal{Era: p.Era, Time: p.Time} }

// GetPredecessor returns the position just below p, which is a transaction's position.
func (p Position) GetPredecessor() Position {
	p.TieBreak--
	return p
}

// Compare orders positions by era, time and tie-break.
func (p Position) Compare(other Position) int {
	if order := p.GetSeal().Compare(other.GetSeal()); order != 0 {
		return order
	}
	return cmp.Compare(p.TieBreak, other.TieBreak)
}

// Less reports whether p precedes other.
func (p Position) Less(other Position) bool { return p.Compare(other) < 0 }

// MaxPosition returns the later of a and b.
func MaxPosition(a, b Position) Position {
	if a.Less(b) {
		return b
	}
	return a
}

// MinPosition returns the earlier of a and b.
func MinPosition(a, b Position) Position {
	if b.Less(a) {
		return b
	}
	return a
}

// Encode appends p.
func (p Position) Encode(w *codec.Writer) {
	p.GetSeal().Encode(w)
	w.PutUint(p.TieBreak)
}

// DecodePosition consumes a Position.
func DecodePosition(r *codec.Reader) Position {
	seal := DecodeSeal(r)
	return Position{Era: seal.Era, Time: seal.Time, TieBreak: r.GetUint()}
}

// tokenVersion is the first byte of a session token.
const tokenVersion = 1

// String returns p as a session token. Tokens sort bytewise in position order.
func (p Position) String() string {
	return fmt.Sprintf("%02x%08x%016x%016x", tokenVersion, uint32(p.Era), uint64(p.Time), p.TieBreak)
}

// ParseToken is the inverse of Position.String.
func ParseToken(token string) (Position, bool) {
	data, err := hex.DecodeString(token)
	if err != nil || len(data) != 21 || data[0] != tokenVersion {
		return Position{}, false
	}
	era := Era(data[1])<<24 | Era(data[2])<<16 | Era(data[3])<<8 | Era(data[4])
	r := codec.NewReader(data[5:])
	position := Position{Era: era, Time: Time(r.GetFixed64()), TieBreak: r.GetFixed64()}
	return position, position.Time >= 0
}
