package main

import (
	"cmp"
	"slices"
)

const homeCount, keysPerHome = 2, 6

// rowKey numbers the rows of all homes.
type rowKey int

func (k rowKey) getHome() int { return int(k) / keysPerHome }

type seal struct{ era, time int }

func (s seal) compare(other seal) int {
	return cmp.Or(cmp.Compare(s.era, other.era), cmp.Compare(s.time, other.time))
}

func (s seal) isBelow(other seal) bool { return s.compare(other) < 0 }

// crossBorderTieBreak exceeds the tie-break of every single-home record.
const crossBorderTieBreak = 1 << 20

type position struct {
	seal
	tieBreak int
}

func compareRecords(a, b *record) int {
	return cmp.Or(a.position.compare(b.position.seal), cmp.Compare(a.position.tieBreak, b.position.tieBreak))
}

type accessMode int

const (
	readRow accessMode = iota
	// updateRow assigns the row, unless the values that the program has read select the other branch.
	updateRow
	// addToRow is a bounded add. The program ends if the row would become negative.
	addToRow
)

type access struct {
	key   rowKey
	mode  accessMode
	delta int
}

type write struct {
	key     rowKey
	value   int
	isDelta bool
}

// outcome is the effect of a program and the result for its client.
type outcome struct {
	writes []write
	result int
}

func (o outcome) isEqual(other outcome) bool {
	return o.result == other.result && slices.Equal(o.writes, other.writes)
}

// interval bounds a row behind pending adds.
type interval struct{ low, high int }

// computeSlack returns how far the row may move without changing the guard of an add of delta. It is negative if the guard is undecided.
func (i interval) computeSlack(delta int) int { return max(i.low+delta, -(i.high+delta)-1) }

// record is one transaction.
type record struct {
	accesses []access
	// isSpan is set if the record declares a range, which covers its whole home, instead of its keys.
	isSpan, isCrossBorder bool
	position              position

	// era, frontiers and inputs describe the gateway's reads. speculation is nil if it has no write set.
	era         int
	frontiers   [homeCount]seal
	inputs      []interval
	speculation *outcome

	// logged is set if the log holds a single-home record as a write set.
	logged *outcome
	// These count the homes whose logs have accepted a cross-border record, and those that hold a verdict for it.
	acceptedCount, verdictCount int
}

func (r *record) listHomes() (homes []int) {
	for _, a := range r.accesses {
		homes = append(homes, a.key.getHome())
	}
	slices.Sort(homes)
	return slices.Compact(homes)
}

// runProgram executes r in era. inputs is parallel to r.accesses, and decides each guard.
func (r *record) runProgram(era int, inputs []interval) outcome {
	o := outcome{result: era}
	for i, a := range r.accesses {
		if a.mode == addToRow {
			if inputs[i].low+a.delta < 0 {
				break
			}
			o.writes = append(o.writes, write{a.key, a.delta, true})
		} else if o.result = (o.result*31 + inputs[i].low + 1) % 41; a.mode == updateRow && o.result%4 != 0 {
			o.writes = append(o.writes, write{a.key, o.result, false})
		}
	}
	return o
}

// listDeclaredWrites returns every write that r may make. The values of the assignments are meaningless.
func (r *record) listDeclaredWrites() (writes []write) {
	for _, a := range r.accesses {
		if a.mode != readRow {
			writes = append(writes, write{a.key, a.delta, a.mode == addToRow})
		}
	}
	return writes
}
