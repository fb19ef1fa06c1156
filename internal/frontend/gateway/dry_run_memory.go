package gateway

import (
	"sync"

	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/smallmap"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/readclient"
)

// maxRetainedReadCount bounds the capacity of the lists that a pool keeps.
const maxRetainedReadCount = 12

// dryRunMemory is what the dry runs of one attempt need until its record is submitted. The next attempt of any session
// then reuses it while it is in the processor's cache.
type dryRunMemory struct {
	observations workspace.Observations
	// reads has the elements that allocateReads has returned.
	reads []readclient.SpeculativeRead
}

var dryRunMemories = sync.Pool{New: func() any {
	return &dryRunMemory{reads: make([]readclient.SpeculativeRead, 0, maxRetainedReadCount)}
}}

// allocateReads returns an empty list with capacity. A nil *guessedRows takes it from the heap.
func (g *guessedRows) allocateReads(capacity int) []readclient.SpeculativeRead {
	if g == nil || g.memory == nil || len(g.memory.reads)+capacity > cap(g.memory.reads) {
		return make([]readclient.SpeculativeRead, 0, capacity)
	}
	start := len(g.memory.reads)
	g.memory.reads = g.memory.reads[:start+capacity]
	return g.memory.reads[start : start : start+capacity]
}

// releaseMemory ends the use of the observations and the pages of g.
func (g *guessedRows) releaseMemory() {
	m := g.memory
	if m == nil {
		return
	}
	g.pages.reads = smallmap.Map[pageKey, *readclient.SpeculativeRead]{}
	clear(m.reads)
	m.reads, g.memory, g.observations = m.reads[:0], nil, nil
	m.observations.Reset()
	dryRunMemories.Put(m)
}

// startObserving gives g the observations, which charge account, and the memory for its reads.
func (g *guessedRows) startObserving(account *memory.Account) {
	g.memory = dryRunMemories.Get().(*dryRunMemory)
	g.observations = &g.memory.observations
	g.observations.Memory = account
}

// sendAllocatedReads is sendSpeculativeReads for a result of g.allocateReads. After an error, callbacks may still write to those.
func (r *snapshotReader) sendAllocatedReads(g *guessedRows, reads []readclient.SpeculativeRead) error {
	err := r.sendSpeculativeReads(reads)
	if err != nil && g != nil {
		g.memory = nil
	}
	return err
}
