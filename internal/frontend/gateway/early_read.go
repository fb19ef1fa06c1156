package gateway

import (
	"cmp"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const (
	// indexLeadScale stands for a share of 1, and indexLeadWeight is the number of samples in the average.
	indexLeadScale, indexLeadWeight = 1 << 16, 256
	maxIndexLeadShare               = indexLeadScale / 3
)

// indexLead is a moving average of the share of read indexes that were above the frontier at their request. A read that
// goes out with such a round is likely to be repeated. Under steady writes that is about half of them.
type indexLead struct{ share atomic.Int64 }

func (l *indexLead) addSample(frontier, index txn.Seal) {
	var sample int64
	if frontier.Less(index) {
		sample = indexLeadScale
	}
	if change := (sample - l.share.Load()) / indexLeadWeight; change != 0 {
		l.share.Add(change)
	}
}

func (l *indexLead) isRare() bool { return l.share.Load() < maxIndexLeadShare }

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
	if src.snapshot.sealed != 0 || s.settings.ReadMode != ReadFresh || src.running.transaction == nil || !src.IsPrefetching() {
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
	startFrontier := g.getFrontier(g.region)
	if !g.indexLead.isRare() {
		return src.sampleReadIndex(startFrontier)
	}
	read := &earlyRead{speculativeRead: speculativeRead{owner: owner, request: *request}}
	read.request.Mode, read.request.Position = shard.ReadAtFrontier, startFrontier.GetLastPosition()
	needsFlush := g.Reads.QueueRead(g.ReadClock(), owner, &read.request, func(page shard.ReadResult) {
		read.page = page
		if read.finishedCount.Add(1) == 2 {
			s.reader.onReadWakeup()
		}
	})
	if needsFlush {
		s.reader.scheduleReadFlush()
	}
	err := src.sampleReadIndex(startFrontier)
	if err == nil && read.finishedCount.Add(1) < 2 {
		_, err = s.reader.readResults.receive()
	}
	if err != nil || read.page.Status != shard.ReadServed {
		return cmp.Or(err, s.checkDeadline())
	}
	frontier := read.page.Provenance.Frontier
	read.request.Position, read.request.Barrier = frontier.GetLastPosition(), frontier
	src.pages.add(&s.callMemory, &read.speculativeRead)
	return nil
}

// sampleReadIndex loads the read index of this region's home, and adds it to the gateway's indexLead.
func (src *source) sampleReadIndex(frontier txn.Seal) error {
	g := src.session.gateway
	err := src.loadSeals(txn.NewHomeSet(g.region))
	if err == nil {
		g.indexLead.addSample(frontier, src.snapshot.seals[g.region])
	}
	return err
}
