package status

import (
	"encoding/json"
	"fmt"
	"time"
)

// Backlog is the size and the age of a set of unfinished tasks. In JSON both are null if it is unknown.
type Backlog struct {
	Count         int     `json:"count"`
	OldestSeconds float64 `json:"oldest_seconds"`
	// IsIncomplete means that there may be more tasks, and older ones.
	IsIncomplete bool `json:"is_incomplete,omitempty"`
}

// IsUnknown reports whether b says nothing about the tasks.
func (b Backlog) IsUnknown() bool { return b.IsIncomplete && b.Count == 0 }

// MarshalJSON implements json.Marshaler.
func (b Backlog) MarshalJSON() ([]byte, error) {
	if b.IsUnknown() {
		return []byte(`{"count":null,"oldest_seconds":null,"is_incomplete":true}`), nil
	}
	type fields Backlog
	return json.Marshal(fields(b))
}

func (b Backlog) String() string {
	text := fmt.Sprintf("%d (oldest %v)", b.Count, roundSeconds(b.OldestSeconds, time.Second))
	switch {
	case b.IsUnknown():
		return "unknown"
	case b.IsIncomplete:
		return "at least " + text
	case b.Count == 0:
		return "0"
	}
	return text
}

// mergeReplicas combines two reports of the same tasks.
func mergeReplicas(a, b Backlog) Backlog {
	switch {
	case a.IsIncomplete == b.IsIncomplete:
		return Backlog{max(a.Count, b.Count), max(a.OldestSeconds, b.OldestSeconds), a.IsIncomplete}
	case a.IsIncomplete:
		return b
	}
	return a
}

// sumErasures returns the backlog of a region, given those of each zone's nodes in order. Each zone spreads all
// erasures over its nodes, and in zones of equal size the nodes with one index have the same ones.
func sumErasures(zones map[string][]Backlog) Backlog {
	total := Backlog{IsIncomplete: true}
	for _, zone := range zones {
		var sum Backlog
		for index, share := range zone {
			for _, other := range zones {
				if len(other) == len(zone) {
					share = mergeReplicas(share, other[index])
				}
			}
			sum = Backlog{sum.Count + share.Count, max(sum.OldestSeconds, share.OldestSeconds), sum.IsIncomplete || share.IsIncomplete}
		}
		total = mergeReplicas(total, sum)
	}
	return total
}
