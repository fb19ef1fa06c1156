package txnstatus

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// pageSerialCount is the number of consecutive serials that share a page.
const pageSerialCount = 256

// maxSpareCount bounds entryTable.spares.
const maxSpareCount = 64

type entry struct {
	id          txn.ID
	expiry      txn.Time
	position    txn.Position
	isCommitted bool
}

// page holds the entries of one origin from the serial of start, in ascending order. It is never empty.
type page struct {
	start   txn.ID
	entries *[]entry
}

func getPageOf(id txn.ID) page {
	return page{start: txn.ID{Origin: id.Origin, Serial: id.Serial - id.Serial%pageSerialCount}}
}

func isPageLess(a, b page) bool {
	return a.start.Origin < b.start.Origin || a.start.Origin == b.start.Origin && a.start.Serial < b.start.Serial
}

// findSerial returns the index at which serial is or belongs. Most are at one of the ends.
func (p page) findSerial(serial uint64) (index int, isFound bool) {
	switch entries := *p.entries; {
	case len(entries) == 0 || serial > entries[len(entries)-1].id.Serial:
		return len(entries), false
	case serial < p.start.Serial:
		return 0, false
	default:
		return slices.BinarySearchFunc(entries, serial, func(e entry, serial uint64) int { return cmp.Compare(e.id.Serial, serial) })
	}
}

// entryTable is a set of entries by ID. An origin's serials arrive and leave nearly in order, so few operations change the tree.
type entryTable struct {
	pages *btree.BTreeG[page]
	count int
	// spares is the memory of removed pages. Each origin opens and removes pages at its own pace.
	spares []*[]entry
}

func newEntryTable() entryTable {
	return entryTable{pages: btree.NewBTreeGOptions(isPageLess, btree.Options{NoLocks: true})}
}

func (t *entryTable) find(id txn.ID) (entry, bool) {
	if p, hasPage := t.pages.Get(getPageOf(id)); hasPage {
		if index, isFound := p.findSerial(id.Serial); isFound {
			return (*p.entries)[index], true
		}
	}
	return entry{}, false
}

func (t *entryTable) put(e entry) {
	p, hasPage := t.pages.Get(getPageOf(e.id))
	if !hasPage {
		p = getPageOf(e.id)
		if last := len(t.spares) - 1; last >= 0 {
			p.entries, t.spares = t.spares[last], t.spares[:last]
		} else {
			p.entries = new([]entry)
		}
		t.pages.Set(p)
	}
	if index, isFound := p.findSerial(e.id.Serial); isFound {
		(*p.entries)[index] = e
	} else {
		*p.entries, t.count = slices.Insert(*p.entries, index, e), t.count+1
	}
}

// deleteRange deletes the entries of origin with serials.
func (t *entryTable) deleteRange(origin txn.NodeID, serials txn.SerialRange) {
	t.filterPages(getPageOf(txn.ID{Origin: origin, Serial: serials.Start}), func(p page) bool {
		if p.start.Origin != origin || max(p.start.Serial, serials.Start) >= serials.End {
			return false
		}
		firstIndex, _ := p.findSerial(serials.Start)
		endIndex := firstIndex
		for endIndex < len(*p.entries) && (*p.entries)[endIndex].id.Serial < serials.End {
			endIndex++
		}
		*p.entries = slices.Delete(*p.entries, firstIndex, endIndex)
		return true
	})
}

// deleteExpired deletes the entries whose expiry is at most horizon.
func (t *entryTable) deleteExpired(horizon txn.Time) {
	t.filterPages(page{}, func(p page) bool {
		*p.entries = slices.DeleteFunc(*p.entries, func(e entry) bool { return e.expiry <= horizon })
		return true
	})
}

// filterPages lets filter delete entries of each page from first on, until it returns false.
func (t *entryTable) filterPages(first page, filter func(page) (proceed bool)) {
	var emptied []page
	t.pages.Ascend(first, func(p page) bool {
		previousCount := len(*p.entries)
		proceed := filter(p)
		if t.count -= previousCount - len(*p.entries); len(*p.entries) == 0 {
			emptied = append(emptied, p)
		}
		return proceed
	})
	for _, p := range emptied {
		if t.pages.Delete(p); len(t.spares) < maxSpareCount {
			t.spares = append(t.spares, p.entries)
		}
	}
}

// listEntries returns a copy of the entries, in the order of their IDs.
func (t *entryTable) listEntries() []entry {
	entries := make([]entry, 0, t.count)
	t.pages.Scan(func(p page) bool {
		entries = append(entries, *p.entries...)
		return true
	})
	return entries
}
