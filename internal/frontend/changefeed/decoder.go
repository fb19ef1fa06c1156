package changefeed

import (
	"context"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/frontend/cataloghistory"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A position has 160 bits, and an LSN 64. So a slot numbers the changes of all tables, published or not, from its restart point, and
// skips ahead to the LSN of each transaction's time. Every gateway assigns the same numbers, and omits the transactions below the
// confirmed one.
const (
	// A Begin has the LSN of its Commit. A transaction that exceeds either bound is not buffered, and takes reservedLSNCount numbers.
	maxBufferedCount, maxBufferedBytes = 1 << 14, 16 << 20
	reservedLSNCount                   = 1 << 22
	// fragmentBytes is the size at which a Fragment ends.
	fragmentBytes = 64 << 10
)

// decoder turns the pages of a home into the transactions of its publications. It belongs to the goroutine that produces the output.
type decoder struct {
	encoder
	stream  *Stream
	history *cataloghistory.History
	// publications is those of the stream's start. Each also applies to the catalogs that lack its name.
	publications []*catalog.Object
	// foreignRelations has the tables without rows in the homes of the slot, and relations the others.
	relations, foreignRelations map[txn.RelationID]*relation
	// stageOutcome is nil unless a staged change writes rows in the current era.
	stageOutcome *catalog.Catalog
	// startLSN is the lowest commit LSN to send.
	startLSN value.LSN
	// endPosition bounds the pages.
	endPosition txn.Position
	// point follows the last finished transaction, and publishedLSN the last that had a published change.
	point        catalog.RestartPoint
	publishedLSN value.LSN
	// steps is the stored ones above point. copiedRows, unless it is nil, is the rows of the only one.
	steps      []catalog.SlotStep
	copiedRows []changelog.Change
	// idlePosition is that of the last step without rows that has advanced the LSN.
	idlePosition txn.Position

	// worldSource is nil unless the slot has that home.
	homeSource, worldSource *homeSource
	// deferrals is the stored ones whose changes have not all been read. deferredThrough ends the last whose changes have started.
	deferrals       []catalog.WorldDeferral
	deferredThrough txn.Position

	transaction openTransaction
	// position is that of transaction, if it has changes, and otherwise that of point.
	position txn.Position
	buffered []rowChange
}

type openTransaction struct {
	// changeCount and changeBytes cover the changes of all tables since the last flushChanges.
	changeCount, changeBytes int
	// commitLSN is 0 until the transaction has its numbers.
	changeLSN, commitLSN value.LSN
	isPublished          bool
	ordered              orderedChanges
	moved                movedKeyChanges
}

func (d *decoder) decodePage(ctx context.Context, page *changelog.Page) error {
	for i := range page.Changes {
		change := &page.Changes[i]
		if change.Position != d.position {
			if err := d.advancePosition(ctx, change.Position); err != nil {
				return err
			}
		}
		if change.Key.GetHome() != d.stream.service.Home && !d.point.HasWorld {
			continue // the page was read in an earlier era
		} else if change.Key.GetRelation() == txn.OrderedChangeRelation {
			if err := d.collectOrderedChanges(change); err != nil {
				return err
			}
		} else if r := d.relations[change.Key.GetRelation()]; r != nil {
			if err := d.addOrderedChanges(ctx); err != nil {
				return err
			}
			d.addChange(ctx, d.selectRemainder(r, change))
		}
	}
	if page.Through.Key != nil {
		return nil
	}
	if err := d.advancePosition(ctx, page.Through.Position); err != nil {
		return err
	}
	d.finishTransaction(ctx)
	return nil
}

// addChange numbers a change of the open transaction, and buffers it if it has a relation and is published.
func (d *decoder) addChange(ctx context.Context, change rowChange) {
	awaitsCopy := change.relation.isCopied() && !d.point.HasCopied(change.Key)
	if !d.trackKeyUpdate(change, awaitsCopy) && change.isPublished(change.relation.isCopied() && d.point.UncopiedFrom != nil) && !awaitsCopy {
		d.buffered = append(d.buffered, change)
	}
	t := &d.transaction
	t.changeCount, t.changeBytes = t.changeCount+1, t.changeBytes+len(change.Row)+len(change.Previous)
	if t.changeCount > maxBufferedCount || t.changeBytes > maxBufferedBytes {
		d.flushChanges(ctx, reservedLSNCount)
	}
}

// advancePosition ends the open transaction, and applies the steps and schema changes up to position. No change has the position
// of a step.
func (d *decoder) advancePosition(ctx context.Context, position txn.Position) error {
	if err := d.addOrderedChanges(ctx); err != nil {
		return err
	}
	d.finishTransaction(ctx)
	for ; len(d.steps) > 0 && !position.Less(d.steps[0].Position); d.steps = d.steps[1:] {
		if err := d.advanceEra(ctx, d.steps[0].Position); err != nil {
			return err
		}
		if err := d.applyStep(ctx, d.steps[0]); err != nil {
			return err
		}
	}
	return d.advanceEra(ctx, position)
}

func (d *decoder) advanceEra(ctx context.Context, position txn.Position) error {
	for position.Era != d.position.Era {
		hasAdvanced, err := d.history.TryAdvance(ctx, position.Era)
		if hasAdvanced {
			err = d.enterCatalog(ctx)
		}
		if err != nil {
			return err
		} else if !hasAdvanced {
			break
		}
	}
	d.position = position
	return nil
}

// enterCatalog follows each move of the history.
func (d *decoder) enterCatalog(ctx context.Context) error {
	start := d.history.GetStart()
	if start.Era > d.stream.openEra {
		if err := d.history.GetCatalog().AuthorizeReplication(d.stream.progress.options.Principal); err != nil {
			return err
		}
	}
	previous, previousForeign := d.relations, d.foreignRelations
	if err := d.loadRelations(ctx); err != nil {
		return err
	}
	return d.sendTruncations(ctx, start, previous, previousForeign)
}

// assignLSNs numbers the open transaction, unless it has its numbers.
func (d *decoder) assignLSNs(time txn.Time, lsnCount int) {
	if t := &d.transaction; t.commitLSN == 0 {
		d.commitTime, t.changeLSN = time, max(d.point.LSN+1, value.ConvertToLSN(time))
		t.commitLSN = t.changeLSN + value.LSN(lsnCount) + 1
	}
}

// publishTransaction follows assignLSNs. It reports whether the client needs the transaction, and then appends its Begin once.
func (d *decoder) publishTransaction() (isSent bool) {
	t := &d.transaction
	if isSent = t.commitLSN >= d.startLSN; isSent && !t.isPublished {
		d.appendBegin(t.changeLSN, t.commitLSN)
	}
	t.isPublished = true
	return isSent
}

func (d *decoder) sendChange(ctx context.Context, change rowChange) {
	t := &d.transaction
	t.changeLSN = min(t.changeLSN+1, t.commitLSN-1)
	d.describeRelation(change.relation)
	if d.appendChange(t.changeLSN, change); len(d.buffer) >= fragmentBytes {
		d.sendFragment(ctx)
	}
}

func (d *decoder) flushChanges(ctx context.Context, lsnCount int) {
	if d.transaction.changeCount > 0 {
		d.assignLSNs(d.position.Time, lsnCount)
	}
	if len(d.buffered) > 0 && d.publishTransaction() {
		for _, change := range d.buffered {
			d.sendChange(ctx, change)
		}
	}
	clear(d.buffered)
	d.buffered, d.transaction.changeCount, d.transaction.changeBytes = d.buffered[:0], 0, 0
}

func (d *decoder) finishTransaction(ctx context.Context) {
	d.flushChanges(ctx, d.transaction.changeCount)
	d.point.MovedKeys = d.listMovedKeys()
	if t := d.transaction; t.commitLSN != 0 {
		if d.point.LSN, d.transaction = t.commitLSN+1, (openTransaction{}); t.isPublished {
			d.publishedLSN = d.point.LSN
		}
		if t.isPublished && t.commitLSN >= d.startLSN {
			d.appendCommit(t.commitLSN)
		}
	}
	d.point.Position = d.position
}

// sendFragment passes the buffer to the connection, and makes point a candidate for the slot's restart point. It fails only if ctx ends,
// which the next read then reports.
func (d *decoder) sendFragment(ctx context.Context) {
	d.buffer = d.stream.sendFragment(ctx, Fragment{Messages: d.buffer, NextLSN: d.point.LSN})
	if d.deferredThrough.Less(d.point.Position) {
		d.stream.progress.addRestartPoint(d.point, d.publishedLSN)
	}
}
