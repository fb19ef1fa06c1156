package main

const (
	zoneCount     = 3
	maxOwnerCount = 2
	// foreignIndex identifies the holder in another region. The siblings of an owner are the holders 0 and 1.
	foreignIndex = 2
	holderCount  = 3
)

// phase is the progress of one holder toward the destruction of a key.
type phase uint8

const (
	// phaseEmpty: the holder's disk has no record of the key.
	phaseEmpty phase = iota
	// phaseActive: the holder stores the key. A sibling replicates with the owner, if their epochs are equal.
	phaseActive
	// phaseFenced: the sibling refuses to replicate with the owner.
	phaseFenced
	// phaseVerified: after both siblings had fenced the epoch, this one has held every committed value.
	phaseVerified
	// phaseReleased: both siblings have verified the epoch, and this one will not readmit the owner by itself.
	phaseReleased
	// phaseDestroyed: both siblings have released one epoch, and the holder has overwritten the key.
	phaseDestroyed
	// phaseReplaced: the sibling knows the owner's next key, which the model never destroys.
	phaseReplaced
)

// record is what a holder has for one key. Only isPeerReady is volatile.
type record struct {
	phase phase
	epoch uint8
	// isPeerReady is set by a reply to a request of this phase and epoch: the other sibling has reached them too.
	isPeerReady bool
}

func (r record) hasKey() bool { return r.phase >= phaseActive && r.phase <= phaseReleased }

func (r record) isFenced() bool { return r.phase >= phaseFenced && r.phase <= phaseDestroyed }

// deposit is an owner's attempt to store its key at holders that have lost it.
type deposit struct {
	// isTarget marks the holders whose connections were open at the start of the attempt, and still are.
	isTarget [holderCount]bool
	// hasConsented marks the siblings that have admitted the owner since that start, or had no record.
	hasConsented [2]bool
}

// custody is the state of one owner's key.
type custody struct {
	records [holderCount]record
	// epoch is on the owner's disk. grantedEpoch is the highest one in a reply, which the owner may not have received.
	epoch, grantedEpoch uint8
	// hasLocalKey means that the owner's disk yields its values: it has the key, or plain files from before an upgrade.
	hasLocalKey bool
	// isReplaced means that the owner has deleted its personal files, and uses a new key.
	isReplaced bool
	deposit    deposit
	// isRefusalPending means that the owner will replace its files, unless it first stores an epoch or makes a deposit.
	isRefusalPending bool
	// wasDestroyed is read only by the checks: a sibling has decided the destruction.
	wasDestroyed bool
}

// isDecryptable reports whether all disks together yield the values in the owner's files.
func (c *custody) isDecryptable() bool {
	return c.hasLocalKey || c.isReplaced || c.records[0].hasKey() || c.records[1].hasKey() || c.records[foreignIndex].hasKey()
}

// state follows one value that is committed at any time, and one that all zones held before its erasure.
type state struct {
	// custodies is indexed by the zone of the owner.
	custodies                    [maxOwnerCount]custody
	hasLiveValue, hasErasedValue [zoneCount]bool
	isCommitted                  bool
	// hasConfirmed marks the holders that have confirmed the destruction of owner 0's key to its first sibling.
	hasConfirmed [holderCount]bool
	// isPurgeReported means that purged_at is set without a report from owner 0.
	isPurgeReported bool
	// wipeCounts is indexed by the holder of owner 0.
	wipeCounts [holderCount]uint8
	// hasLostValue marks the zones from which a disk fault has taken the live value.
	hasLostValue [zoneCount]bool
	diskCopy     diskCopy
}

// diskCopy is an earlier state of the disk of owner 0's second sibling.
type diskCopy struct {
	record                    record
	hasLiveValue, wasRestored bool
}

func (s *state) countDiskFaults() int {
	count := int(s.wipeCounts[0] + s.wipeCounts[1] + s.wipeCounts[foreignIndex])
	if s.diskCopy.wasRestored {
		count++
	}
	return count
}

func getSiblingZone(owner, sibling int) int { return (owner + 1 + sibling) % zoneCount }

// getRecord returns the record that zone has for the key of owner, which is another zone.
func (s *state) getRecord(owner, zone int) record {
	return s.custodies[owner].records[(zone+zoneCount-1-owner)%zoneCount]
}
