package gateway

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const (
	// A write set is offered if its rows take at most smallWriteSetBytes plus maxWriteSetFactor times its record.
	smallWriteSetBytes, maxWriteSetFactor = 1 << 10, 8
	// maxResolvableBytes bounds a record and the rows of its write set together, since a large log entry delays all others.
	maxResolvableBytes = 16 << 20
	// maxValidatedBytes replaces that for a cross-border record, whose position allows no time to transfer its write set.
	maxValidatedBytes = 32 << 10
	// maxUnobservedKeyBatch bounds the unobserved keys that one round trip reads. They are expected to be absent or
	// index entries, and one with a row above maxUnobservedRowBytes ends the speculation.
	maxUnobservedKeyBatch, maxUnobservedRowBytes = 2048, 1 << 10
)

// mayResolve reports whether the leaders of its homes' logs could log t as a write set.
func (g *Gateway) mayResolve(t *transaction) bool {
	return !t.isGlobal && !t.isStaged && t.restoredValues == nil && g.Topology.GetPartitionCount(g.region) == 1
}

// mayOfferWriteSet reports whether the leaders of homes could log the write set of request. That of World has no
// resolver, and only a replay stores the values that another home copies. Those that it only measures change nothing.
func (g *Gateway) mayOfferWriteSet(request *executor.Submission, homes txn.HomeSet) bool {
	return homes == txn.NewHomeSet(g.region) || homes != 0 && homes&^g.Topology.GetRegions() == 0 && !request.IsHomeSequenced &&
		!slices.ContainsFunc(request.Copies, txn.ValueCopy.HasTarget)
}

// getGuessPosition returns what an owner in home must have reached for a guess. Another home's log may be far behind the token.
func (w *writeCoordinator) getGuessPosition(home txn.Home) txn.Position {
	if home != w.gateway.region {
		return txn.Position{}
	}
	return w.token
}

// bindProgram returns the evaluator that a shard uses for program in era. It fails if the call of s is interrupted, even if
// the program handles that error.
func (w *writeCoordinator) bindProgram(era *eraState, program []byte) workspace.Evaluator {
	return func(store kv.Store) ([]byte, bool, error) {
		var interruption error
		results, isCommit, err := w.gateway.Engine.ReplayWithInterrupt(era.catalog, store, program, true, func() error {
			interruption = cmp.Or(interruption, w.checkDeadline())
			return interruption
		})
		return results, isCommit, cmp.Or(interruption, err)
	}
}

// attachSpeculation gives request the write set that follows from the rows of its guess, if there is one.
func (w *writeCoordinator) attachSpeculation(t *transaction, request *executor.Submission, latest *guess, homes txn.HomeSet) error {
	g, record, observations := w.gateway, &request.Record, latest.rows.observations
	recordBytes := record.MeasureMaxLength()
	if latest.isWidened && observations != nil && !latest.rows.hasPendingWrite {
		// The write set is logged only if nothing has moved, and then the guess suffices.
		exact := *record
		exact.Footprint, record = latest.recorder.GetAccesses().BuildFootprint(), &exact
	}
	maxBytes := maxResolvableBytes
	if homes != txn.NewHomeSet(g.region) {
		maxBytes = maxValidatedBytes
	}
	if observations == nil || !g.mayOfferWriteSet(request, homes) || !observations.MaySpeculate(record) || recordBytes+len(request.Section) > maxBytes {
		return nil
	}
	unobserved, err := w.observeEmptySpans(observations.ListUnobservedKeys(&record.Footprint), latest.rows)
	if isSwitchedOn(switchSkipIndexEntries) && latest.rows.bounds.assumedAbsenceCount == 0 {
		unobserved = nil
	}
	if err != nil {
		return err
	}
	for keys := range slices.Chunk(unobserved, maxUnobservedKeyBatch) {
		areServed, err := w.readUnobservedKeys(keys, latest.rows)
		if err != nil || !areServed {
			return err
		}
	}
	record.PersonalHome = g.region
	evaluate := latest.recorder.GetTraceEvaluator(t.sql.EncodeResults(t.bound, latest.results))
	if evaluate == nil {
		evaluate = w.bindProgram(latest.era, record.Program)
	}
	speculation := observations.Speculate(record, latest.era.number, latest.era.global, evaluate)
	if speculation != nil && len(speculation.Writes.Assignments) <= min(smallWriteSetBytes+maxWriteSetFactor*recordBytes, maxBytes-recordBytes) {
		speculation.ReadSet.GlobalDigest = latest.era.global.GetDigest()
		if err := w.offerWriteSet(request, speculation, homes); err != nil {
			return err
		}
	}
	return w.checkDeadline()
}

// newUnobservedRead returns the read of a key that a dry run has written without reading it.
func (w *writeCoordinator) newUnobservedRead(key txn.Key) readclient.SpeculativeRead {
	read := readclient.SpeculativeRead{MaxRowBytes: maxUnobservedRowBytes}
	read.Request = shard.ReadRequest{Span: txn.Span{Start: key}, Position: w.getGuessPosition(key.GetHome()), Mode: shard.ReadGuessing}
	read.Owner = w.gateway.getOwner(&read.Request)
	return read
}

// readUnobservedKeys reads, in one round trip, keys that the dry run took to be absent or wrote without reading. The
// second kind is optional, but one read here spares one in every zone. It retries nothing, since a replay needs none of them.
func (w *writeCoordinator) readUnobservedKeys(keys []txn.Key, rows *guessedRows) (areServed bool, err error) {
	g := w.gateway
	remoteReads := rows.allocateReads(len(keys))
	for _, key := range keys {
		read := w.newUnobservedRead(key)
		if cached := rows.pages.find(read.Owner, &read.Request); cached != nil {
			rows.observePoint(key, cached)
			continue
		}
		// The element keeps the request of a local read off the heap.
		if remoteReads = append(remoteReads, read); !g.isReadInline(read.Owner) {
			continue
		}
		lastIndex := len(remoteReads) - 1
		page, err := w.reader.sendRead(g.Self, &remoteReads[lastIndex].Request)
		remoteReads = remoteReads[:lastIndex]
		if err != nil || page.Status != shard.ReadServed {
			return false, err
		}
		rows.observePoint(key, &page)
	}
	if err := w.reader.sendAllocatedReads(rows, remoteReads); err != nil {
		return false, err
	}
	areServed = true
	for i := range remoteReads {
		areServed = areServed && remoteReads[i].Page.Status == shard.ReadServed
		rows.observePoint(remoteReads[i].Request.Span.Start, &remoteReads[i].Page)
	}
	return areServed, w.checkDeadline()
}
