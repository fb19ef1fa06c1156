package statementstats

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	// SampleInterval is the period of Statistics.TakeSample. A rate covers one to two of them.
	SampleInterval = 5 * time.Second
	// A Top has the busiestCount statements that take the most time now, and the slowestCount others with the highest mean.
	busiestCount, slowestCount = 12, 4
	topTableCount              = 8
	maxTopTextLength           = 512
)

// samples holds the values of a counter at the last two calls of Statistics.TakeSample.
type samples[T any] struct{ older, newer T }

func (s *samples[T]) add(current T) { s.older, s.newer = s.newer, current }

// Load is the work of a statement: a total, or a rate for each second.
type Load struct {
	Calls   float64 `json:"calls"`
	Seconds float64 `json:"seconds"`
	Retries float64 `json:"retries"`
	Errors  float64 `json:"errors"`
}

func (l Load) addScaled(other Load, factor float64) Load {
	return Load{l.Calls + factor*other.Calls, l.Seconds + factor*other.Seconds, l.Retries + factor*other.Retries, l.Errors + factor*other.Errors}
}

func (l Load) getMeanSeconds() float64 { return l.Seconds / max(l.Calls, 1) }

// TopStatement describes a statement of all roles.
type TopStatement struct {
	QueryID    int64   `json:"query_id,string"`
	Text       string  `json:"text"`
	Total      Load    `json:"total"`
	Rate       Load    `json:"per_second"`
	MaxSeconds float64 `json:"max_seconds"`
}

// TopTable counts the attempts that conflicted on a table or its indexes.
type TopTable struct {
	Name          string  `json:"name"`
	ConflictCount uint64  `json:"conflicts"`
	ConflictRate  float64 `json:"conflicts_per_second"`
}

// Top is the statements and tables of a gateway or a region that most need attention, in descending order.
type Top struct {
	Statements []TopStatement `json:"top_statements,omitempty"`
	Tables     []TopTable     `json:"contended_tables,omitempty"`
}

// Statistics is all counters of a gateway. The zero value is ready, and safe for concurrent use.
type Statistics struct {
	Table      Table
	Contention Contention

	mutex       sync.Mutex
	sampleTimes samples[time.Duration]
}

func (s *Statement) describeLoad() TopStatement {
	sum := s.sumCounters()
	total := Load{float64(sum.CallCount), sum.TotalTime.Seconds(), float64(sum.RetryCount), float64(sum.ErrorCount)}
	return TopStatement{QueryID: sum.QueryID, Text: sum.Text, Total: total, MaxSeconds: sum.MaxTime.Seconds()}
}

// TakeSample advances the start of the interval that rates cover. now is from requeststats.ReadClock.
func (s *Statistics) TakeSample(now time.Duration) {
	defer s.lockAll()()
	s.sampleTimes.add(now)
	for _, statement := range s.Table.statements {
		statement.samples.add(statement.describeLoad().Total)
	}
	for _, counter := range s.Contention.relations {
		counter.samples.add(counter.conflictCount)
	}
}

// lockAll locks the samples and both maps. Sessions can still resolve and record statements.
func (s *Statistics) lockAll() (unlock func()) {
	s.mutex.Lock()
	s.Table.mutex.RLock()
	s.Contention.mutex.Lock()
	return func() {
		s.Contention.mutex.Unlock()
		s.Table.mutex.RUnlock()
		s.mutex.Unlock()
	}
}

// ListTop returns the Top of the gateway. It has no tables if definitions is nil.
func (s *Statistics) ListTop(definitions *catalog.Catalog, now time.Duration) Top {
	var all Top
	unlock := s.lockAll()
	frequency := 1 / max(now-s.sampleTimes.older, time.Millisecond).Seconds()
	for _, statement := range s.Table.statements {
		described := statement.describeLoad()
		described.Rate = Load{}.addScaled(described.Total.addScaled(statement.samples.older, -1), frequency)
		all.Statements = append(all.Statements, described)
	}
	addRelation := func(table *catalog.Table, id txn.RelationID) {
		if counter := s.Contention.relations[id]; counter != nil {
			rate := float64(counter.conflictCount-counter.samples.older) * frequency
			all.Tables = append(all.Tables, TopTable{table.Schema + "." + table.Name, counter.conflictCount, rate})
		}
	}
	if definitions != nil {
		for _, table := range definitions.ListTables() {
			addRelation(table, table.ID)
			for _, index := range table.Indexes {
				addRelation(table, index.ID)
			}
		}
	}
	unlock()
	return MergeTops(all)
}

// MergeTops sums the elements of tops by statement and by table, and returns the greatest.
func MergeTops(tops ...Top) (merged Top) {
	for _, top := range tops {
		merged.Statements, merged.Tables = append(merged.Statements, top.Statements...), append(merged.Tables, top.Tables...)
	}
	statements := mergeByKey(merged.Statements, func(s *TopStatement) int64 { return s.QueryID }, func(sum, s *TopStatement) {
		sum.Total, sum.Rate, sum.MaxSeconds = sum.Total.addScaled(s.Total, 1), sum.Rate.addScaled(s.Rate, 1), max(sum.MaxSeconds, s.MaxSeconds)
	})
	slices.SortFunc(statements, func(a, b TopStatement) int {
		return cmp.Or(cmp.Compare(b.Rate.Seconds, a.Rate.Seconds), cmp.Compare(b.Total.Seconds, a.Total.Seconds))
	})
	slices.SortStableFunc(statements[min(len(statements), busiestCount):], func(a, b TopStatement) int {
		return cmp.Compare(b.Total.getMeanSeconds(), a.Total.getMeanSeconds())
	})
	statements = statements[:min(len(statements), busiestCount+slowestCount)]
	for i := range statements {
		statements[i].Text = truncateText(statements[i].Text, maxTopTextLength)
	}
	tables := mergeByKey(merged.Tables, func(t *TopTable) string { return t.Name }, func(sum, t *TopTable) {
		sum.ConflictCount, sum.ConflictRate = sum.ConflictCount+t.ConflictCount, sum.ConflictRate+t.ConflictRate
	})
	slices.SortFunc(tables, func(a, b TopTable) int {
		return cmp.Or(cmp.Compare(b.ConflictRate, a.ConflictRate), cmp.Compare(b.ConflictCount, a.ConflictCount), cmp.Compare(a.Name, b.Name))
	})
	return Top{statements, tables[:min(len(tables), topTableCount)]}
}

// mergeByKey adds each element to the first one with its key, and returns those. It reuses the memory of elements.
func mergeByKey[T any, K comparable](elements []T, getKey func(*T) K, add func(sum, element *T)) []T {
	merged, indexes := elements[:0], map[K]int{}
	for _, element := range elements {
		if index, isKnown := indexes[getKey(&element)]; isKnown {
			add(&merged[index], &element)
		} else {
			indexes[getKey(&element)] = len(merged)
			merged = append(merged, element)
		}
	}
	return merged
}
