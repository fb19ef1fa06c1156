package eval

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// ModificationLog lists the rows that a transaction has updated or deleted while one of its locking queries is open.
// As in PostgreSQL, such a query omits the rows that were modified between its start and their fetch. A nil log records nothing.
type ModificationLog struct {
	entries []modification
	// lastNumbers maps a key to the 1-based number of its last entry.
	lastNumbers map[string]int
}

type modification struct {
	key            string
	previousNumber int
}

// LockedRow is a table row from which a row of a cursor or a suspended portal derives.
type LockedRow struct {
	Key txn.Key
	// AffectsOtherRows means that omitting it would do more than remove that result row, as under LIMIT.
	AffectsOtherRows bool
}

// NewModificationLog returns an empty log.
func NewModificationLog() *ModificationLog { return &ModificationLog{lastNumbers: map[string]int{}} }

// AddKey records an update or a deletion of the row at key.
func (l *ModificationLog) AddKey(key txn.Key) {
	if l != nil {
		text := string(key)
		l.entries = append(l.entries, modification{text, l.lastNumbers[text]})
		l.lastNumbers[text] = len(l.entries)
	}
}

// CountEntries returns the index of the next entry.
func (l *ModificationLog) CountEntries() int {
	if l == nil {
		return 0
	}
	return len(l.entries)
}

// IsModifiedSince reports whether an entry at startIndex or later has key.
func (l *ModificationLog) IsModifiedSince(key txn.Key, startIndex int) bool {
	return l.lastNumbers[string(key)] > startIndex
}

// HashKeys returns an order-independent digest of the entries from startIndex that belong to relations.
func (l *ModificationLog) HashKeys(startIndex int, relations []txn.RelationID) (digest uint64) {
	for index := startIndex; index < l.CountEntries(); index++ {
		if key := txn.Key(l.entries[index].key); slices.Contains(relations, key.GetRelation()) {
			digest += xxhash.Sum64(key)
		}
	}
	return digest
}

// truncateEntries keeps the first entryCount entries.
func (l *ModificationLog) truncateEntries(entryCount int) {
	for last := l.CountEntries() - 1; last >= entryCount; last-- {
		l.lastNumbers[l.entries[last].key] = l.entries[last].previousNumber
		l.entries = l.entries[:last]
	}
}
