package stagebench

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/domicile-db/domicile/internal/tools/workload"
)

// window is the statuses of all nodes at two times.
type window struct{ first, last []nodeStatus }

func (w window) getDuration() time.Duration { return w.last[0].ReadAt.Sub(w.first[0].ReadAt) }

// Usage is what the nodes used in a window.
type Usage struct {
	Nodes  []workload.NodeUsage  `json:"nodes"`
	Stages []workload.StageUsage `json:"stages"`
	// Bottleneck is empty if nothing was saturated.
	Bottleneck string `json:"bottleneck"`
}

func (c *cluster) measureUsage(w window) (usage Usage) {
	for i, n := range c.nodes {
		first, last := &w.first[i], &w.last[i]
		seconds := last.ReadAt.Sub(first.ReadAt).Seconds()
		usage.Nodes = append(usage.Nodes, workload.NodeUsage{Name: n.name, Cores: (last.CPUTime - first.CPUTime).Seconds() / seconds,
			WaitingCores: (last.CPUWaitTime - first.CPUWaitTime).Seconds() / seconds, PeakMemoryBytes: last.PeakMemoryBytes,
			CheckpointCount: int64(last.Zone.CheckpointCount - first.Zone.CheckpointCount)})
		for j, stage := range last.Stages {
			before := first.Stages[j]
			usage.Stages = append(usage.Stages, workload.StageUsage{Stage: stage.Stage, Home: stage.Part, Node: n.name,
				Utilization: (stage.BusyTime - before.BusyTime).Seconds() / seconds,
				MeanWaitMS:  1000 * (stage.WaitTime - before.WaitTime).Seconds() / float64(max(1, stage.WaitCount-before.WaitCount))})
		}
	}
	usage.Stages = workload.SelectBusiestStages(usage.Stages)
	usage.Bottleneck = workload.FindSaturatedResource(usage.Nodes, usage.Stages)
	return usage
}

func (u *Usage) writeText(w io.Writer) {
	fmt.Fprintf(w, "\n%-24s %8s %14s %12s %12s\n", "Node", "cores", "waiting cores", "memory MiB", "checkpoints")
	for _, node := range u.Nodes {
		fmt.Fprintf(w, "%-24s %8.2f %14.2f %12d %12d\n", node.Name, node.Cores, node.WaitingCores, node.PeakMemoryBytes>>20, node.CheckpointCount)
	}
	fmt.Fprintln(w)
	workload.WriteStages(w, u.Stages)
	fmt.Fprintf(w, "Bottleneck: %s\n\n", cmp.Or(u.Bottleneck, "no CPU and no serial stage is saturated"))
}

func convertToMilliseconds(duration time.Duration) float64 { return 1000 * duration.Seconds() }

func formatVerdict(isRateHeld bool) string {
	if isRateHeld {
		return "The rate is held"
	}
	return "The rate is NOT held"
}
