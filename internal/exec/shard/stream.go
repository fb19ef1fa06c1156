package shard

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// isStreamed reports whether the local rows of t's spans are too many to hold. gatherSpans then only measures them
// and waits for their writers, and each later use reads them again. A pending transaction pins the versions in its
// spans, so every pass sees the same rows.
func (e *Engine) isStreamed(t *transaction) bool { return t.localSize.SpanBytes > e.LargeInputBytes }

// streamedRows is a workspace.Source of this node's rows at a position below which none of them is pending.
type streamedRows struct {
	rows     *versionStore
	position txn.Position
}

func (e *Engine) openStream(t *transaction) streamedRows {
	return streamedRows{rows: e.rows, position: t.position.GetPredecessor()}
}

func (s streamedRows) readVersion(key txn.Key) (storage.Version, error) {
	if newest := s.rows.log.Find(key, s.rows.log.ComputeHash(key)); newest != nil {
		return s.rows.readResolved(newest, s.position), nil
	}
	return s.rows.storage.Get(key)
}

// scanVersions calls visit for each present row in span, until it returns false.
func (s streamedRows) scanVersions(span txn.Span, isReverse, withPersonal bool, visit func(storage.KeyVersion) bool) error {
	return s.rows.scan(span, isReverse, withPersonal, func(newest *versionlog.Entry, found storage.KeyVersion) bool {
		if newest != nil {
			found.Version = s.rows.readResolved(newest, s.position)
		}
		return found.Row == nil || visit(found)
	})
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

// visitSpanRows reads the local rows of t's spans again, after gatherSpans has finished.
func (e *Engine) visitSpanRows(t *transaction, withPersonal bool, visit func(storage.KeyVersion)) error {
	for _, access := range t.record.Footprint.Spans {
		if !e.ownsPartOf(access.Span) {
			continue
		}
		err := e.openStream(t).scanVersions(access.Span, false, withPersonal, func(found storage.KeyVersion) bool {
			visit(found)
			return true
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// loadWrittenValues returns the personal values of t's local inputs that the writes in e.replay refer to.
func (e *Engine) loadWrittenValues(t *transaction) (values personal.Values, err error) {
	isMissing := map[txn.Reference]bool{}
	addReferences := func(write workspace.Write) {
		for reference := range write.Row.IterateReferences() {
			isMissing[reference] = true
		}
	}
	for _, effect := range e.replay.GetEffects() {
		addReferences(workspace.Write{Row: effect.Row})
	}
	e.replay.VisitWrites(addReferences)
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
		if t.keys[i].owner == e.Self && access.Mode != txn.Add {
			version, err := e.openStream(t).readVersion(access.Key)
			if err != nil {
				return nil, err
			}
			addValues(storage.KeyVersion{Version: version})
		}
	}
	err = e.visitSpanRows(t, true, addValues)
	return values, err
}
