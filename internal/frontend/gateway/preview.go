package gateway

import (
	"errors"
	"sync"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/smallmap"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The cost of a preview is counted in accesses of one row. A round trip, or the steps between two polls of
// sql.Environment.Interrupt, take about as long as roundTripCost of them.
const roundTripCost = 64

var errPreviewEnded = errors.New("the preview has ended")

// preview runs a copy of the running calls to learn what they will read from other nodes. It takes each row that
// has not been fetched to be absent, and goes on. All that it computes is discarded, so a wrong preview costs only time
// (journal/remote-reads.md). It implements kv.Store and kv.Preview.
type preview struct {
	workspace.Resolver
	original *source
	source   source
	snapshot snapshot
	memory   memory.Account
	// trigger is the read that the original execution waits for.
	trigger pageKey
	// missing is the reads after trigger that original has no page for, and missingKeys their keys.
	missing           []missingRead
	missingKeys       smallmap.Map[pageKey, struct{}]
	hasReachedTrigger bool
	maxMissingCount   int
	cost, maxCost     int
	// drawCounts holds the calls of nextval by CounterID.
	drawCounts map[int64]int64
}

type missingRead struct {
	owner       txn.NodeID
	request     shard.ReadRequest
	maxRowBytes int
}

var previews = sync.Pool{New: func() any { return &preview{} }}

// acquirePreview returns a preview of original without missing reads.
func acquirePreview(original *source, trigger pageKey) *preview {
	p := previews.Get().(*preview)
	p.original, p.trigger = original, trigger
	return p
}

func (p *preview) release() {
	if cap(p.missing) <= maxRetainedReadCount {
		clear(p.missing)
		*p = preview{missing: p.missing[:0]}
		previews.Put(p)
	}
}

// runPreview finds at most maxCount reads that are likely to follow p.trigger.
func (p *preview) runPreview(maxCount, maxCost int) {
	src := p.original
	p.maxMissingCount, p.maxCost = maxCount, maxCost
	p.source = source{session: src.session, era: src.era, preview: p}
	if src.snapshot != nil {
		p.snapshot = *src.snapshot
		p.source.snapshot = &p.snapshot
	}
	p.Resolver, p.memory.Pool = *workspace.NewResolver(&p.source), src.session.callMemory.Pool
	p.Memory = &p.memory
	defer p.memory.ShrinkTo(0)
	p.runCalls(&src.running)
	if src.snapshot != nil {
		src.snapshot.barrier, src.snapshot.hasBarrier = p.snapshot.barrier, p.snapshot.hasBarrier
	}
}

func (p *preview) runCalls(running *runningCalls) {
	fork := running.transaction.Fork(func() error { return p.addCost(roundTripCost) }, p.predictFunction)
	for i := 0; i < len(running.calls) && p.addCost(1) == nil && (i == 0 || p.hasReachedTrigger); i++ {
		call := running.bindCopy(fork, i)
		if call == nil || call.Prepared.Statement.Kind != parser.Query || call.Prepared.Statement.IsInternal {
			return
		}
		mode := sql.ReadOnly
		if mayWrite(call.Prepared) {
			mode = sql.ReconnaissanceAllBranches
		}
		p.source.recordOrigins = p.original.recordOrigins || i > 0 && mayWrite(call.Prepared)
		// An error may be due to a missing row, so the later calls still run.
		_, _ = fork.Run(running.catalog, p, call, mode)
	}
}

// bindCopy returns the call with index as one of fork, or nil if it is not prepared or has invalid arguments.
func (r *runningCalls) bindCopy(fork *sql.Transaction, index int) *sql.Call {
	if r.bound != nil && r.bound[index] != nil {
		return fork.CopyCall(r.bound[index])
	}
	prepared := r.calls[index].Statement.Prepared
	if prepared == nil {
		return nil
	}
	call, _ := fork.Bind(prepared, r.calls[index].getArguments())
	return call
}

// addCost returns errPreviewEnded from the time that a limit is reached or the client's call is canceled.
func (p *preview) addCost(cost int) error {
	p.cost += cost
	if cost >= roundTripCost && p.source.session.checkDeadline() != nil {
		p.maxCost = 0
	}
	if p.cost > p.maxCost || len(p.missing) >= p.maxMissingCount {
		return errPreviewEnded
	}
	return nil
}

// predictFunction stands in for session.runFunction. It assumes that no other session draws from a sequence.
func (p *preview) predictFunction(call *eval.GatewayCall) (value.Value, error) {
	functions := p.source.session.effects
	if call.Function != "nextval" || functions == nil {
		p.maxCost = 0
		return value.Null, errPreviewEnded
	}
	if p.drawCounts == nil {
		p.drawCounts = map[int64]int64{}
	}
	id := call.Sequence.CounterID
	p.drawCounts[id]++
	return functions.sequences.PredictValue(call.Sequence, p.drawCounts[id]), nil
}

// mayRead is false for a home that the snapshot does not cover yet, since covering it may move the snapshot.
func (p *preview) mayRead(home txn.Home) bool {
	return p.source.snapshot == nil || home == txn.Global || p.snapshot.covered.Contains(home)
}

// Get implements kv.Store.
func (p *preview) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	guesses := p.original.guesses
	// A write set needs a real read of each inserted key.
	isAssumedAbsent := flags&kv.ExpectAbsent != 0 && guesses != nil && guesses.mayAssumeAbsence && !guesses.isObserving()
	err := p.addCost(1)
	if err != nil || isAssumedAbsent || !p.mayRead(key.GetHome()) {
		return nil, err
	}
	return p.Resolver.Get(key, flags)
}

