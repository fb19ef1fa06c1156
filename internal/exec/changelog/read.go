package changelog

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// pageBytes is the size of the blocks after which a Page ends.
const pageBytes = 1 << 20

// Request selects the changes of Home above After.
type Request struct {
	Home    txn.Home
	After   Cursor
	Buckets placement.BucketSet
	// Relations is sorted. If it is empty, the changes of all tables, indexes and system relations are selected.
	Relations []txn.RelationID
	// HasValues asks for Change.Personal.
	HasValues bool
	// isProbe asks only for Page.Buckets and the highest Page.Through.
	isProbe bool
}

// Page has every selected change of Buckets in (Request.After, Through], in order.
type Page struct {
	// Buckets is those of the Request that the node covers.
	Buckets placement.BucketSet
	// Through equals Request.After if the node has nothing later yet. It may lie inside a transaction.
	Through Cursor
	Changes []Change
	// IsFinal means that the node will never cover the other buckets of the Request.
	IsFinal bool
	// lacksValues means that the Request has HasValues, and that the node may no longer have those of its next changes.
	lacksValues bool
}

// Read returns the next changes that this node has. It does not wait for any.
func (s *Store) Read(request Request) Page {
	l := s.logs[request.Home].Load()
	if l == nil {
		return Page{Through: request.After}
	}
	page, err := l.readPage(&request)
	if err == nil {
		return page
	}
	// A missing file has been deleted since its blocks were selected.
	if !errors.Is(err, os.ErrNotExist) {
		s.Logger.Warn("the change log is unreadable, so its consumers will use other zones", "home", request.Home, "error", err)
	}
	return Page{Through: request.After, IsFinal: true}
}

func (l *homeLog) readPage(request *Request) (page Page, err error) {
	page, blocks, hasOtherBuckets := l.planPage(request)
	page.Changes, err = l.readBlocks(blocks, request.After, page.Through, func(key txn.Key) bool {
		_, isSelected := slices.BinarySearch(request.Relations, key.GetRelation())
		return (isSelected || len(request.Relations) == 0) && (!hasOtherBuckets || page.Buckets.Contains(key.GetBucket()))
	})
	return page, err
}

// planPage returns a page without Changes, and the blocks that have those.
func (l *homeLog) planPage(request *Request) (page Page, blocks []block, hasOtherBuckets bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	limit, isInGap := l.limitToGapLocked(request.After, NewSealCursor(l.through))
	if page.Through = request.After; isInGap || request.After.Less(NewSealCursor(l.floor)) {
		page.IsFinal = true
		return page, nil, false
	}
	page.lacksValues = request.HasValues && request.After.Less(NewSealCursor(l.valueFloor))
	index := l.findOwnership(request.After)
	if index+1 < len(l.ownerships) {
		limit = selectLower(limit, NewSealCursor(l.ownerships[index+1].after))
	}
	owned := &l.ownerships[index].buckets
	page.Buckets, page.IsFinal = owned.Intersect(request.Buckets), request.After.Less(limit)
	if !page.IsFinal || page.Buckets.IsEmpty() {
		return page, nil, false
	}
	if page.Through = limit; request.isProbe {
		return page, nil, false
	}
	blocks, page.Through = l.selectBlocks(request.After, limit, false)
	for i := range blocks {
		values := blocks[i].values
		blocks[i].values = nil
		for j := 0; request.HasValues && j < len(values); j++ {
			blocks[i].values = append(blocks[i].values, locatedValues{values[j].offset, bytes.Clone(values[j].data)})
		}
	}
	return page, blocks, page.Buckets != *owned
}

// selectBlocks returns a cursor in (after, limit] that ends a page, and the blocks of one kind that have changes up to it.
func (l *homeLog) selectBlocks(after, limit Cursor, hasAdds bool) (selected []block, through Cursor) {
	through, byteCount := limit, 0
	index := sort.Search(len(l.blocks), func(i int) bool { return after.Less(NewSealCursor(l.blocks[i].getMaxSeal())) })
	for ; index < len(l.blocks) && NewSealCursor(l.blocks[index].earlierThrough).Less(through); index++ {
		b := &l.blocks[index]
		if b.hasAdds != hasAdds || !after.Less(b.last) || through.Less(b.first) {
			continue
		}
		if selected = append(selected, *b); byteCount < pageBytes && byteCount+b.length >= pageBytes || byteCount >= 2*pageBytes {
			through = selectLower(through, b.last)
		}
		byteCount += b.length
	}
	return slices.DeleteFunc(selected, func(b block) bool { return through.Less(b.first) }), through
}

// readBlocks returns the changes of blocks in (after, through] whose keys are selected, in order.
func (l *homeLog) readBlocks(blocks []block, after, through Cursor, isSelected func(txn.Key) bool) ([]Change, error) {
	const typicalChangeBytes = 96
	byteCount := 0
	for i := range blocks {
		byteCount += min(blocks[i].length, maxBatchBytes)
	}
	changes := make([]Change, 0, byteCount/typicalChangeBytes)
	for i := range blocks {
		err := blocks[i].visitChanges(l.directory, after, through, func(change *Change) {
			if isSelected(change.Key) {
				changes = append(changes, *change)
			}
		})
		if err != nil {
			if isDamage(err) {
				l.addGap(&blocks[i])
			}
			return nil, err
		}
	}
	// A stable sort is linear in changes that are nearly in order, as these are.
	slices.SortStableFunc(changes, compareChanges)
	return changes, nil
}
