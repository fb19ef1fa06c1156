package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

const (
	// minMissCount is the round trips, one after another, from which an execution reads ahead.
	minMissCount = 4
	// windowFactor bounds the reads ahead as a multiple of the reads so far, and so the waste if a LIMIT ends the
	// execution. minWindow applies at its start.
	windowFactor, minWindow = 8, 32
	maxWindow               = maxCachedPageBytes / 2 / pageOverheadBytes
	// maxEarlyKeyCount bounds the transactions whose written keys are read during their dry runs. Larger ones probe spans after it.
	maxEarlyKeyCount = 16
	// One round trip reads ahead at most maxRoundReadCount pages, and about maxRoundBytes.
	maxRoundReadCount, maxRoundBytes = 1024, 4 << 20
)

// runningCalls is the call that a source is reading for, and those that follow it in the client's request.
type runningCalls struct {
	transaction *sql.Transaction
	catalog     *catalog.Catalog
	calls       []Call
	// bound is nil or parallel to calls, and may have nil elements.
	bound []*sql.Call
}

// readAheadState is what a source needs to read many rows of other nodes in few round trips.
type readAheadState struct {
	// running is zero if the source does not read ahead.
	running runningCalls
	pages   pageCache
	// recorder is set in a dry run on guessed rows.
	recorder *workspace.Recorder
	// remoteReadCount counts the first pages needed from other nodes. If pages lacks one, and the count has reached
	// nextPreviewAt, a preview runs.
	remoteReadCount, nextPreviewAt, previewCount int
}

func isFirstPage(request *shard.ReadRequest) bool { return request.Limit == firstPageRowCount }

// finishCalls ends the execution of src.running.
func (src *source) finishCalls() {
	src.pages.release(&src.session.callMemory)
	src.readAheadState = readAheadState{}
}

// readRemotePage is awaitPage for a first page of another node.
func (src *source) readRemotePage(owner txn.NodeID, request *shard.ReadRequest) (shard.ReadResult, error) {
	src.remoteReadCount++
	cached := src.pages.find(owner, request)
	if cached == nil {
		if err := src.readAhead(owner, request); err != nil {
			return shard.ReadResult{}, err
		}
		cached = src.pages.find(owner, request)
	}
	if cached != nil {
		src.newest = txn.MaxPosition(src.newest, cached.Position)
		return *cached, nil
	}
	page, err := src.awaitPage(owner, request)
	if err == nil {
		// The keys that a preview finds may depend on this page.
		reads := append(src.guesses.allocateReads(1), readclient.SpeculativeRead{Owner: owner, Request: *request, Page: page})
		src.pages.add(&src.session.callMemory, &reads[0])
	}
	return page, err
}

func (r *readAheadState) isPreviewDue() bool {
	if r.previewCount > 0 {
		return r.remoteReadCount >= r.nextPreviewAt
	}
	// The reconnaissance of several statements asks at once for all keys that follow from its arguments.
	bound := r.running.bound
	if len(bound) == 1 && bound[0].Prepared.UsesPersonal && bound[0].Prepared.WritesHomed && r.remoteReadCount > 1 {
		return true // all keys of a personal index follow from its secret, which is the first read
	}
	return r.remoteReadCount >= minMissCount || len(bound) > 1 || len(bound) == 1 && bound[0].Prepared.CallsRoutine()
}

// findReadsByPreview adds to p the reads that a preview finds behind its trigger.
func (src *source) findReadsByPreview(p *preview) {
	// The preview first repeats the steps so far, such as the insertions that precede the checks of foreign keys.
	window, stepCount := max(minWindow, windowFactor*src.remoteReadCount), src.session.pollCount*eval.InterruptInterval
	p.runPreview(min(window+stepCount, maxWindow), window*roundTripCost+windowFactor*stepCount)
	// Previews take no longer than the reads between them would one by one, and their number is logarithmic.
	src.nextPreviewAt = src.remoteReadCount + max(1<<src.previewCount, (p.cost+len(p.missing))/roundTripCost)
	src.previewCount++
	if len(p.missing) == 0 {
		src.nextPreviewAt += minMissCount
	}
}

// planReads returns request and the reads that are likely to follow it, or nil if there are none. A write set needs a read of
// each written key, which would otherwise take a round trip after the dry run.
func (src *source) planReads(owner txn.NodeID, request *shard.ReadRequest) []readclient.SpeculativeRead {
	hasFewWrites := src.recorder != nil && src.guesses.isObserving() && src.recorder.HasWrites() && src.recorder.GetAccesses().CountKeys() <= maxEarlyKeyCount
	if !hasFewWrites && !src.isPreviewDue() {
		return nil
	}
	p := acquirePreview(src, getPageKey(owner, request))
	defer p.release()
	if src.isPreviewDue() {
		src.findReadsByPreview(p)
	}
	if hasFewWrites {
		src.recorder.VisitWrites(func(write workspace.Write) { p.addWrittenKey(write.Key) })
	}
	if len(p.missing) == 0 {
		return nil
	}
	reads := append(src.guesses.allocateReads(1+len(p.missing)), readclient.SpeculativeRead{Owner: owner, Request: *request})
	for i := range p.missing {
		reads = append(reads, readclient.SpeculativeRead{Owner: p.missing[i].owner, Request: p.missing[i].request, MaxRowBytes: p.missing[i].maxRowBytes})
	}
	return reads
}

// readAhead fetches the result of planReads into src.pages.
func (src *source) readAhead(owner txn.NodeID, request *shard.ReadRequest) error {
	s, reads := src.session, src.planReads(owner, request)
	if reads == nil {
		return nil
	}
	if src.pages.byteCount > maxCachedPageBytes/2 {
		src.pages.release(&s.callMemory)
	}
	for len(reads) > 0 {
		count := min(len(reads), maxRoundReadCount, max(minWindow, maxRoundBytes*src.pages.reads.CountKeys()/max(src.pages.byteCount, 1)))
		if err := s.reader.sendAllocatedReads(src.guesses, reads[:count]); err != nil {
			return err
		}
		for i := range reads[:count] {
			if src.snapshot == nil && slices.ContainsFunc(reads[i].Page.Rows, hasPersonalValues) {
				s.writer.beginCopy()
			}
			if !src.pages.add(&s.callMemory, &reads[i]) {
				return nil
			}
		}
		reads = reads[count:]
	}
	return nil
}

func hasPersonalValues(found shard.KeyVersion) bool { return len(found.Personal) > 0 }
