package hometransfer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const (
	defaultPageKeyCount = 4096
	// An export that still needs versions in memory ends when the row cache has exceeded its capacity by that
	// capacity plus exportSlackBytes.
	exportSlackBytes = 512 << 20
)

// export is a home whose rows at one seal this node keeps for another region, for as long as that asks for
// them. It is not checkpointed, because a restart loses those rows.
type export struct {
	region txn.Home
	// request is the first one.
	request     pageRequest
	requestedAt txn.Time
	// summary and snapshot are nil until the node has executed through the seal.
	summary  *summary
	snapshot *shard.HomeSnapshot
}

// needsVersions reports whether the shards must keep the versions at the seal of x in memory.
func (x *export) needsVersions() bool { return x.snapshot == nil || !x.snapshot.IsComplete() }

func (x *export) isCheckpointAwaited() bool {
	return x.snapshot != nil && x.snapshot.IsCheckpointAwaited()
}

func (e *Endpoint) servePage(now txn.Time, from txn.NodeID, request pageRequest) {
	var w codec.Writer
	request.encode(&w)
	x := e.findExport(now, e.Topology.GetLocation(from).Region, request)
	switch {
	case x == nil:
		w.PutByte(replyRefused)
	case x.summary == nil:
		return
	case len(request.start) < txn.KeyPrefixLength:
		w.PutByte(replySummary)
		x.summary.encode(&w)
	default:
		e.appendPage(&w, x, request.start)
	}
	e.Send(message.Message{To: from, Kind: message.HomePageReply, Public: w})
}

// findExport returns the export of request, which it starts if it can, or nil. A region has one round at a time.
func (e *Endpoint) findExport(now txn.Time, region txn.Home, request pageRequest) *export {
	var found *export
	for _, x := range e.exports {
		if x.region == region && x.request.round == request.round {
			if x.requestedAt = now; x.request.home == request.home {
				found = x
			}
		}
	}
	// The seal has the era of a survey, which may have ended since. While its time lies ahead, that end is recent
	// enough for a snapshot. The export fails, as a snapshot read does, if a version is gone nevertheless.
	frontier := e.Shards.GetFrontier(request.home)
	if found != nil || len(request.start) > 0 || request.seal.Less(frontier) && request.seal.Time < frontier.Time {
		return found
	}
	found = &export{region: region, request: request, requestedAt: now}
	e.closeExports(func(x *export) bool { return x.region == region && x.request.home == request.home })
	e.exports = append(e.exports, found)
	e.tickExports(now)
	return found
}

func (e *Endpoint) appendPage(w *codec.Writer, x *export, start txn.Key) {
	result, err := e.readPage(x, start)
	if err != nil {
		w.PutByte(replyRefused)
		return
	}
	w.PutByte(replyPage)
	result.encode(w)
}

func (e *Endpoint) readPage(x *export, start txn.Key) (page, error) {
	span, keyCount := getHomeSpan(x.request.home), cmp.Or(e.PageKeyCount, defaultPageKeyCount)
	if !span.Contains(start) {
		return page{}, fmt.Errorf("the start key is outside home %d", x.request.home)
	}
	span.Start = start
	if !x.needsVersions() {
		rows, end, err := x.snapshot.ReadPage(span, keyCount)
		return page{end: end, rows: rows}, err
	}
	span, err := e.Shards.FindFirstRelation(span)
	if err != nil || span.IsEmpty() {
		return page{end: span.End}, err
	}
	result, _ := e.Shards.TryRead(&shard.ReadRequest{Span: span, Position: x.request.seal.GetLastPosition(), Limit: keyCount})
	if result.Status != shard.ReadServed {
		return page{}, fmt.Errorf("the read at seal %v has status %d", x.request.seal, result.Status)
	}
	if result.Resume != nil {
		span.End = result.Resume
	}
	return page{end: span.End, rows: result.Rows}, nil
}

// closeExports ends the exports for which shouldClose returns true.
func (e *Endpoint) closeExports(shouldClose func(*export) bool) {
	e.exports = slices.DeleteFunc(e.exports, func(x *export) bool {
		isClosed := shouldClose(x)
		if isClosed && x.snapshot != nil {
			x.snapshot.Close()
		}
		return isClosed
	})
}

func (e *Endpoint) tickExports(now txn.Time) {
	if len(e.exports) == 0 {
		return
	}
	isMemoryExhausted := e.Shards.GetStatistics().CacheBytes > 2*e.Shards.CacheBytes+exportSlackBytes
	e.closeExports(func(x *export) bool {
		return now.HasElapsed(x.requestedAt, progressTimeout) ||
			x.needsVersions() && (isMemoryExhausted || e.Shards.IsImporting(x.request.home) || !e.tryAdvance(x))
	})
	pinnedTimes := make([]txn.Time, e.homeCount)
	for _, x := range e.exports {
		if x.needsVersions() {
			pinnedTimes[x.request.home] = min(cmp.Or(pinnedTimes[x.request.home], txn.NoDeadline), x.request.seal.Time)
		}
	}
	for home, pinnedTime := range pinnedTimes {
		e.Shards.PinVersions(txn.Home(home), pinnedTime)
	}
}

// tryAdvance works toward the summary and the snapshot of x, and returns false if they have become impossible.
func (e *Endpoint) tryAdvance(x *export) bool {
	if x.snapshot != nil {
		return x.snapshot.Advance() == nil
	}
	home, seal := x.request.home, x.request.seal
	if !e.Shards.HasFinishedThrough(home, seal) {
		return true
	}
	digest, isKnown := e.Shards.SumWritesThrough(home, seal)
	x.summary = &summary{digest: digest, links: newLinks(e.homeCount), deletions: e.Shards.ListDeletions(home, seal)}
	x.summary.links.merge(e.links[home])
	x.snapshot = e.Shards.StartHomeSnapshot(home, seal)
	return isKnown
}
