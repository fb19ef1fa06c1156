package versionlog

import (
	"slices"
	"time"
	"unsafe"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// Entry is the header of one version in a segment. The key, the row and the personal values follow it.
// Those and the position change only when a superseded version's personal values are zeroed.
type Entry struct {
	time     txn.Time
	tieBreak uint64
	era      txn.Era
	// previous is the distance back to the version that this one supersedes, and skip that to the key's
	// newest version in an earlier skip interval. 0 means none. The target may have been dropped.
	previous, skip address
	// link is the index in Log.dirty of a newest version, and the expiry in seconds of a superseded one.
	link                                 uint32
	keyLength, rowLength, personalLength uint32
	// isInserted is set on a dirty version if the checkpoint before its own has no row at its key. It never changes afterwards.
	isInserted bool
	flags      uint8
}

// Bits of Entry.flags.
const (
	flagSuperseded = 1 << iota
	// flagMoved marks an entry that has a copy later in the log.
	flagMoved
	flagErased
	flagPending
)

const (
	headerSize = int(unsafe.Offsetof(Entry{}.flags)) + 1
	// skipShift gives skip intervals of 65 ms, so a search through a minute of a hot row's versions
	// takes about a thousand steps plus the versions of one interval.
	skipShift = 16
	second    = txn.Time(time.Second / time.Microsecond)
)

// measureEntry returns the size of an entry with payloadLength bytes after its header.
func measureEntry(payloadLength int) int {
	return (headerSize + payloadLength + unitSize - 1) &^ (unitSize - 1)
}

func (e *Entry) getSize() int {
	return measureEntry(int(e.keyLength) + int(e.rowLength) + int(e.personalLength))
}

func (e *Entry) getPayload(offset, length uint32) []byte {
	if length == 0 {
		return nil
	}
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(e), headerSize+int(offset))), length)
}

// GetKey returns the key. Like a row, it may keep the whole segment in memory.
func (e *Entry) GetKey() txn.Key { return e.detachPayload(e.getPayload(0, e.keyLength)) }

// maxAttachedPersonalBytes bounds the personal values that a holder of their row or key keeps in memory. No limit on reads counts them.
const maxAttachedPersonalBytes = 1 << 10

// detachPayload returns payload, a part of e, or a copy of it if e has large personal values.
func (e *Entry) detachPayload(payload []byte) []byte {
	if e.personalLength > maxAttachedPersonalBytes {
		return slices.Clone(payload)
	}
	return payload
}

// GetDataLength returns the length of the row and its personal values.
func (e *Entry) GetDataLength() int { return int(e.rowLength) + int(e.personalLength) }

// GetPosition returns the position of the version.
func (e *Entry) GetPosition() txn.Position {
	return txn.Position{Era: e.era, Time: e.time, TieBreak: e.tieBreak}
}

// getWrittenVersion returns the version as it was appended. It reads no mutable field.
func (e *Entry) getWrittenVersion() storage.Version {
	return storage.Version{
		Position: e.GetPosition(), Row: e.getPayload(e.keyLength, e.rowLength),
		Personal: e.getPayload(e.keyLength+e.rowLength, e.personalLength),
	}
}

func (e *Entry) getUnerasedVersion() storage.Version {
	version := e.getWrittenVersion()
	if e.flags&flagErased != 0 {
		version.Personal = nil
	}
	return version
}

// GetVersion returns the version, with a copy of its personal values unless they have been erased.
func (e *Entry) GetVersion() storage.Version {
	version := e.getUnerasedVersion()
	version.Row, version.Personal = e.detachPayload(version.Row), slices.Clone(version.Personal)
	return version
}

// GetSharedVersion is GetVersion without the personal values.
func (e *Entry) GetSharedVersion() storage.Version {
	version := e.getWrittenVersion()
	version.Row, version.Personal = e.detachPayload(version.Row), nil
	return version
}

// IsPending reports whether SetPending has marked the key of e, which is its newest version.
func (e *Entry) IsPending() bool { return e.flags&flagPending != 0 }

// SetPending marks or unmarks the key of e, which is its newest version. A marked key is not evicted.
func (e *Entry) SetPending(isPending bool) {
	if e.flags &^= flagPending; isPending {
		e.flags |= flagPending
	}
}

// ViewPersonal returns the personal values of GetVersion without copying them. The next Clean may zero them.
func (e *Entry) ViewPersonal() []byte { return e.getUnerasedVersion().Personal }
