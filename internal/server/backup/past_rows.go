package backup

import (
	"bytes"
	"context"
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
)

// pastRowReader reads rows as of the positions of one page. Only a row whose owner has an owner column needs that.
type pastRowReader struct {
	*Agent
	page *changelog.Page
	// incrementStart precedes page. dropped has the backup's rows as of then.
	incrementStart changelog.Cursor
	dropped        *droppedRows
	// live is set by the first read. changes has those from the start of page through live.seal, by relation and key. Those of a
	// dropped relation begin at incrementStart.
	live    liveSnapshot
	release func()
	changes map[txn.RelationID]map[string][]changelog.Change
}

func (p *pastRowReader) close() {
	if p.release != nil {
		p.release()
	}
}

// readRow returns the row at key that the transaction at position has left, or else the one that it has deleted.
func (p *pastRowReader) readRow(ctx context.Context, key txn.Key, position txn.Position) (row.Row, error) {
	if err := p.loadChanges(ctx, key); err != nil {
		return nil, err
	}
	changes := p.changes[key.GetRelation()][string(key)]
	index := slices.IndexFunc(changes, func(change changelog.Change) bool { return !change.Position.Less(position) })
	switch {
	case index >= 0 && changes[index].Position == position && changes[index].Row != nil:
		return changes[index].Row, nil
	case index >= 0:
		return changes[index].Previous, nil
	case len(changes) > 0:
		return changes[len(changes)-1].Row, nil
	}
	stored, _, err := p.live.readRow(ctx, key)
	if stored == nil && err == nil && p.live.catalog.IsDropped(key.GetRelation()) {
		// IsDroppedRowNeeded has stopped waiting for the archive.
		return p.dropped.readRow(key)
	}
	return stored, err
}

func (p *pastRowReader) loadChanges(ctx context.Context, key txn.Key) error {
	relation := key.GetRelation()
	if p.changes[relation] != nil {
		return nil
	} else if p.changes == nil {
		p.changes = map[txn.RelationID]map[string][]changelog.Change{}
		var err error
		if p.live, p.release, err = p.openLiveSnapshot(); err != nil {
			return err
		}
	}
	changesByKey := map[string][]changelog.Change{}
	p.changes[relation] = changesByKey
	addChange := func(change *changelog.Change) {
		if change.Key.GetRelation() == relation {
			changesByKey[string(change.Key)] = append(changesByKey[string(change.Key)],
				changelog.Change{Position: change.Position, Row: bytes.Clone(change.Row), Previous: bytes.Clone(change.Previous)})
		}
	}
	request := changelog.Request{Home: key.GetHome(), After: p.incrementStart, Buckets: placement.GetAllBuckets(), Relations: []txn.RelationID{relation}}
	if !p.live.catalog.IsDropped(relation) {
		request.After = p.page.Through
		for i := range p.page.Changes {
			addChange(&p.page.Changes[i])
		}
	}
	return p.visitChanges(ctx, request, p.live.seal, addChange)
}
