package main

// mutation removes one rule of the protocol.
type mutation string

const (
	withoutForeignHolder  mutation = "no-foreign-holder"
	withoutFence          mutation = "no-fence"
	withoutPeerFence      mutation = "no-peer-fence"
	withoutVerification   mutation = "no-verification"
	withoutPeerRelease    mutation = "no-peer-release"
	withoutEpochs         mutation = "no-epochs"
	withoutEpochRelay     mutation = "no-epoch-relay"
	withoutReadmission    mutation = "no-readmission"
	withoutConsent        mutation = "no-consent"
	withoutTombstone      mutation = "no-tombstone"
	withoutForeignConfirm mutation = "no-foreign-confirmation"
	withEarlyReplacement  mutation = "early-replacement"
	withLocalKeyFenced    mutation = "local-key-fenced"
	withoutBarrier        mutation = "no-barrier"
	withUnknownKeyServed  mutation = "unknown-key-served"
	withStaleRefusal      mutation = "stale-refusal"
	withOldRecord         mutation = "old-record"
	withNextKeyIgnored    mutation = "next-key-ignored"
)

// violationByMutation holds the violation that each rule prevents.
var violationByMutation = map[mutation]string{
	withoutForeignHolder:  lostKey,
	withoutFence:          lostCopy,
	withoutPeerFence:      lostCopy,
	withoutVerification:   lostCopy,
	withoutPeerRelease:    lostCopy,
	withoutEpochs:         lostCopy,
	withoutEpochRelay:     blockedPurge,
	withoutReadmission:    blockedRegion,
	withoutConsent:        falsePurge,
	withoutTombstone:      falsePurge,
	withoutForeignConfirm: falsePurge,
	withEarlyReplacement:  lostCopy,
	withLocalKeyFenced:    falsePurge,
	withoutBarrier:        lostCopy,
	withUnknownKeyServed:  lostCopy,
	withStaleRefusal:      lostCopy,
	withOldRecord:         lostCopy,
	withNextKeyIgnored:    falsePurge,
}
