package gateway

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/smallmap"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/valuesearch"
)

// guessedRows spares the reconnaissance of one attempt the point reads that it can do without. Each
// read of another node's bucket is a round trip, and a dry run makes them one after another.
// A nil *guessedRows knows nothing.
type guessedRows struct {
	mayAssumeAbsence bool
	rows             smallmap.Map[string, guessedRow]
	byteCount        int
	// readSize counts every row that was read from a shard, as often as it was read.
	readSize txn.InputSize
	// valueBytes sums the personal values of the rows that were read by key. A scan does not report those of its rows.
	valueBytes int
	// hasPendingWrite is set if a read has ignored a pending write other than a bounded add.
	hasPendingWrite, hasPendingAdd bool
	// pendingKey is the key of the first such point read, or nil.
	pendingKey txn.Key
	// observations is nil if the attempt cannot be resolved. An assumed absence is no observation.
	observations *workspace.Observations
	// memory holds observations. It is nil if no other attempt may reuse it.
	memory *dryRunMemory
	// pages is that of the last dry run on these rows.
	pages  *pageCache
	bounds guessBounds
	values valuesearch.Frontier
}

// maxGuessedBytes bounds guessedRows.rows.
const maxGuessedBytes = 16 << 20

type guessedRow struct {
	shard.KeyVersion
	withPersonal bool
}

// find returns the guess for a point read, if there is one.
func (g *guessedRows) find(request *shard.ReadRequest, flags kv.Flags) (shard.KeyVersion, bool) {
	if g == nil {
		return shard.KeyVersion{}, false
	}
	if guessed, exists := g.rows.Get(request.Span.Start.ViewString()); exists {
		return guessed.KeyVersion, guessed.withPersonal || !request.WithPersonal
	}
	isAssumed := g.mayAssumeAbsence && flags&kv.ExpectAbsent != 0
	if isAssumed {
		g.bounds.assumedAbsenceCount++
	}
	return shard.KeyVersion{}, isAssumed
}

// scanFromGuessedRow runs scan, which is ascending, and returns kv.ErrStaleGuess unless it meets the row that a point read
// has guessed at span.Start. Replay checks that row in place of an untracked scan, and the caller cannot compare the two
// if its transaction has overwritten the row.
func (g *guessedRows) scanFromGuessedRow(scan workspace.ScanFunc, span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	guessed, isGuessed := g.rows.Get(span.Start.ViewString())
	var scanned row.Row
	err := scan(span, flags, func(key txn.Key, value row.Row) (bool, error) {
		if bytes.Equal(key, span.Start) {
			scanned = value
		}
		return visit(key, value)
	})
	if err == nil && isGuessed && !bytes.Equal(scanned, guessed.Row) {
		return kv.ErrStaleGuess
	}
	return err
}

// areValuesWithin reports whether the rows that were read in this region's home are known to hold at most maxBytes of personal values.
func (g *guessedRows) areValuesWithin(maxBytes int) bool {
	return g != nil && g.readSize.SpanRowCount == 0 && g.valueBytes <= maxBytes
}

func (g *guessedRows) isObserving() bool { return g != nil && g.observations != nil }

// stopObserving is for an attempt that turns out not to be resolvable.
func (g *guessedRows) stopObserving() {
	if g.isObserving() {
		g.observations.Discard()
		g.observations = nil
	}
}

func (g *guessedRows) notePage(key txn.Key, page *shard.ReadResult) {
	if g == nil {
		return
	}
	g.values.AddPage(page)
	g.hasPendingAdd = g.hasPendingAdd || page.Provenance.Interval.High != nil
	if g.bounds.addPage(page); page.Provenance.HasPendingWrite && page.Provenance.Interval.High == nil {
		g.hasPendingWrite = true
		if g.pendingKey == nil {
			g.pendingKey = key
		}
	}
}

// observePoint takes an owner's answer to a point read.
func (g *guessedRows) observePoint(key txn.Key, page *shard.ReadResult) {
	if g.notePage(key, page); g != nil {
		g.valueBytes += page.ValueBytes
	}
	if !g.isObserving() || page.Status != shard.ReadServed {
		return
	}
	var value row.Row
	if len(page.Rows) > 0 {
		value = page.Rows[0].Row
	}
	g.observations.AddPointRead(key, value, page.GetPointProvenance())
}

// observeScanPage must get every page whose rows, or lack of rows, a scan uses.
func (g *guessedRows) observeScanPage(home txn.Home, page *shard.ReadResult) {
	g.notePage(nil, page)
	if g.isObserving() {
		g.observations.AddScanPage(home, &page.Provenance)
	}
}

// add takes the result of a point read, and returns the change of g.byteCount.
func (g *guessedRows) add(request *shard.ReadRequest, found shard.KeyVersion) (byteCount int) {
	if g == nil {
		return 0
	}
	g.readSize.KeyBytes += len(found.Row)
	byteCount = entryOverheadBytes + len(request.Span.Start) + len(found.Row) + len(found.Personal)
	if g.byteCount > maxGuessedBytes {
		// The newest rows are the likeliest to be read again.
		g.rows, byteCount = smallmap.Map[string, guessedRow]{}, byteCount-g.byteCount
	}
	g.byteCount += byteCount
	g.rows.Put(request.Span.Start.ViewString(), guessedRow{KeyVersion: found, withPersonal: request.WithPersonal})
	return byteCount
}
