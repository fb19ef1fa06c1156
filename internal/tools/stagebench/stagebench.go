// Package stagebench measures two stages of a large cluster on one machine: a zone that applies the logs of all homes, and a
// log with its mirrors. Each node is a process with the production code of its stage. The input is the reference workload,
// which a simulation of the other stages generates beforehand.
package stagebench

import (
	"fmt"
	"io"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

const (
	// measuredRegion is in, the largest one.
	measuredRegion txn.Home = 2

	maxRate, maxDuration         = 2_000_000, 5 * time.Minute
	minRiderCount, maxRiderCount = 5_000, 100_000_000
	// The first logNodeCount nodes of a zone have its logs and mirrors.
	logNodeCount, maxNodesPerZone = 2, 64
)

var regionNames, regionShares = workload.ListRegions()

// Options configures either benchmark.
type Options struct {
	// Rate is the transactions a second of all homes for RunZone, and the records a second of one log for RunLog.
	Rate         float64
	Duration     time.Duration
	RiderCount   int64
	NodesPerZone int
	// HasAllZones makes RunZone run the three zones of the region, which then exchange outcomes and reports, instead of the first.
	HasAllZones bool
	// MemoryMiB is the memory that each node aims to use.
	MemoryMiB int64
	// InputDirectory, if set, keeps the generated input for later runs.
	InputDirectory string
	// DataDirectory is the parent of the nodes' temporary files. Empty means the system's.
	DataDirectory string
	// ProfileDirectory, if set, receives each node's CPU profile of the measured window.
	ProfileDirectory string
	// NodeCommand starts a process that calls RunNode.
	NodeCommand []string
	Progress    io.Writer
}

// Validate reports the first option that is out of range.
func (o *Options) Validate() error {
	switch {
	case !(o.Rate >= 1 && o.Rate <= maxRate):
		return fmt.Errorf("rate %v must be between 1 and %d", o.Rate, maxRate)
	case o.Duration < time.Second || o.Duration > maxDuration:
		return fmt.Errorf("duration %v must be between 1s and %v", o.Duration, maxDuration)
	case o.RiderCount < minRiderCount || o.RiderCount > maxRiderCount:
		return fmt.Errorf("rider count %d must be between %d and %d", o.RiderCount, minRiderCount, maxRiderCount)
	case o.NodesPerZone < 1 || o.NodesPerZone > maxNodesPerZone:
		return fmt.Errorf("%d nodes a zone must be between 1 and %d", o.NodesPerZone, maxNodesPerZone)
	case o.MemoryMiB < config.MinMemoryMiB:
		return fmt.Errorf("a node's memory of %d MiB must be at least %d MiB", o.MemoryMiB, config.MinMemoryMiB)
	}
	return nil
}

func (o *Options) countZones() int {
	if o.HasAllZones {
		return placement.ZonesPerRegion
	}
	return 1
}

func (o *Options) printProgress(format string, arguments ...any) {
	fmt.Fprintf(o.Progress, format+"\n", arguments...)
}

// getOneWayDelay is half of a round trip of a development cluster.
func getOneWayDelay(from, to txn.Home) time.Duration {
	roundTrip, err := devcluster.RTTZalenta.GetRoundTrip(regionNames[from], regionNames[to])
	if err != nil {
		panic(err) // The profile has all regions of the workload.
	}
	return roundTrip / 2
}

func formatNodeName(topology *placement.Topology, node txn.NodeID) string {
	location := topology.GetLocation(node)
	return fmt.Sprintf("%s-%c-%d", regionNames[location.Region], 'a'+location.Zone, location.Index+1)
}
