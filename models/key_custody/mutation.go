package main

// mutation removes one rule of the protocol.
type mutation string

const (
	withoutForeignHolder   mutation = "no-foreign-holder"
	withoutFence           mutation = "no-fence"
	withoutFenceAtStart    mutation = "no-fence-at-start"
	withReusedFence        mutation = "reused-fence"
	withoutEpochs          mutation = "no-epochs"
	withoutEqualEpochs     mutation = "unequal-epochs"
	withoutOwnVerification mutation = "no-own-verification"
	withoutPeerCheck       mutation = "no-peer-verification"
	withStaleTombstone     mutation = "stale-tombstone"
	withStaleDestruction   mutation = "stale-destruction"
	withoutConfirmation    mutation = "no-confirmation"
)

// violationByMutation holds the violation that each rule prevents.
var violationByMutation = map[mutation]string{
	withoutForeignHolder:   lostKey,
	withoutFence:           lostCopy,
	withoutFenceAtStart:    lostCopy,
	withReusedFence:        lostCopy,
	withoutEpochs:          lostCopy,
	withoutEqualEpochs:     lostCopy,
	withoutOwnVerification: lostCopy,
	withoutPeerCheck:       lostCopy,
	withStaleTombstone:     lostCopy,
	withStaleDestruction:   lostCopy,
	withoutConfirmation:    lostCopy,
}
