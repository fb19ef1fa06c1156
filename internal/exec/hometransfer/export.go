package hometransfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const (
	defaultPageKeyCount = 4096
	// An export keeps versions in memory. It ends at maxExportAge, or when the row cache has exceeded its
	// capacity by that capacity plus exportSlackBytes.
	maxExportAge     = 15 * time.Minute
	exportSlackBytes = 512 << 20
)

// export is a home whose versions this node keeps for another region. It is not checkpointed, because a
// restart loses those versions.
type export struct {
	region txn.Home
	// request is the first one.
	request                pageRequest
	startedAt, requestedAt txn.Time
	// summary is nil until the node has executed through the seal.
	summary *summary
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
		e.appendPage(&w, request)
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
	// Versions above the seal may have replaced those at it, unless there are none yet.
	if found != nil || len(request.start) > 0 || request.seal.Less(e.Shards.GetFrontier(request.home)) {
		return found
	}
	found = &export{region: region, request: request, startedAt: now, requestedAt: now}
	e.exports = append(slices.DeleteFunc(e.exports, func(x *export) bool { return x.region == region && x.request.home == request.home }), found)
	e.tickExports(now)
	return found
}

func (e *Endpoint) appendPage(w *codec.Writer, request pageRequest) {
	span := getHomeSpan(request.home)
	if !span.Contains(request.start) {
		w.PutByte(replyRefused)
		return
	}
	span.Start = request.start
	span, err := e.Shards.FindFirstRelation(span)
	var result shard.ReadResult
	if !span.IsEmpty() {
		result, _ = e.Shards.TryRead(&shard.ReadRequest{Span: span, Position: request.seal.GetLastPosition(), Limit: cmp.Or(e.PageKeyCount, defaultPageKeyCount)})
	}
	if err != nil || result.Status != shard.ReadServed {
		w.PutByte(replyRefused)
		return
	}
	if result.Resume != nil {
		span.End = result.Resume
	}
	w.PutByte(replyPage)
	(&page{end: span.End, rows: result.Rows}).encode(w)
}

func (e *Endpoint) tickExports(now txn.Time) {
	if len(e.exports) == 0 {
		return
	}
	isMemoryExhausted := e.Shards.GetStatistics().CacheBytes > 2*cmp.Or(e.Shards.CacheBytes, shard.DefaultCacheBytes)+exportSlackBytes
	e.exports = slices.DeleteFunc(e.exports, func(x *export) bool {
		return isMemoryExhausted || now.HasElapsed(x.requestedAt, progressTimeout) || now.HasElapsed(x.startedAt, maxExportAge) ||
			e.Shards.IsImporting(x.request.home) || !e.trySummarize(x)
	})
	pinnedTimes := make([]txn.Time, e.homeCount)
	for _, x := range e.exports {
		pinnedTimes[x.request.home] = min(cmp.Or(pinnedTimes[x.request.home], txn.NoDeadline), x.request.seal.Time)
	}
	for home, pinnedTime := range pinnedTimes {
		e.Shards.PinVersions(txn.Home(home), pinnedTime)
	}
}

// trySummarize sets x.summary if it is time to, and returns false if that has become impossible.
func (e *Endpoint) trySummarize(x *export) bool {
	home, seal := x.request.home, x.request.seal
	if x.summary != nil || !e.Shards.HasFinishedThrough(home, seal) {
		return true
	}
	digest, isKnown := e.Shards.SumWritesThrough(home, seal)
	x.summary = &summary{digest: digest, links: newLinks(e.homeCount), deletions: e.Shards.ListDeletions(home, seal)}
	x.summary.links.merge(e.links[home])
	return isKnown
}
