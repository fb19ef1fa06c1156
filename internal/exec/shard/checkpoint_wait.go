package shard

// A node whose disk stalls keeps transactions pending below its frontier, which its replicas have executed. So while it
// waits for a checkpoint, it reports the reads that they block as behind, and the gateways ask a replica.

// PostponesLargeWrites reports whether no transaction starts to install slices before the next TakeSnapshot.
func (e *scheduler) PostponesLargeWrites() bool {
	return e.owner.measureNodeUnsaved().total.byteCount >= e.UnsavedBytes
}

// SetAwaitingCheckpoint sets whether the node postpones transactions or pauses its logs until its next checkpoint.
func (e *Engine) SetAwaitingCheckpoint(isAwaiting bool) {
	for _, home := range e.homes {
		home.isAwaitingCheckpoint.Store(isAwaiting)
	}
}
