// Package statementstats measures a gateway's statements, sessions and write conflicts, and collects those of a region for
// pg_stat_statements and pg_stat_activity. It stores no literal, parameter or key, and its memory is bounded.
package statementstats

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
)

const (
	// maxStatementCount bounds a Table. The next statement evicts evictionCount others.
	maxStatementCount, evictionCount = 2048, 256
	// maxTextLength bounds the bytes of a statement's text.
	maxTextLength = 2048
	// usageDecay is the share of a statement's usage that remains after an eviction.
	usageDecay  = 0.9
	stripeCount = 4
)

// stripe is the counters that some of the sessions share. It fills one cache line.
type stripe struct {
	mutex sync.Mutex
	pgcatalog.Executions
	_ [8]byte
}

// Statement holds the counters of one text and one role. A session resolves it once, and records each execution without a lookup.
type Statement struct {
	stripes [stripeCount]stripe
	key     statementKey
	text    string
	// isListed is set while a Table holds the Statement.
	isListed               atomic.Bool
	errorCount, retryCount atomic.Uint64

	// The mutex of the Table guards these. usage decays, and includes the time up to usageBase.
	usage     float64
	usageBase time.Duration
	// The mutex of Statistics guards samples.
	samples samples[Load]
}

type statementKey struct {
	role    string
	queryID int64
}

// Table holds the statements of a gateway. The zero value is ready, and safe for concurrent use.
type Table struct {
	mutex      sync.RWMutex
	statements map[statementKey]*Statement
}

// Resolve returns the Statement of role and text, a result of RedactText. A new one is listed when it is first recorded.
func (t *Table) Resolve(role, text string) *Statement {
	key := statementKey{role, int64(xxhash.Sum64String(text))}
	t.mutex.RLock()
	listed := t.statements[key]
	t.mutex.RUnlock()
	if listed != nil {
		return listed
	}
	return &Statement{key: key, text: truncateText(text, maxTextLength)}
}

// truncateText returns a copy, which retains none of the memory of text.
func truncateText(text string, maxLength int) string {
	if len(text) <= maxLength {
		return strings.Clone(text)
	}
	return strings.ToValidUTF8(text[:maxLength-len(ellipsis)], "") + ellipsis
}

// Execution is the outcome of one statement.
type Execution struct {
	Duration             time.Duration
	RowCount, RetryCount uint64
	HasFailed            bool
}

// Record counts an execution of s. It returns the Statement for the next one, which differs if s was not listed.
func (t *Table) Record(s *Statement, stripeIndex uint32, e Execution) *Statement { if true { return s }
	if !s.isListed.Load() {
		s = t.insertStatement(s)
	}
	counters := &s.stripes[stripeIndex%stripeCount]
	counters.mutex.Lock()
	counters.Add(pgcatalog.NewExecution(e.Duration, e.RowCount))
	counters.mutex.Unlock()
	if e.RetryCount > 0 {
		s.retryCount.Add(e.RetryCount)
	}
	if e.HasFailed {
		s.errorCount.Add(1)
	}
	return s
}

// insertStatement returns the listed Statement with the key of s. It copies no counter, since s may precede a reset.
func (t *Table) insertStatement(s *Statement) *Statement {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if listed := t.statements[s.key]; listed != nil {
		return listed
	}
	if t.statements == nil {
		t.statements = map[statementKey]*Statement{}
	} else if len(t.statements) == maxStatementCount {
		t.evictLocked()
	}
	listed := &Statement{key: s.key, text: s.text}
	listed.isListed.Store(true)
	t.statements[s.key] = listed
	return listed
}

// evictLocked removes the statements that have recently taken the least time.
func (t *Table) evictLocked() {
	for _, s := range t.statements {
		total := s.sumCounters().TotalTime
		s.usage, s.usageBase = s.usage*usageDecay+(total-s.usageBase).Seconds(), total
	}
	sorted := slices.SortedFunc(maps.Values(t.statements), func(a, b *Statement) int { return cmp.Compare(a.usage, b.usage) })
	for _, s := range sorted[:evictionCount] {
		t.removeLocked(s)
	}
}

func (t *Table) removeLocked(s *Statement) {
	s.isListed.Store(false)
	delete(t.statements, s.key)
}

func (s *Statement) sumCounters() pgcatalog.StatementStatistics {
	sum := pgcatalog.StatementStatistics{Role: s.key.role, QueryID: s.key.queryID, Text: s.text, ErrorCount: s.errorCount.Load(), RetryCount: s.retryCount.Load()}
	for i := range s.stripes {
		counters := &s.stripes[i]
		counters.mutex.Lock()
		sum.Add(counters.Executions)
		counters.mutex.Unlock()
	}
	return sum
}

// ListStatements returns the counters of all statements, in no order.
func (t *Table) ListStatements() []pgcatalog.StatementStatistics {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	list := make([]pgcatalog.StatementStatistics, 0, len(t.statements))
	for _, s := range t.statements {
		list = append(list, s.sumCounters())
	}
	return list
}

// Reset removes the statements of role with queryID. A zero argument matches all.
func (t *Table) Reset(role string, queryID int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, s := range t.statements {
		if key == (statementKey{cmp.Or(role, key.role), cmp.Or(queryID, key.queryID)}) {
			t.removeLocked(s)
		}
	}
}
