package workload

import (
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
)

func TestReportNamesTheBottleneck(t *testing.T) {
	for expected, load := range map[string]struct{ engineBusySeconds, cpuSeconds, cpuWaitSeconds float64 }{
		"home_engine eu on node-b, 90% busy":                                                   {9, 20, 1},
		"the CPU of node-b, which used 3.5 of its 4 cores; home_engine eu on node-b, 90% busy": {9, 35, 1},
		"the CPU of the machine of node-b, which used 2.0 cores and waited for 2.5 more":       {5, 20, 25},
		"nothing is saturated, and within a region requests wait longest in row_read":          {5, 20, 15},
	} {
		usage := newResourceUsage()
		for name, scale := range map[string]float64{"node-a": 0.1, "node-b": 1} {
			usage.Servers[name] = &serverUsage{Metrics: metricSet{}}
			addSeries := func(metric, stage, home model.LabelValue, increase float64) {
				for _, value := range []float64{0, increase} {
					usage.Servers[name].Metrics.observe(model.Vector{{Metric: model.Metric{model.MetricNameLabel: metric, "stage": stage, "home": home}, Value: model.SampleValue(value)}})
				}
			}
			addSeries("go_sched_gomaxprocs_threads", "", "", 4)
			addSeries(cpuMetric, "", "", scale*load.cpuSeconds)
			addSeries("domicile_cpu_wait_seconds_total", "", "", scale*load.cpuWaitSeconds)
			addSeries("domicile_stage_busy_seconds_total", "home_engine", "eu", scale*load.engineBusySeconds)
			addSeries("domicile_stage_busy_seconds_total", "home_engine", "us", 1)
			addSeries("domicile_stage_wait_seconds_sum", "home_engine", "eu", 2)
			addSeries("domicile_stage_wait_seconds_count", "home_engine", "eu", 500)
			addSeries("domicile_request_wait_seconds_sum", "cross_border_commit", "", 900)
			addSeries("domicile_request_wait_seconds_sum", "row_read", "", 50)
			addSeries("domicile_request_wait_seconds_sum", "read_index", "", 40)
		}
		m := &Measurements{DurationSeconds: 10}
		usage.fillMeasurements(m, 1)
		require.Equal(t, expected, m.Bottleneck)
		require.Equal(t, []StageUsage{{"home_engine", "eu", "node-b", load.engineBusySeconds / 10, 4}}, m.Stages)
	}
}
