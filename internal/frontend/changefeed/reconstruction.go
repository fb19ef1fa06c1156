package changefeed

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The snapshot of a step that an earlier connection has stored may have expired. So its rows are the current ones, with the later
// changes undone. Any number of rows may have been inserted since, and each pass over those changes covers one keyWindow.
const maxWindowBytes, windowEntryBytes = 32 << 20, 96

// keyWindow has the rows that the keys of span had at a step. It lowers span.End so that its keys take at most maxKeyBytes.
type keyWindow struct {
	span txn.Span
	// rows has nil for a key that was inserted after the step.
	rows                  map[string]row.Row
	keyBytes, maxKeyBytes int
}

// addRow ignores a key that w has, so the earliest version must come first.
func (w *keyWindow) addRow(key txn.Key, stored row.Row) {
	if _, isKnown := w.rows[string(key)]; isKnown || !w.span.Contains(key) {
		return
	}
	w.rows[string(key)] = bytes.Clone(stored)
	if w.keyBytes += len(key) + windowEntryBytes; w.keyBytes <= w.maxKeyBytes || len(w.rows) == 1 {
		return
	}
	keys := slices.Sorted(maps.Keys(w.rows))
	dropped := keys[len(keys)*3/4:]
	w.span.End = txn.Key(dropped[0])
	for _, droppedKey := range dropped {
		delete(w.rows, droppedKey)
		w.keyBytes -= len(droppedKey) + windowEntryBytes
	}
}

// collectRows returns the rows of span as insertions in key order. fill must add those of each window's span.
func collectRows(span txn.Span, maxKeyBytes int, fill func(*keyWindow) error) (rows []changelog.Change, _ error) {
	for bytes.Compare(span.Start, span.End) < 0 {
		window := keyWindow{span: span, rows: map[string]row.Row{}, maxKeyBytes: maxKeyBytes}
		if err := fill(&window); err != nil {
			return nil, err
		}
		for key, stored := range window.rows {
			if stored != nil {
				rows = append(rows, changelog.Change{Key: txn.Key(key), Row: stored})
			}
		}
		span.Start = window.span.End
	}
	slices.SortFunc(rows, func(a, b changelog.Change) int { return bytes.Compare(a.Key, b.Key) })
	return rows, nil
}

// reconstructRows returns the rows of a stored step.
func (d *decoder) reconstructRows(ctx context.Context, step catalog.SlotStep) (rows []changelog.Change, _ error) {
	for _, home := range d.listHomes() {
		span := txn.Span{Start: d.point.UncopiedFrom, End: step.CopyEnd}.Intersect(buildHomeSpan(home))
		homeRows, err := collectRows(span, maxWindowBytes, func(window *keyWindow) error { return d.fillWindow(ctx, step.Position, window) })
		if err != nil {
			return nil, err
		}
		rows = append(rows, homeRows...)
	}
	return rows, nil
}

// fillWindow adds the rows as of position. Each scan has its own snapshot, and follows the changes below that.
func (d *decoder) fillWindow(ctx context.Context, position txn.Position, window *keyWindow) error {
	service := d.stream.service
	request := changelog.Request{Home: window.span.Start.GetHome(), After: changelog.Cursor{Position: position}, Buckets: d.stream.buckets}
	for _, span := range d.listCopiedSpans(window.span) {
		request.Relations = append(request.Relations, span.Start.GetRelation())
	}
	if request.Relations == nil {
		return nil
	}
	reader := service.Changes.OpenReader(request)
	undoChanges := func(seal txn.Seal) error {
		for request.After.Less(changelog.NewSealCursor(seal)) {
			page, err := reader.Next(ctx)
			if err != nil {
				return err
			}
			for _, change := range page.Changes {
				window.addRow(change.Key, change.Previous)
			}
			request.After = page.Through
		}
		return nil
	}
	scanFrom := func(start txn.Key) (resume txn.Key, _ error) {
		seal, err := d.fetchSealAbove(position)
		if err != nil {
			return nil, err
		}
		defer service.Gateway.HoldSnapshot(seal.Time)()
		if err := undoChanges(seal); err != nil {
			return nil, err
		}
		rows, resume, err := d.scanRows(ctx, seal, txn.Span{Start: start, End: window.span.End})
		for _, current := range rows {
			window.addRow(current.Key, current.Row)
		}
		return resume, err
	}
	// No snapshot ages during the long first read.
	seal, err := d.fetchSealAbove(position)
	if err == nil {
		err = undoChanges(seal)
	}
	for start := window.span.Start; err == nil && bytes.Compare(start, window.span.End) < 0; {
		start, err = scanFrom(start)
	}
	return err
}
