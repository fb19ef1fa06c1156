package workload

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
)

const (
	// saturatedUtilization is the utilization of a serial stage, or of a node's processors, from which queues grow quickly.
	saturatedUtilization = 0.8
	// A node lacks CPU if its threads wait for a core as long as they run, and at least minStarvedCores do so on average.
	// Bursts alone make them wait half as long on a machine that is mostly idle.
	minStarvedCores = 0.25
	// minNotableStolenCores is the stolen CPU of one machine from which the verdict mentions it.
	minNotableStolenCores = 0.5
)

// StageUsage describes one serial stage of one node.
type StageUsage struct {
	Stage string `json:"stage"`
	// Home is set for a stage that each home has.
	Home        string  `json:"home,omitempty"`
	Node        string  `json:"node"`
	Utilization float64 `json:"utilization"`
	// MeanWaitMS is how long the first work of a turn has waited for it.
	MeanWaitMS float64 `json:"mean_wait_ms"`
}

func (s StageUsage) formatName() string { return strings.TrimSpace(s.Stage + " " + s.Home) }

// RequestWait describes the waits of all clients' requests in one stage.
type RequestWait struct {
	Stage      string  `json:"stage"`
	MeanWaitMS float64 `json:"mean_wait_ms"`
	// MeanWaitingCount is the number of requests that were waiting, on average.
	MeanWaitingCount float64 `json:"mean_waiting_requests"`
}

// SelectBusiestStages keeps the busiest instance of each stage, in descending order of utilization.
func SelectBusiestStages(stages []StageUsage) (busiest []StageUsage) {
	for _, stage := range slices.SortedStableFunc(slices.Values(stages), func(a, b StageUsage) int { return cmp.Compare(b.Utilization, a.Utilization) }) {
		if !slices.ContainsFunc(busiest, func(other StageUsage) bool { return other.Stage == stage.Stage }) {
			busiest = append(busiest, stage)
		}
	}
	return busiest
}

// FindSaturatedResource describes the CPU and the stages that limit nodes, or returns "". busiest is from SelectBusiestStages. The
// CPU comes first, because a stage that waits for a core also counts as busy.
func FindSaturatedResource(nodes []NodeUsage, busiest []StageUsage) string {
	var saturated []string
	for _, node := range slices.SortedStableFunc(slices.Values(nodes), func(a, b NodeUsage) int { return cmp.Compare(b.WaitingCores, a.WaitingCores) }) {
		switch {
		case saturated != nil:
		case node.WaitingCores >= max(minStarvedCores, node.Cores):
			saturated = []string{fmt.Sprintf("the CPU of the machine of %s, which used %.1f cores and waited for %.1f more", node.Name, node.Cores, node.WaitingCores)}
		case node.ProcessorCount > 0 && node.Cores >= saturatedUtilization*node.ProcessorCount:
			saturated = []string{fmt.Sprintf("the CPU of %s, which used %.1f of its %g cores", node.Name, node.Cores, node.ProcessorCount)}
		}
	}
	for _, stage := range busiest {
		if stage.Utilization >= saturatedUtilization {
			saturated = append(saturated, fmt.Sprintf("%s on %s, %.0f%% busy", stage.formatName(), stage.Node, 100*stage.Utilization))
		}
	}
	return strings.Join(saturated, "; ")
}

// WriteStages writes the result of SelectBusiestStages as a table.
func WriteStages(w io.Writer, busiest []StageUsage) {
	fmt.Fprintf(w, "%-24s %8s %14s  %s\n", "Serial stage", "busy", "mean wait ms", "busiest node")
	for _, stage := range busiest {
		fmt.Fprintf(w, "%-24s %7.0f%% %14.2f  %s\n", stage.formatName(), 100*stage.Utilization, stage.MeanWaitMS, stage.Node)
	}
}

// findIncrease returns the increase of the series of name whose other labels are those of labels.
func (s metricSet) findIncrease(name model.LabelValue, labels model.Metric) float64 {
	labels = labels.Clone()
	labels[model.MetricNameLabel] = name
	return cmp.Or(s[name][labels.Fingerprint()], &metricSeries{}).Counter.Increase
}

// fillBottleneck requires the other fields of m. It sets nothing if no server exports its stages.
func (u *resourceUsage) fillBottleneck(m *Measurements) {
	for name, usage := range u.Servers {
		for _, busy := range usage.Metrics["domicile_stage_busy_seconds_total"] {
			waitSeconds := usage.Metrics.findIncrease("domicile_stage_wait_seconds_sum", busy.Labels)
			m.Stages = append(m.Stages, StageUsage{Stage: string(busy.Labels["stage"]), Home: string(busy.Labels["home"]), Node: name,
				Utilization: busy.Counter.Increase / m.DurationSeconds,
				MeanWaitMS:  1000 * waitSeconds / max(1, usage.Metrics.findIncrease("domicile_stage_wait_seconds_count", busy.Labels))})
		}
	}
	if m.Stages = SelectBusiestStages(m.Stages); m.Stages == nil {
		return
	}
	waitCounts := u.sumIncreasesByLabel("domicile_request_wait_seconds_count", "stage")
	for stage, seconds := range u.sumIncreasesByLabel("domicile_request_wait_seconds_sum", "stage") {
		m.RequestWaits = append(m.RequestWaits, RequestWait{stage, 1000 * seconds / max(1, waitCounts[stage]), seconds / m.DurationSeconds})
	}
	slices.SortFunc(m.RequestWaits, func(a, b RequestWait) int { return cmp.Compare(b.MeanWaitingCount, a.MeanWaitingCount) })
	m.Bottleneck = m.describeBottleneck()
	if stolenCores := slices.Max(append(slices.Collect(maps.Values(m.StolenCores)), 0)); stolenCores >= minNotableStolenCores {
		m.Bottleneck += fmt.Sprintf(". A hypervisor withheld %.1f cores of one machine", stolenCores)
	}
}

func (m *Measurements) describeBottleneck() string {
	if resource := FindSaturatedResource(m.Nodes, m.Stages); resource != "" {
		return resource
	}
	if m.GeneratorLimit == limitedByCPU {
		return "the CPU of the generator"
	}
	for _, wait := range m.RequestWaits {
		// The other two wait for wide-area round trips at any load.
		if wait.Stage != "cross_border_commit" && wait.Stage != "global_commit" {
			return fmt.Sprintf("nothing is saturated, and within a region requests wait longest in %s", wait.Stage)
		}
	}
	return "nothing is saturated"
}

func (m *Measurements) writeBottleneck(w io.Writer) {
	if m.Bottleneck == "" {
		return
	}
	WriteStages(w, m.Stages)
	fmt.Fprintf(w, "\n%-24s %8s %14s\n", "Requests in stage", "waiting", "mean wait ms")
	for _, wait := range m.RequestWaits {
		fmt.Fprintf(w, "%-24s %8.1f %14.2f\n", wait.Stage, wait.MeanWaitingCount, wait.MeanWaitMS)
	}
	fmt.Fprintf(w, "Bottleneck: %s\n\n", m.Bottleneck)
}
