package shard

import (
	"cmp"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// isStreamed reports whether the local rows of t's spans are too many to hold. gatherSpans then only measures them
// and waits for their writers, and each later use reads them again. A pending transaction pins the versions in its
// spans, so every pass sees the same rows.
func (e *nodeState) isStreamed(t *transaction) bool { return t.localSize.SpanBytes > e.LargeInputBytes }

// minStreamedPageKeyCount is the length of the first page of a scan, which may need only one row.
const minStreamedPageKeyCount = 16

// streamedRows is a workspace.Source of this node's rows just below a pending transaction. Any goroutine may use it.
type streamedRows struct {
	homes           []*homeEngine
	position        txn.Position
	maxPageKeyCount int
}

func (e *scheduler) openStream(t *transaction) streamedRows {
	return streamedRows{homes: e.homes, position: t.position.GetPredecessor(), maxPageKeyCount: e.SliceKeyCount}
}

// errPendingInput can only reach the Job of a transaction that has been discarded.
var errPendingInput = errors.New("a row that was gathered has become pending")

// readPage is Engine.TryRead for versions that are pinned. The page ends before a pending key, with ReadBlocked.
func (s streamedRows) readPage(request ReadRequest) (result ReadResult, err error) {
	request.Position = s.position
	home := s.homes[request.Span.Start.GetHome()]
	err = home.rows.readLatched(&request, func(stored *storedPage) bool {
		page := pageBuilder{request: request, rows: home.rows, filter: home.buildRowFilter(s.position.Era), isPinned: true}
		isDone := page.addRows(stored)
		result = page.result
		return isDone
	})
	return result, err
}

func (s streamedRows) readVersion(key txn.Key) (version storage.Version, err error) {
	err = s.scanVersions(txn.Span{Start: key}, false, true, func(found storage.KeyVersion) bool {
		version = found.Version
		return false
	})
	return version, err
}

// scanUntilPending calls visit for each present row in span, until it returns false or a key is pending.
func (s streamedRows) scanUntilPending(span txn.Span, isReverse, withPersonal bool, visit func(storage.KeyVersion) bool) (pendingKey txn.Key, _ error) {
	for limit := min(minStreamedPageKeyCount, s.maxPageKeyCount); ; limit = min(4*limit, s.maxPageKeyCount) {
		page, err := s.readPage(ReadRequest{Span: span, IsReverse: isReverse, WithPersonal: withPersonal, Limit: limit})
		if err != nil {
			return nil, err
		}
		for i := range page.Rows {
			if !visit(page.Rows[i]) {
				return nil, nil
			}
		}
		switch {
		case page.Resume == nil || page.Status == ReadBlocked:
			return page.Resume, nil
		case isReverse:
			span.End = page.Resume.GetSuccessor()
		default:
			span.Start = page.Resume
		}
	}
}

// scanVersions is scanUntilPending for a span that has been gathered.
func (s streamedRows) scanVersions(span txn.Span, isReverse, withPersonal bool, visit func(storage.KeyVersion) bool) error {
	pendingKey, err := s.scanUntilPending(span, isReverse, withPersonal, visit)
	if pendingKey != nil {
		return errPendingInput
	}
	return err
}

// Get implements workspace.Source.
func (s streamedRows) Get(key txn.Key, _ kv.Flags) (row.Row, error) {
	version, err := s.readVersion(key)
	return version.Row, err
}

// Scan implements workspace.Source.
func (s streamedRows) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	var visitErr error
	err := s.scanVersions(span, flags&kv.Reverse != 0, false, func(found storage.KeyVersion) (proceed bool) {
		proceed, visitErr = visit(found.Key, found.Row)
		return proceed && visitErr == nil
	})
	return cmp.Or(err, visitErr)
}

// countSpanRows returns the number of local rows that gatherSpans has found.
func (e *scheduler) countSpanRows(t *transaction) (int, error) {
	if !e.isStreamed(t) {
		return len(t.spanRows), nil
	}
	rowCount := t.localSize.SpanRowCount
	tails := slices.DeleteFunc(slices.Clone(t.record.Footprint.Spans), func(access txn.SpanAccess) bool { return !access.IsTail })
	err := e.visitSpanRows(t, tails, false, func(storage.KeyVersion) { rowCount++ })
	return rowCount, err
}

// visitSpanRows reads the local rows of some spans of t again, after gatherSpans has finished.
func (e *scheduler) visitSpanRows(t *transaction, spans []txn.SpanAccess, withPersonal bool, visit func(storage.KeyVersion)) error {
	for _, access := range spans {
		if access.IsBlind || !e.ownsPartOf(t, access.Span) {
			continue
		}
		err := e.openStream(t).scanVersions(access.Span, access.IsTail, withPersonal, func(found storage.KeyVersion) bool {
			visit(found)
			return !access.IsTail
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// loadWrittenValues returns the personal values of t's local inputs that the writes in replay refer to.
func (e *scheduler) loadWrittenValues(t *transaction, replay *workspace.Replay) (values personal.Values, err error) {
	isMissing := map[txn.Reference]bool{}
	addReferences := func(write workspace.Write) {
		for reference := range write.Row.IterateReferences() {
			isMissing[reference] = true
		}
	}
	for _, effect := range replay.GetEffects() {
		addReferences(workspace.Write{Row: effect.Row})
	}
	replay.VisitWrites(addReferences)
	if len(isMissing) == 0 {
		return nil, nil
	}
	addValues := func(found storage.KeyVersion) {
		for reference, data := range found.Personal.All() {
			if isMissing[reference] {
				values, isMissing[reference] = values.Append(reference, data), false
			}
		}
	}
	for i, access := range t.record.Footprint.Keys {
		if t.keys[i].owner == e.Self && (access.Mode == txn.Write || access.Mode == txn.Read && !t.isValidated) {
			version, err := e.openStream(t).readVersion(access.Key)
			if err != nil {
				return nil, err
			}
			addValues(storage.KeyVersion{Version: version})
		}
	}
	if !t.isValidated {
		err = e.visitSpanRows(t, t.record.Footprint.Spans, true, addValues)
	}
	return values, err
}
