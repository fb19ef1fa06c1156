package status

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"
)

// WriteText prints c as two tables, of the nodes and of the regions, and then its problems.
func (c *Cluster) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tREGION\tZONE\tSTATE\tUPTIME\tCONNECTIONS\tLEADERS\tDISK FREE\tRELEASE")
	for _, node := range c.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t", node.Name, node.Region, node.Zone, node.State)
		if node.State == Unreachable {
			fmt.Fprintln(table, "-\t-\t-\t-\t-")
			continue
		}
		fmt.Fprintf(table, "%v\t%d\t%d\t%.1f GiB\t%s\n", roundSeconds(node.UptimeSeconds, time.Second),
			node.ConnectionCount, node.LeaderCount, float64(node.DiskAvailableBytes)/(1<<30), node.Release)
	}
	fmt.Fprint(table, "\nREGION\tIN DOUBT\tUNPURGED ERASURES\tLAG BEHIND\n")
	for _, region := range c.Regions {
		if len(region.Links) == 0 {
			fmt.Fprintf(table, "%s\t-\t-\t-\n", region.Name)
			continue
		}
		fmt.Fprintf(table, "%s\t%v\t%v", region.Name, region.InDoubt, region.Erasures)
		for _, link := range region.Links {
			lag := roundSeconds(link.LagSeconds, time.Millisecond).String()
			if link.IsLagUnknown {
				lag = "unknown"
			}
			fmt.Fprintf(table, "\t%s %s", link.Home, lag)
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table)
	for _, problem := range c.Problems {
		fmt.Fprintln(table, problem)
	}
	for _, warning := range c.Warnings {
		fmt.Fprintln(table, "Warning:", warning)
	}
	if c.IsHealthy {
		fmt.Fprintf(table, "The cluster is healthy, as seen from %s.\n", c.CollectedBy)
	}
	return table.Flush()
}

func roundSeconds(seconds float64, unit time.Duration) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(unit)
}
