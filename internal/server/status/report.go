// Package status describes a cluster for 'domicile status' and the console. One node asks all the others
// over the peer links, so a client needs to reach only that node, and an unwatched cluster does no work.
// Nothing here holds a row, a key or a literal.
package status

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/statementstats"
)

// FormatVersion is the version of Report and Cluster. Adding a field does not change it.
const FormatVersion = 1

// State summarizes a node.
type State string

// The states. A node passes /readyz if it is Ready, and /healthz if it is Ready or Degraded.
const (
	Ready State = "ready"
	// Degraded means that the node serves its own region's rows, but some other log is not current.
	Degraded    State = "degraded"
	Unavailable State = "unavailable"
	Draining    State = "draining"
	// Unreachable means that the node did not answer the one that collected the reports.
	Unreachable State = "unreachable"
)

// Report is what a node says about itself.
type Report struct {
	State State `json:"state"`
	// Problem explains a State other than Ready.
	Problem         string  `json:"problem,omitempty"`
	Release         string  `json:"release"`
	UptimeSeconds   float64 `json:"uptime_seconds"`
	ConnectionCount int     `json:"connections"`
	LeaderCount     int     `json:"leaders"`
	// DiskAvailableBytes and DiskCapacityBytes describe the fullest file system of the data directory.
	DiskAvailableBytes uint64 `json:"disk_available_bytes"`
	DiskCapacityBytes  uint64 `json:"disk_capacity_bytes"`
	// Links has one element for each home.
	Links []Link `json:"links"`
	// InDoubt is the overdue cross-border transactions of the node's zone, with those that wait for them.
	InDoubt Backlog `json:"in_doubt"`
	// Erasures is the unpurged erasures in the node's buckets.
	Erasures Backlog `json:"erasures"`
	// DivergedHomes names the homes whose writes the node has found to differ between regions.
	DivergedHomes []string `json:"diverged_homes,omitempty"`
	// Requests holds, by class, the counts since the node started in the buckets of Cluster.LatencyLimitsSeconds.
	Requests    map[string][]uint64    `json:"requests"`
	ErrorCount  uint64                 `json:"errors"`
	ErrorCounts map[sqlerr.Code]uint64 `json:"errors_by_sqlstate,omitempty"`
	// Summarize moves Top to the node's Region.
	statementstats.Top
	MissedDeadline *MissedDeadline `json:"missed_purge_deadline,omitempty"`
}

// MissedDeadline is the last time since its start that a node has found an erasure unpurged after the deadline.
type MissedDeadline struct {
	SecondsAgo      float64 `json:"seconds_ago"`
	UnpurgedSeconds float64 `json:"unpurged_seconds"`
}

// Link is how a node, or the worst node of a region, hears the log of a home.
type Link struct {
	Home       string  `json:"home"`
	IsCurrent  bool    `json:"is_current"`
	LagSeconds float64 `json:"lag_seconds"`
	// IsLagUnknown means that the lag may be any amount above LagSeconds.
	IsLagUnknown     bool    `json:"is_lag_unknown,omitempty"`
	RoundTripSeconds float64 `json:"round_trip_seconds"`
	// IsCut means that the home's region does not answer directly. Its log may still arrive through another.
	IsCut bool `json:"is_cut,omitempty"`
}

// Node is a member of the cluster. Its Report has only a State if it is Unreachable.
// The Name of each virtual node of a process but the first has a suffix, which starts with a slash.
type Node struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Zone   string `json:"zone"`
	// IsUnused means that the virtual node owns no bucket and runs no log, as while it is added. No request depends on it.
	IsUnused bool `json:"is_unused,omitempty"`
	Report
}
