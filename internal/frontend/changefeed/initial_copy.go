package changefeed

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The initial copy needs no long snapshot. A slot reads the next range of keys at a current position, sends its rows when the stream
// passes that position, and omits the changes of the keys that follow. So the client always has the rows below
// RestartPoint.UncopiedFrom as of the stream's position. Each such catalog.SlotStep is stored before it is applied, so that another
// gateway repeats it.
const (
	// A step's range ends once it has maxStepRowCount rows or maxStepBytes.
	maxStepRowCount, maxStepBytes = 1 << 15, 8 << 20
	// maxStepCount bounds the steps that the client has not confirmed.
	maxStepCount = 32
	// idleStepInterval is the age of the last LSN at which a step without rows advances it.
	idleStepInterval = time.Second
)

// planStep stores the next step, if one is due. It must follow a page that ends a transaction.
func (d *decoder) planStep(ctx context.Context) error {
	gateway, state := d.stream.service.Gateway, d.stream.progress.advanceState()
	isCopying, endsCopy := d.point.UncopiedFrom != nil, d.point.AwaitsCopyConfirmation && state.Restart.AwaitsCopyConfirmation
	isIdle := d.point.LSN.GetTime() < d.position.Time.Add(-idleStepInterval)
	if len(d.steps) > 0 || len(state.Steps) >= maxStepCount || !isCopying && !endsCopy && !isIdle {
		return nil
	}
	seal, err := d.fetchSealAbove(d.position)
	if err != nil {
		return err
	}
	step := catalog.SlotStep{Position: seal.GetLastPosition(), EndsCopy: endsCopy}
	if isCopying || endsCopy {
		// The step must scan the tables that are published at seal. Some rows of a locked one may have its new fields, and others not.
		if _, current, err := gateway.LoadEra(seal.Era); err != nil || current.Version != d.history.GetCatalog().Version || current.HasWritingStage() {
			return err
		}
	}
	if isCopying {
		defer gateway.HoldSnapshot(seal.Time)()
		if d.copiedRows, step.CopyEnd, err = d.scanRows(ctx, seal, txn.Span{Start: d.point.UncopiedFrom, End: d.findKeyspaceEnd()}); err != nil {
			return err
		}
	}
	d.steps = append(d.steps, step)
	return d.stream.progress.addStep(ctx, step)
}

// fetchSealAbove returns a seal that is above position, and above all that an earlier connection has sent.
func (d *decoder) fetchSealAbove(position txn.Position) (txn.Seal, error) {
	home := d.stream.service.Home
	index, err := d.stream.service.Gateway.FetchReadIndex(txn.NewHomeSet(home))
	if err != nil {
		return txn.Seal{}, err
	}
	return txn.MaxSeal(index[home], txn.Seal{Era: position.Era, Time: position.Time + 1}), nil
}

// applyStep follows the transactions below step.
func (d *decoder) applyStep(ctx context.Context, step catalog.SlotStep) (err error) {
	if step.EndsCopy {
		d.point.AwaitsCopyConfirmation = false
		d.finishTransaction(ctx)
		return nil
	} else if d.point.UncopiedFrom == nil {
		if lsn := value.ConvertToLSN(step.Position.Time); lsn > d.point.LSN {
			// An earlier step that no transaction has followed no longer affects any LSN.
			if d.point.LSN == value.ConvertToLSN(d.idlePosition.Time) {
				d.stream.progress.removeStep(d.idlePosition)
			}
			d.point.LSN, d.idlePosition = lsn, step.Position
		}
		d.finishTransaction(ctx)
		return nil
	}
	d.assignLSNs(step.Position.Time, reservedLSNCount)
	rows := d.copiedRows
	if d.copiedRows = nil; d.transaction.commitLSN < d.startLSN {
		rows, d.transaction.isPublished = nil, true
	} else if rows == nil {
		if rows, err = d.reconstructRows(ctx, step); err != nil {
			return err
		}
	}
	for i := range rows {
		if r := d.relations[rows[i].Key.GetRelation()]; r.isCopied() && !d.isMovedKey(rows[i].Key) && d.publishTransaction() {
			d.sendChange(ctx, rowChange{relation: r, Change: &rows[i]})
		}
	}
	d.finishTransaction(ctx)
	// The tables that were created after the step was planned lie beyond CopyEnd.
	if d.point.UncopiedFrom = step.CopyEnd; bytes.Compare(step.CopyEnd, d.findKeyspaceEnd()) >= 0 {
		d.point.UncopiedFrom, d.point.AwaitsCopyConfirmation = nil, d.history.GetCatalog().ClusterVersion >= 5
	}
	d.skipMovedKeys()
	d.sendFragment(ctx)
	return nil
}

// findKeyspaceEnd returns a key that is above those of all present tables, and below those of later ones.
func (d *decoder) findKeyspaceEnd() txn.Key {
	var highestID txn.RelationID
	for id := range d.relations {
		highestID = max(highestID, id)
	}
	return txn.NewKey(slices.Max(d.listHomes()), highestID+1)
}

// isCopied is false if r is nil.
func (r *relation) isCopied() bool {
	return r != nil && slices.Contains(r.operations, catalog.InsertOperation)
}

// listCopiedSpans returns the keys of the published tables within bounds.
func (d *decoder) listCopiedSpans(bounds txn.Span) (spans []txn.Span) {
	for _, home := range d.listHomes() {
		for _, id := range slices.Sorted(maps.Keys(d.relations)) {
			if r, span := d.relations[id], txn.NewPrefixSpan(txn.NewKey(home, id)).Intersect(bounds); r.isCopied() && r.MayHaveRowsIn(home) && !span.IsEmpty() {
				spans = append(spans, span)
			}
		}
	}
	return spans
}

// scanRows returns the slot's rows in listCopiedSpans(bounds) at seal, as insertions in key order. It stops before the key resume,
// which is bounds.End unless the rows exceed the size of a step.
func (d *decoder) scanRows(ctx context.Context, seal txn.Seal, bounds txn.Span) (rows []changelog.Change, resume txn.Key, _ error) {
	rows = []changelog.Change{}
	scannedCount, scannedBytes := 0, 0
	for _, span := range d.listCopiedSpans(bounds) {
		for span.Start != nil {
			if scannedCount >= maxStepRowCount || scannedBytes >= maxStepBytes {
				return rows, span.Start, nil
			}
			page, next, err := d.stream.service.Gateway.ReadOrderedPage(ctx, span, seal)
			if err != nil {
				return nil, nil, err
			}
			for _, stored := range page {
				scannedCount, scannedBytes = scannedCount+1, scannedBytes+len(stored.Row)
				if len(stored.Row) > 0 && d.stream.buckets.Contains(stored.Key.GetBucket()) {
					rows = append(rows, changelog.Change{Key: bytes.Clone(stored.Key), Row: bytes.Clone(stored.Row)})
				}
			}
			span.Start = next
		}
	}
	return rows, bounds.End, nil
}
