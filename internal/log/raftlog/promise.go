package raftlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// promiseSaveInterval is the shortest time between two Jobs that write the recorded promises.
	promiseSaveInterval = 200 * time.Millisecond
	// maxPromiseRecords bounds the replicas of other nodes whose promises a Store records.
	maxPromiseRecords = 1 << 12
)

// Promise is what a replica has told others that it stores durably: its newest vote and
// acknowledgement. Other nodes record it. A replica whose log does not cover one of its own promises
// has lost data.
type Promise struct {
	term uint64
	// vote is the candidate that the replica voted for in term, or 0.
	vote uint64
	// index is the highest entry that it acknowledged in term. entryTerm is that entry's term, or 0
	// if the entry was truncated by then.
	index, entryTerm uint64
}

// Encode appends p to w.
func (p Promise) Encode(w *codec.Writer) {
	w.PutUint(p.term)
	w.PutUint(p.vote)
	w.PutUint(p.index)
	w.PutUint(p.entryTerm)
}

// DecodePromise reverses Promise.Encode.
func DecodePromise(r *codec.Reader) Promise {
	return Promise{term: r.GetUint(), vote: r.GetUint(), index: r.GetUint(), entryTerm: r.GetUint()}
}

// merge returns the promise that implies both p and other, which are of one replica.
func (p Promise) merge(other Promise) Promise {
	if other.term > p.term {
		return other
	}
	if other.term == p.term {
		p.vote = cmp.Or(p.vote, other.vote)
		if other.index > p.index {
			p.index, p.entryTerm = other.index, other.entryTerm
		}
	}
	return p
}

// coversPromise reports whether the log is at least as new as it was when its replica made p. Within
// one term a replica never changes its vote or an entry that it has acknowledged.
func (l *groupLog) coversPromise(p Promise) bool {
	if l.state.term != p.term {
		return l.state.term > p.term
	}
	if (p.vote != 0 && p.vote != l.state.vote) || p.index > l.getLastIndex() {
		return false
	}
	entryTerm, err := l.Term(p.index)
	return err != nil || p.entryTerm == 0 || entryTerm == p.entryTerm
}

// promiseRecord is the newest known promise of one replica on another node.
type promiseRecord struct {
	node    txn.NodeID
	group   GroupID
	promise Promise
}

func (record promiseRecord) encode(w *codec.Writer) {
	w.PutUint(uint64(record.node))
	w.PutUint(uint64(record.group))
	record.promise.Encode(w)
}

func decodePromiseRecord(r *codec.Reader) promiseRecord {
	return promiseRecord{node: txn.NodeID(r.GetUint()), group: GroupID(r.GetUint()), promise: DecodePromise(r)}
}

// promiseTable holds the records of a Store. They are written with other changes and never cause a Job.
type promiseTable struct {
	// records is ordered by node and group.
	records   []promiseRecord
	isChanged bool
	savedAt   txn.Time
	// isDiskOld is set once one group of the Store has broken a promise. The others may have lost data too.
	isDiskOld bool
}

// IsDiskOld reports whether a group has broken a promise since Open.
func (s *Store) IsDiskOld() bool { return s.promises.isDiskOld }

// RecordPromise records a promise of the replica of group on node, and returns the newest one known.
func (s *Store) RecordPromise(node txn.NodeID, group GroupID, promise Promise) Promise {
	table := &s.promises
	index, isKnown := slices.BinarySearchFunc(table.records, promiseRecord{node: node, group: group}, func(a, b promiseRecord) int {
		return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.group, b.group))
	})
	if !isKnown {
		if len(table.records) >= maxPromiseRecords {
			return promise
		}
		table.records = slices.Insert(table.records, index, promiseRecord{node: node, group: group})
	}
	record := &table.records[index]
	if merged := record.promise.merge(promise); merged != record.promise {
		record.promise, table.isChanged = merged, true
	}
	return record.promise
}

// takeRecords returns the records that a Job must write: all of them or none.
func (table *promiseTable) takeRecords(now txn.Time, startsSegment bool) []promiseRecord {
	isDue := table.isChanged && now.HasElapsed(table.savedAt, promiseSaveInterval)
	if !isDue && !startsSegment {
		return nil
	}
	table.isChanged, table.savedAt = false, now
	return table.records
}
