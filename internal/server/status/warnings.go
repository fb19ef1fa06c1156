package status

import (
	"fmt"
	"slices"
	"time"
)

// missedDeadlineRetention is how long a missed purge deadline remains a warning.
const missedDeadlineRetention = 24 * time.Hour

func (c *Cluster) listWarnings() []string {
	warnings := []string{}
	deadline := roundSeconds(c.PurgeDeadlineSeconds, time.Second)
	for i, region := range c.Regions {
		if len(region.Links) == 0 {
			warnings = append(warnings, fmt.Sprintf("%s: its erasures cannot be counted. If it is down, the unpurged ones miss the deadline of %v", region.Name, deadline))
			continue
		}
		if missed := c.findMissedDeadline(region.Name); missed != nil {
			warnings = append(warnings, fmt.Sprintf("%s: an erasure missed the purge deadline of %v. It was still unpurged after %v, %v ago",
				region.Name, deadline, roundSeconds(missed.UnpurgedSeconds, time.Second), roundSeconds(missed.SecondsAgo, time.Second)))
		}
		for _, other := range c.Regions[i+1:] {
			if len(other.Links) > 0 && (region.isCutFrom(other.Name) || other.isCutFrom(region.Name)) {
				warnings = append(warnings, fmt.Sprintf("the link between %s and %s is cut", region.Name, other.Name))
			}
		}
	}
	return warnings
}

func (r *Region) isCutFrom(home string) bool {
	return slices.ContainsFunc(r.Links, func(link Link) bool { return link.Home == home && link.IsCut })
}

// findMissedDeadline returns the longest recent one that a node of region reports, or nil.
func (c *Cluster) findMissedDeadline(region string) (longest *MissedDeadline) {
	for _, node := range c.Nodes {
		if missed := node.MissedDeadline; node.Region == region && missed != nil && missed.SecondsAgo < missedDeadlineRetention.Seconds() &&
			(longest == nil || missed.UnpurgedSeconds > longest.UnpurgedSeconds) {
			longest = missed
		}
	}
	return longest
}
