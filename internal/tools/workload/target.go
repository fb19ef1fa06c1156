package workload

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Region is one region of a Target.
type Region struct {
	Name string
	// GatewayURLs are PostgreSQL connection URLs. Connections are spread evenly over them.
	GatewayURLs []string
}

// Target is the database under test, and the part of its load that this driver generates.
type Target struct {
	// Regions is any non-empty subset of eu, us, in, br, jp and au.
	Regions []Region
	// GetRoundTrip returns the round-trip time between two different regions. nil means 0.
	GetRoundTrip func(regionA, regionB string) time.Duration
	// IsPostgres selects stock PostgreSQL. All gateway URLs must then reach one database.
	IsPostgres bool
	// Isolation is PostgreSQL's default_transaction_isolation during Run. Empty means serializable.
	Isolation string
	// DriverIndex is this driver's position among DriverCount concurrent drivers, which use disjoint
	// riders, drivers and trip IDs. A DriverCount of 0 means 1.
	DriverIndex, DriverCount int
	// DriverRegion, if set, restricts Run to the riders and the traffic of that region. DriverIndex and DriverCount then
	// refer to that region's drivers. Such a run reads no opening state, and completes its trips at the end.
	DriverRegion string
	// Progress receives progress lines. nil discards them.
	Progress io.Writer
}

// regionShare is a region's percentage of the riders and of the traffic.
type regionShare struct {
	name    string
	percent float64
}

var regionShares = []regionShare{{"eu", 22}, {"us", 22}, {"in", 30}, {"br", 14}, {"jp", 8}, {"au", 4}}

// maxDriverCount bounds Target.DriverCount, since a trip ID ends with the driver's index.
const maxDriverCount = 1024

func findRegionShare(name string) int {
	return slices.IndexFunc(regionShares, func(share regionShare) bool { return share.name == name })
}

// normalize validates t and returns a copy with defaults applied and with the regions in the order of
// regionShares, so that a region's index is the same in every driver and every phase.
func (t Target) normalize() (*Target, error) {
	if len(t.Regions) == 0 {
		return nil, errors.New("the target has no region")
	}
	seen := map[string]bool{}
	for _, region := range t.Regions {
		switch {
		case findRegionShare(region.Name) < 0:
			return nil, fmt.Errorf("region %q is not one of eu, us, in, br, jp, au", region.Name)
		case seen[region.Name]:
			return nil, fmt.Errorf("region %q is listed twice", region.Name)
		case len(region.GatewayURLs) == 0:
			return nil, fmt.Errorf("region %q has no gateway URL", region.Name)
		}
		seen[region.Name] = true
	}
	if t.DriverRegion != "" && !seen[t.DriverRegion] {
		return nil, fmt.Errorf("the driver's region %q is not one of %s", t.DriverRegion, t.joinRegionNames())
	}
	t.Regions = slices.SortedFunc(slices.Values(t.Regions), func(a, b Region) int {
		return findRegionShare(a.Name) - findRegionShare(b.Name)
	})
	if t.DriverCount == 0 {
		t.DriverCount = 1
	}
	if t.DriverCount < 1 || t.DriverCount > maxDriverCount || t.DriverIndex < 0 || t.DriverIndex >= t.DriverCount {
		return nil, fmt.Errorf("driver index %d and driver count %d must satisfy 0 <= index < count <= %d",
			t.DriverIndex, t.DriverCount, maxDriverCount)
	}
	// Each driver starts at another gateway, so that small pools and the loader's sessions also spread evenly.
	for i, region := range t.Regions {
		first := len(region.GatewayURLs) * t.DriverIndex / t.DriverCount
		t.Regions[i].GatewayURLs = slices.Concat(region.GatewayURLs[first:], region.GatewayURLs[:first])
	}
	if t.Isolation == "" {
		t.Isolation = "serializable"
	}
	if !slices.Contains([]string{"serializable", "repeatable read", "read committed"}, t.Isolation) {
		return nil, fmt.Errorf("isolation level %q is not serializable, repeatable read or read committed", t.Isolation)
	}
	if t.GetRoundTrip == nil {
		t.GetRoundTrip = func(string, string) time.Duration { return 0 }
	}
	if t.Progress == nil {
		t.Progress = io.Discard
	}
	return &t, nil
}

// computeShares returns each region's fraction of the riders and of the traffic. The fractions sum to 1.
func (t *Target) computeShares() []float64 {
	shares := make([]float64, len(t.Regions))
	for i, region := range t.Regions {
		shares[i] = regionShares[findRegionShare(region.Name)].percent
	}
	return normalizeWeights(shares)
}

// isDriven reports whether this driver generates traffic of the region's riders.
func (t *Target) isDriven(regionIndex int) bool {
	return t.DriverRegion == "" || t.DriverRegion == t.Regions[regionIndex].Name
}

// findDriverRegion returns the index of DriverRegion, or 0 without one.
func (t *Target) findDriverRegion() int {
	return max(0, slices.IndexFunc(t.Regions, func(region Region) bool { return region.Name == t.DriverRegion }))
}

// computeDrivenShares returns each region's fraction of this driver's traffic.
func (t *Target) computeDrivenShares() []float64 {
	shares := t.computeShares()
	if t.DriverRegion != "" {
		clear(shares)
		shares[t.findDriverRegion()] = 1
	}
	return shares
}

func (t *Target) computeDriverShare() float64 {
	if t.DriverRegion == "" {
		return 1 / float64(t.DriverCount)
	}
	return t.computeShares()[t.findDriverRegion()] / float64(t.DriverCount)
}

// computeDriverPhase returns an operationSource.phase with which the drivers take turns, so that together they offer a low rate
// from the start of a run. Each region's turns are shifted by another fraction of a turn.
func (t *Target) computeDriverPhase() float64 {
	regionShift := 0.5
	if t.DriverRegion != "" {
		regionShift = (float64(t.findDriverRegion()) + 0.5) / float64(len(t.Regions))
	}
	return (float64(t.DriverIndex)+regionShift)/float64(t.DriverCount) - 0.5
}

// ComputeDriverShare returns this driver's fraction of the traffic of all drivers of all regions.
func (t Target) ComputeDriverShare() (float64, error) {
	target, err := t.normalize()
	if err != nil {
		return 0, err
	}
	return target.computeDriverShare(), nil
}

func (t *Target) joinRegionNames() string {
	names := make([]string, len(t.Regions))
	for i, region := range t.Regions {
		names[i] = region.Name
	}
	return strings.Join(names, ",")
}

func (t *Target) printProgress(format string, arguments ...any) {
	fmt.Fprintf(t.Progress, format+"\n", arguments...)
}
