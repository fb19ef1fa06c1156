package main

import "slices"

// The holders are the siblings, and then the foreign one.
const siblingCount, holderCount = 2, 3

type keyState uint8

const (
	keyUnknown keyState = iota
	keyStored
	keyDestroyed
)

// record is what a holder stores.
type record struct {
	state keyState
	epoch uint8
}

// verification is a sibling's attempt to destroy the key. Its epoch is 0 if there is none.
type verification struct {
	epoch uint8
	// coversValue is set if the barrier is above the value, and peerCoversValue if that of the other sibling is.
	coversValue, isPeerVerified, peerCoversValue bool
}

type sibling struct {
	isFenced bool
	// answerEpoch is that of the owner's answer to the fence, which may arrive at any later time, or 0.
	answerEpoch  uint8
	verification verification
	// doubtedEpoch is the last that it has verified since it admitted the owner, or 0. It is on disk.
	doubtedEpoch uint8
	// hasLostValue is set if a disk fault has taken the value.
	hasValue, hasLostValue bool
}

// process is the volatile state of the owner.
type process struct {
	hasKey bool
	// A process without the key remembers which holders lacked it, and the highest epoch of their tombstones.
	wasKeyMissing  [holderCount]bool
	tombstoneEpoch uint8
}

type state struct {
	epoch                             uint8
	hasLocalKey, hasValue, isReplaced bool
	process                           process
	// wasKeyMissing is set if the owner replaced its key after every holder had lacked it.
	wasKeyMissing bool

	records  [holderCount]record
	siblings [siblingCount]sibling
	// destroyedEpoch is that of a request to destroy the key, which may arrive at any later time, or 0.
	destroyedEpoch uint8
	isCommitted    bool
	diskFaultCount uint8
}

func (s *state) isDecryptable() bool {
	return s.hasLocalKey || slices.ContainsFunc(s.records[:], func(r record) bool { return r.state == keyStored })
}