// Put implements kv.Store.
func (p *preview) Put(key txn.Key, value row.Row) error {
	if p.hasReachedTrigger && p.original.guesses.isObserving() && len(p.missing) < maxEarlyKeyCount {
		p.addWrittenKey(key)
	}
	return p.Resolver.Put(key, value)
}

// addWrittenKey lists the read that a write set needs for key, unless that is local or already known.
func (p *preview) addWrittenKey(key txn.Key) {
	src := p.original
	if _, isGuessed := src.guesses.rows.Get(key.ViewString()); isGuessed || key.GetHome() != src.session.gateway.region {
		return
	}
	read := src.session.writer.newUnobservedRead(key)
	pageKey := getPageKey(read.Owner, &read.Request)
	if _, isListed := p.missingKeys.Get(pageKey); !isListed && pageKey != p.trigger && !src.session.gateway.isReadInline(read.Owner) && src.pages.find(read.Owner, &read.Request) == nil {
		p.missing = append(p.missing, missingRead{read.Owner, read.Request, read.MaxRowBytes})
		p.missingKeys.Put(pageKey, struct{}{})
	}
}

// Scan implements kv.Store.
func (p *preview) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	err := p.addCost(1)
	if err != nil || !p.mayRead(span.Start.GetHome()) {
		p.source.nextLookups = kv.Lookups{}
		return err
	}
	return p.Resolver.Scan(span, flags, func(key txn.Key, value row.Row) (bool, error) {
		p.cost++
		return visit(key, value)
	})
}

// Resolve implements kv.Store.
func (p *preview) Resolve(reference txn.Reference) ([]byte, bool) {
	argument, isFound := p.original.running.transaction.FindArgument(reference)
	if isFound {
		return argument, true
	}
	return p.Resolver.Resolve(reference)
}

// MarkPreview implements kv.Preview.
func (p *preview) MarkPreview() {}

// readPage stands in for source.readPage. It ends the preview where that would wait for a pending transaction.
func (p *preview) readPage(owner txn.NodeID, request *shard.ReadRequest) (page shard.ReadResult, err error) {
	s := p.source.session
	switch {
	case s.gateway.isReadInline(owner):
		page, _ = s.gateway.Executor.TryRead(request)
	case isFirstPage(request):
		return p.findRemotePage(owner, request), nil
	default:
		reads := []readclient.SpeculativeRead{{Owner: owner, Request: *request}}
		if err := p.source.sendSpeculativeReads(reads); err != nil {
			return page, err
		}
		page = reads[0].Page
	}
	if page.Status != shard.ReadServed {
		p.maxCost, err = 0, errPreviewEnded
	}
	return page, err
}

// findRemotePage returns the page that the original execution has for request. Otherwise it returns an empty one.
func (p *preview) findRemotePage(owner txn.NodeID, request *shard.ReadRequest) (page shard.ReadResult) {
	if cached := p.original.pages.find(owner, request); cached != nil {
		return *cached
	}
	key := getPageKey(owner, request)
	guessed, isKnown := p.original.guesses.find(request, 0)
	switch _, isListed := p.missingKeys.Get(key); {
	case isKnown && !key.isScan:
		page.Rows = append(page.Rows, guessed)
	case key == p.trigger:
		p.hasReachedTrigger = true
	case p.hasReachedTrigger && !isListed:
		p.missing = append(p.missing, missingRead{owner: owner, request: *request})
		p.missingKeys.Put(key, struct{}{})
		if !p.memory.TryGrowOptional(pageOverheadBytes) {
			p.maxCost = 0
		}
	}
	return page
}
