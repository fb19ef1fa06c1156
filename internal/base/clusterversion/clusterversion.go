// Package clusterversion holds the number that selects the formats and the evaluator of a cluster.
//
// A build reads every version through Max, and writes the cluster's, which only 'domicile upgrade finalize' raises. So two
// builds run side by side while both support that. docs/upgrades.md says how to gate a change.
package clusterversion

import (
	"fmt"
	"sync/atomic"
)

// Version is also the format version of programs, peer connections, log segments, checkpoints and backups.
type Version uint8

const (
	// First is the version of a cluster whose global log has none.
	First Version = 4
	// Min is the lowest version that this build can write.
	Min Version = 4
	// Max is the highest version that this build can read.
	Max Version = 6
)

// active is a property of the process, which belongs to one cluster. In a server, only a File sets it.
var active atomic.Uint32

// GetActive returns the version that this process writes. Every member has shown that it supports it. It never decreases,
// and may be ahead of the era that the process executes, so no replicated result may depend on it.
func GetActive() Version { return max(Min, Version(active.Load())) }

// OverrideActive makes GetActive return version until restore is called. It is for benchmarks and tests, which must not be parallel.
func OverrideActive(version Version) (restore func()) {
	previous := active.Swap(uint32(version))
	return func() { active.Store(previous) }
}

// Range is the versions that a build supports.
type Range struct {
	Min Version `json:"min"`
	Max Version `json:"max"`
}

// GetSupported returns the Range of this build.
func GetSupported() Range { return Range{Min, Max} }

// Contains reports whether r includes version.
func (r Range) Contains(version Version) bool { return r.Min <= version && version <= r.Max }

func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Min)
	}
	return fmt.Sprintf("%d to %d", r.Min, r.Max)
}
