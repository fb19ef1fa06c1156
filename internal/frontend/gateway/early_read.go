package gateway

import (
	"cmp"
"os"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// earlyRead is a read that is under way together with the round of its read index.
type earlyRead struct {
	speculativeRead
	// finishedCount is 2 once both the read and the round have finished.
	finishedCount atomic.Int32
}

// overlapReadIndex asks the owner of request, the first of a snapshot of this region's home, to serve it at its
// frontier while the read index is fetched. The page goes to src.pages, which returns it only if the snapshot turns out
// to be at that frontier, and the erasure barrier at or below it.
func (src *source) overlapReadIndex(request *shard.ReadRequest) error {
	s, g := src.session, src.session.gateway
	if xNoEarly || src.snapshot.sealed != 0 || s.settings.ReadMode != ReadFresh || src.running.transaction == nil || !src.IsPrefetching() {
		return nil
	}
	bucket, hasBucket := request.Span.Start.GetBucket(), true
	if request.Span.End != nil {
		bucket, hasBucket = request.Span.GetBucket()
	}
	owner := g.Topology.GetBucketOwner(g.Self, bucket)
	if !hasBucket || owner == g.Self {
		return nil
	}
	read := &earlyRead{speculativeRead: speculativeRead{request: *request}}
	read.request.Mode, read.request.Position = shard.ReadAtFrontier, g.getFrontier(g.region).GetLastPosition()
	needsFlush := g.Reads.QueueRead(executor.ReadClock(), owner, &read.request, func(page shard.ReadResult) {
		read.page = page
		if read.finishedCount.Add(1) == 2 {
			s.onReadWakeup()
		}
	})
	if needsFlush {
		s.scheduleReadFlush()
	}
	err := src.loadSeals(txn.NewHomeSet(g.region))
	if err == nil && read.finishedCount.Add(1) < 2 {
		_, err = s.readResults.receive(s)
	}
	if err != nil || read.page.Status != shard.ReadServed {
		return cmp.Or(err, s.checkDeadline())
	}
	frontier := read.page.Provenance.Frontier
	read.request.Position, read.request.Barrier = frontier.GetLastPosition(), frontier
	src.pages.add(&s.callMemory, &read.speculativeRead)
	return nil
}
var xNoEarly = os.Getenv("XNOEARLY") != ""
