package devcluster

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// RTTProfile names a table of round-trip times between nodes.
type RTTProfile string

const (
	// RTTZalenta has 1 ms between the zones of a region, and 150 to 300 ms between regions.
	RTTZalenta RTTProfile = "zalenta"
	// RTTNone adds no delay anywhere.
	RTTNone RTTProfile = "none"
)

const zalentaZoneRoundTrip = time.Millisecond

var zalentaRegions = []string{"eu", "us", "in", "br", "jp", "au"}

// zalentaRoundTripMS is indexed like zalentaRegions. Only the upper triangle is read.
var zalentaRoundTripMS = [...][6]int{
	{0, 150, 160, 200, 240, 280},
	{0, 0, 240, 150, 160, 200},
	{0, 0, 0, 300, 150, 170},
	{0, 0, 0, 0, 270, 300},
	{0, 0, 0, 0, 0, 150},
}

// GetRoundTrip returns the round-trip time between two regions, or between two zones if the regions
// are equal. It fails for an unknown profile, or a region that is not in the profile's table.
func (p RTTProfile) GetRoundTrip(regionA, regionB string) (time.Duration, error) {
	if p == RTTNone {
		return 0, nil
	}
	if p != RTTZalenta {
		return 0, fmt.Errorf("unknown --rtt %q: expected %s or %s", p, RTTZalenta, RTTNone)
	}
	for _, region := range []string{regionA, regionB} {
		if !slices.Contains(zalentaRegions, region) {
			return 0, fmt.Errorf("--rtt %s has no round trips for region %q: choose from %s, or pass --rtt %s",
				p, region, strings.Join(zalentaRegions, ","), RTTNone)
		}
	}
	if regionA == regionB {
		return zalentaZoneRoundTrip, nil
	}
	a, b := slices.Index(zalentaRegions, regionA), slices.Index(zalentaRegions, regionB)
	return time.Duration(zalentaRoundTripMS[min(a, b)][max(a, b)]) * time.Millisecond, nil
}
