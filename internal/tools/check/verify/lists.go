package verify

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// listChecker checks the list-append workload. Lists only grow and elements are unique, so a list's
// final value is the order of its writes, and a read's length says which write it saw and which it
// missed. The transactions are serializable if the resulting dependencies have no cycle.
type listChecker struct {
	Report
	history *history.History
	// writers holds, for each list, the operation that appended each of its final elements.
	writers map[string][]*history.Operation
	// keys holds the list in which each element ended.
	keys  map[int64]string
	graph graph
}

func (r Report) checkLists(h *history.History) {
	c := listChecker{
		Report: r, history: h, writers: map[string][]*history.Operation{}, keys: map[int64]string{}, graph: make(graph, len(h.Operations)),
	}
	operations := selectOperations(h, history.KindLists)
	if !c.findWriters(operations) {
		return
	}
	for _, o := range operations {
		c.checkAppends(o)
		c.checkReads(o)
	}
	if c.checkAcyclic(Serializable) {
		c.addSessionEdges(operations)
		c.checkAcyclic(Sessions)
	}
}

// findWriters reports whether every final element was appended by a client, and appears once.
func (c *listChecker) findWriters(operations []*history.Operation) bool {
	appenders := map[int64]*history.Operation{}
	for _, o := range operations {
		for _, step := range o.Steps {
			if step.Element != 0 {
				appenders[step.Element] = o
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(c.history.Final.Lists)) {
		var previous, previousWithToken *history.Operation
		for _, element := range c.history.Final.Lists[key] {
			writer := appenders[element]
			if !c.Check(Serializable, writer != nil, "list %s holds %d, which no client appended", key, element) ||
				!c.Check(Atomicity, c.keys[element] == "", "element %d of %v was appended twice", element, writer) {
				return false
			}
			c.keys[element], c.writers[key] = key, append(c.writers[key], writer)
			if previous != nil {
				c.graph.addEdge(previous.Index, writer.Index, writeWrite, key)
			}
			if previous = writer; !hasPosition(writer) {
				continue
			}
			if earlier := previousWithToken; earlier != nil && earlier != writer {
				c.Check(Sessions, earlier.Token < writer.Token, "%v wrote %s before %v, but their tokens are %s and %s",
					earlier, key, writer, earlier.Token, writer.Token)
			}
			previousWithToken = writer
		}
	}
	return true
}

// hasPosition reports whether the token of o, a write, is known to be its position.
func hasPosition(o *history.Operation) bool { return o.Outcome == history.Committed && o.Token != "" }

func hasAppends(o *history.Operation) bool {
	return slices.ContainsFunc(o.Steps, func(step history.Step) bool { return step.Element != 0 })
}

// isStaleRead reports whether o has opted out of the session promise.
func isStaleRead(o *history.Operation) bool { return o.ReadMode == history.ModeStale && !hasAppends(o) }

func (c *listChecker) checkAppends(o *history.Operation) {
	presentCount, appendCount := 0, 0
	for _, step := range o.Steps {
		if step.Element == 0 {
			continue
		}
		appendCount++
		// A routine chooses a key from what it reads, so only its result names the keys for certain.
		if key := c.keys[step.Element]; key == step.Key || key != "" && o.Outcome != history.Committed {
			presentCount++
		}
	}
	if o.Form == history.FormDeferred {
		parent := c.history.Operations[o.Parent]
		isQueued := c.keys[parent.Steps[0].Element] != ""
		c.Check(Atomicity, isQueued == (presentCount > 0), "the call that %v deferred ran %d times; its own append took effect: %v", parent, presentCount, isQueued)
		c.graph.addEdge(parent.Index, o.Index, writeRead, "the deferred call")
	} else if appendCount > 0 {
		c.checkOutcome(o, presentCount, appendCount)
	}
}

func (c *listChecker) checkReads(o *history.Operation) {
	ownElements := map[string][]int64{}
	var bounds snapshotBounds
	for _, step := range o.Steps {
		own := ownElements[step.Key]
		if step.Element != 0 {
			ownElements[step.Key] = append(own, step.Element)
			continue
		}
		// length counts the elements that other transactions appended.
		length, final := len(step.List)-len(own), c.history.Final.Lists[step.Key]
		if !c.Check(Serializable, length >= 0 && slices.Equal(step.List[length:], own),
			"%v read %s as %v after it had appended %v", o, step.Key, step.List, own) ||
			!c.Check(Serializable, length <= len(final) && slices.Equal(step.List[:length], final[:length]),
				"%v read %s as %v, which is not a prefix of its final value %v", o, step.Key, step.List, final) ||
			o.Outcome != history.Committed {
			continue
		}
		seen, missed := c.writers[step.Key][:length], c.writers[step.Key][length:]
		if len(seen) > 0 {
			c.Check(Serializable, seen[length-1] != o, "%v read its own later append to %s", o, step.Key)
			c.graph.addEdge(seen[length-1].Index, o.Index, writeRead, step.Key)
		}
		if len(missed) > 0 {
			c.graph.addEdge(o.Index, missed[0].Index, readWrite, step.Key)
		}
		c.checkMissedWrites(o, step.Key, missed)
		bounds.addRead(o, seen, missed)
	}
	if bounds.newestSeen != nil && bounds.oldestMissed != nil {
		c.Check(Sessions, bounds.newestSeen.Token < bounds.oldestMissed.Token,
			"%v saw %v but missed %v, whose token is lower", o, bounds.newestSeen, bounds.oldestMissed)
	}
}

// snapshotBounds holds the writes between which a transaction must lie in the order of tokens. That
// order is total, so it exposes a broken snapshot even if no dependency closes a cycle around it.
type snapshotBounds struct{ newestSeen, oldestMissed *history.Operation }

func (b *snapshotBounds) addRead(reader *history.Operation, seen, missed []*history.Operation) {
	for _, w := range seen {
		if hasPosition(w) && (b.newestSeen == nil || w.Token > b.newestSeen.Token) {
			b.newestSeen = w
		}
	}
	for _, w := range missed {
		if w != reader && hasPosition(w) && (b.oldestMissed == nil || w.Token < b.oldestMissed.Token) {
			b.oldestMissed = w
		}
	}
}

// checkMissedWrites checks that neither the token nor the read mode of o required it to see one of missed.
func (c *listChecker) checkMissedWrites(o *history.Operation, key string, missed []*history.Operation) {
	find := func(isRequired func(*history.Operation) bool) *history.Operation {
		if index := slices.IndexFunc(missed, isRequired); index >= 0 {
			return missed[index]
		}
		return nil
	}
	if !isStaleRead(o) && o.TokenBefore != "" {
		writer := find(func(w *history.Operation) bool { return hasPosition(w) && w.Token <= o.TokenBefore })
		c.Check(Sessions, writer == nil, "%v had token %s, but missed the append to %s of %v at or below it", o, o.TokenBefore, key, writer)
	}
	if o.ReadMode == history.ModeFresh && !hasAppends(o) {
		writer := find(func(w *history.Operation) bool {
			return w.Outcome == history.Committed && w.Region == o.Region && w.End < o.Start
		})
		c.Check(FreshReads, writer == nil, "%v missed the append to %s of %v, which its region had acknowledged", o, key, writer)
	}
}

// addSessionEdges orders each session's committed operations. Nothing need precede a stale read, but
// the session's later operations must follow it.
func (c *listChecker) addSessionEdges(operations []*history.Operation) {
	predecessors := map[int64][]int{}
	for _, o := range operations {
		if o.Outcome != history.Committed {
			continue
		}
		if !isStaleRead(o) {
			for _, index := range predecessors[o.Session] {
				c.graph.addEdge(index, o.Index, sessionOrder, "")
			}
			predecessors[o.Session] = nil
		}
		predecessors[o.Session] = append(predecessors[o.Session], o.Index)
	}
}

func (c *listChecker) checkAcyclic(promise Promise) bool {
	cycle := c.graph.findCycle()
	var text strings.Builder
	for _, e := range cycle {
		fmt.Fprintf(&text, "\n  %v precedes #%d: %s %s", c.history.Operations[e.from], e.to, e.reason, e.key)
	}
	return c.Check(promise, cycle == nil, "dependency cycle:%s", text.String())
}
