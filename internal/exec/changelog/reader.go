package changelog

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	pollInterval               = 20 * time.Millisecond
	probeTimeout, fetchTimeout = 500 * time.Millisecond, 2 * time.Second
	// stallTimeout is the time without progress after which a Reader looks for replicas that are ahead.
	stallTimeout = time.Second
	// maxIncompletePlanCount is the number of consecutive failures of planSources after which Next returns ErrUnavailable.
	maxIncompletePlanCount = 60
	// valueWaitTimeout bounds the wait for a silent or lagging node that may have the personal values which the others lack.
	valueWaitTimeout = 20 * time.Second
)

var (
	// ErrNotRetained means that no node of the region has the next changes of some bucket, or ever will.
	ErrNotRetained = errors.New("no node of the region retains the next changes")
	// ErrUnavailable means that only nodes that are unreachable or behind may have them.
	ErrUnavailable = errors.New("no reachable node of the region has the next changes")
)

// source is the part of a Reader's buckets that one node supplies.
type source struct {
	node    txn.NodeID
	buckets placement.BucketSet
	// changes is those above the Reader's cursor, up to through.
	changes []Change
	through Cursor
	// hasFailed means that the node has not answered, does not cover the buckets above through, or has lost their values.
	hasFailed bool
	// lacksValues is that of its last Page.
	lacksValues bool
}

// Reader merges the changes that the nodes of a region have. It is not goroutine-safe, and needs no closing.
type Reader struct {
	client *Client
	// request.After is the end of the last Page.
	request Request
	sources []*source
}

// OpenReader returns a Reader of the changes that request selects.
func (c *Client) OpenReader(request Request) *Reader { return &Reader{client: c, request: request} }

// IsNotRetained reports whether a Reader of request would fail with ErrNotRetained. It asks other nodes only if this one lacks
// the changes of its own buckets.
func (c *Client) IsNotRetained(ctx context.Context, request Request) bool {
	request.isProbe = true
	if own := c.store.Read(request); !own.IsFinal || !own.Buckets.IsEmpty() {
		return false
	}
	return errors.Is(c.OpenReader(request).planSources(ctx), ErrNotRetained)
}

