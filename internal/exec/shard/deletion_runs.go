package shard

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// minRunKeyCount is the length from which a deletionRun is worth a scan, and the Limit of each of its pages.
	minRunKeyCount      = 256
	maxFinishedRunCount = 1024
)

// deletionRun is keys of one relation that were deleted in ascending order. Rows may remain between them.
type deletionRun struct {
	first, last txn.Key
	keyCount    int
}

// deletionRuns finds bulk deletions, so that ScanDeletions can record their deletedSpans before a client has to.
type deletionRuns struct {
	current  map[relationKey]*deletionRun
	finished []deletionRun
}

// addKey is called under the write latch when key is deleted.
func (r *deletionRuns) addKey(key txn.Key) {
	run := r.current[getRelationKey(key)]
	if run == nil {
		if r.current == nil {
			r.current = map[relationKey]*deletionRun{}
		}
		run = &deletionRun{first: slices.Clone(key)}
		r.current[getRelationKey(key)] = run
	}
	if bytes.Compare(key, run.last) < 0 {
		r.finishIfLong(run)
		run.first, run.keyCount = append(run.first[:0], key...), 0
	}
	run.last, run.keyCount = append(run.last[:0], key...), run.keyCount+1
}

// finishIfLong continues run from its last key, so that the spans of its parts leave no gap.
func (r *deletionRuns) finishIfLong(run *deletionRun) {
	if run.keyCount >= minRunKeyCount && len(r.finished) < maxFinishedRunCount {
		r.finished = append(r.finished, *run)
		*run = deletionRun{first: slices.Clone(run.last), last: slices.Clone(run.last)}
	}
}

func (s *versionStore) takeDeletionRuns() (runs []deletionRun) {
	s.latch.beginRead()
	defer s.latch.endRead()
	s.deleted.mutex.Lock()
	defer s.deleted.mutex.Unlock()
	for _, run := range s.deleted.runs.current {
		s.deleted.runs.finishIfLong(run)
	}
	runs, s.deleted.runs.finished = s.deleted.runs.finished, nil
	return runs
}

// ScanDeletions passes the keys of the bulk deletions since its last call, so that later scans skip them. It changes no
// result, and any goroutine may call it at any time.
func (e *Engine) ScanDeletions() {
	for _, home := range e.homes {
		for _, run := range home.rows.takeDeletionRuns() {
			e.scanRun(run)
		}
	}
}

// scanRun examines at most about twice as many keys as run has deleted.
func (e *Engine) scanRun(run deletionRun) {
	request := ReadRequest{Span: txn.Span{Start: run.first, End: run.last.GetSuccessor()}, Mode: ReadGuessing, Limit: minRunKeyCount}
	request.Position.Era = e.GetFrontier(run.first.GetHome()).Era
	for keyCount := 0; keyCount < 2*run.keyCount && request.Span.Start != nil; keyCount += request.Limit {
		page, _ := e.TryRead(&request)
		request.Span.Start = page.Resume
	}
}
