package shard

import (
	"strings"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxErasedPartitionCount bounds an erasureTrace.
const maxErasedPartitionCount = 1 << 16

// erasureTrace lists the partitions that erasures have reached from the start of era on. The earlier owner of a moved row has
// versions that this node lacks, and may serve their values only outside those. The latch guards it.
type erasureTrace struct {
	era txn.Era
	// isErased is indexed by getPartitionKey. It is nil if the trace is incomplete.
	isErased map[string]bool
}

// TraceErasures enables mode ReadErasureTrace for era, which the region's home has not entered. An era of 0 ends that.
func (e *Engine) TraceErasures(era txn.Era) {
	home := e.lockHome(e.region)
	defer home.mutex.Unlock()
	home.rows.latch.beginWrite()
	defer home.rows.latch.endWrite()
	if home.rows.erasures = (erasureTrace{era: era}); era > 0 {
		home.rows.erasures.isErased = map[string]bool{}
	}
}

func (t *erasureTrace) addSpan(span txn.Span) {
	if t.isErased == nil {
		return
	}
	if partition := getPartitionKey(span); partition == "" || len(t.isErased) == maxErasedPartitionCount {
		t.isErased = nil
	} else {
		t.isErased[strings.Clone(partition)] = true // partition is a view of span
	}
}

// readErasureTrace answers a request with mode ReadErasureTrace, for which no erasure is pending.
func (e *homeEngine) readErasureTrace(request *ReadRequest) (result ReadResult) {
	t, partition := &e.rows.erasures, getPartitionKey(request.Span)
	if t.isErased == nil || t.era != request.Position.Era || partition == "" || t.isErased[partition] {
		result.Position = e.frontier.GetLastPosition()
	}
	return result
}