// Next waits until the stream has advanced, and returns the Page that follows the last one, which may have no Changes. It
// replaces nodes that fail, lag or lose their buckets. After an error it may be called again.
func (r *Reader) Next(ctx context.Context) (Page, error) {
	plannedAt, incompleteCount := time.Now(), 0
	for ctx.Err() == nil {
		delay := pollInterval
		if r.sources == nil {
			err := r.planSources(ctx)
			if plannedAt = time.Now(); err == nil {
				incompleteCount = 0
			} else if incompleteCount++; errors.Is(err, ErrNotRetained) || incompleteCount == maxIncompletePlanCount {
				return Page{}, err
			}
		}
		if r.sources == nil {
			delay = min(time.Duration(incompleteCount)*pollInterval, probeTimeout)
		} else if through, isBlocked := r.fetchChanges(ctx); r.request.After.Less(through) {
			return r.takePage(through), nil
		} else if isBlocked || time.Since(plannedAt) > stallTimeout {
			r.sources = nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return Page{}, ctx.Err()
}

// planSources assigns each bucket to the first node that has advanced beyond the cursor, or else to the first that may.
// Among the former, it prefers one that has the personal values.
func (r *Reader) planSources(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	nodes, probe := r.client.listNodes(), r.request
	probe.isProbe = true
	replies := make([]Page, len(nodes))
	var group sync.WaitGroup
	for i, node := range nodes {
		group.Go(func() {
			if reply, err := r.client.fetchPage(ctx, node, probe); err == nil {
				replies[i] = reply
			}
		})
	}
	group.Wait()
	var sources []*source
	unassigned, isFinal := r.request.Buckets, true
	for _, needs := range []struct{ progress, values bool }{{true, true}, {true, false}, {false, false}} {
		for i, reply := range replies {
			isFinal = isFinal && reply.IsFinal
			isEligible := (!needs.progress || probe.After.Less(reply.Through)) && (!needs.values || !reply.lacksValues)
			if buckets := unassigned.Intersect(reply.Buckets); !buckets.IsEmpty() && isEligible {
				sources, unassigned = append(sources, &source{node: nodes[i], buckets: buckets, through: probe.After, lacksValues: reply.lacksValues}), unassigned.Subtract(buckets)
			}
		}
	}
	switch {
	case unassigned.IsEmpty() && r.request.HasValues && r.client.awaitsValues(sources, replies):
		return ErrUnavailable
	case unassigned.IsEmpty():
		r.sources = sources
		return nil
	case isFinal:
		return ErrNotRetained
	}
	return ErrUnavailable
}

// awaitsValues reports whether one of sources lacks values that a node without progress may have, until valueWaitTimeout has passed.
// That state belongs to c, because a consumer may replace its Reader meanwhile.
func (c *Client) awaitsValues(sources []*source, replies []Page) bool {
	if !slices.ContainsFunc(sources, func(s *source) bool { return s.lacksValues }) {
		c.valueWaitStart.Store(nil)
		return false
	}
	c.valueWaitStart.CompareAndSwap(nil, new(time.Now()))
	startedAt := c.valueWaitStart.Load()
	return (startedAt == nil || time.Since(*startedAt) < valueWaitTimeout) &&
		slices.ContainsFunc(replies, func(reply Page) bool { return !reply.IsFinal && !reply.lacksValues })
}

// fetchChanges asks the sources that have few changes left for more. It returns the cursor that all have reached, and whether
// one at that cursor has failed.
func (r *Reader) fetchChanges(ctx context.Context) (through Cursor, isBlocked bool) {
	const maxBufferedCount = 1024
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, s := range r.sources {
		if s.hasFailed || len(s.changes) > maxBufferedCount || measureChanges(s.changes) > pageBytes {
			continue
		}
		group.Go(func() {
			request := r.request
			request.After, request.Buckets = s.through, s.buckets
			page, err := r.client.fetchPage(ctx, s.node, request)
			if s.hasFailed = err != nil || page.Buckets != s.buckets || page.lacksValues && !s.lacksValues; s.hasFailed {
				return
			}
			if s.lacksValues && !page.lacksValues {
				r.client.valueWaitStart.Store(nil)
			}
			if s.through, s.lacksValues = page.Through, page.lacksValues; len(s.changes) == 0 {
				s.changes = page.Changes
			} else {
				s.changes = append(s.changes, page.Changes...)
			}
		})
	}
	group.Wait()
	lowest := r.sources[0]
	for _, s := range r.sources {
		if order := s.through.Compare(lowest.through); order < 0 || order == 0 && s.hasFailed {
			lowest = s
		}
	}
	return lowest.through, lowest.hasFailed
}

func measureChanges(changes []Change) (byteCount int) {
	const maxOverheadBytes = 32
	for i := range changes {
		byteCount += maxOverheadBytes + len(changes[i].Key) + len(changes[i].Row) + len(changes[i].Previous)
	}
	return byteCount
}

func (r *Reader) takePage(through Cursor) Page {
	lists := make([][]Change, len(r.sources))
	for i, s := range r.sources {
		lists[i], s.changes = SplitChanges(s.changes, through)
	}
	r.request.After = through
	return Page{Buckets: r.request.Buckets, Through: through, Changes: MergeChanges(lists)}
}

// SplitChanges returns the sorted changes that through covers, and the rest.
func SplitChanges(changes []Change, through Cursor) (covered, rest []Change) {
	count := sort.Search(len(changes), func(index int) bool { return through.Less(changes[index].GetCursor()) })
	return changes[:count:count], changes[count:]
}

// MergeChanges merges one or more sorted lists.
func MergeChanges(lists [][]Change) []Change {
	if len(lists) == 1 {
		return lists[0]
	}
	left, right := MergeChanges(lists[:len(lists)/2]), MergeChanges(lists[len(lists)/2:])
	merged := make([]Change, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if right[0].GetCursor().Less(left[0].GetCursor()) {
			left, right = right, left
		}
		merged, left = append(merged, left[0]), left[1:]
	}
	return append(append(merged, left...), right...)
}
