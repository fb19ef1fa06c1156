package node

import (
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"github.com/domicile-db/domicile/internal/net/netbatch"
)

var (
	stageLabels = []string{"virtual_node", "stage", "home"}

	stageBusyDescription = prometheus.NewDesc("domicile_stage_busy_seconds_total",
		"Time for which a serial stage was busy. Its rate is the stage's utilization.", stageLabels, nil)
	stageWaitDescription = prometheus.NewDesc("domicile_stage_wait_seconds",
		"Time for which the first work of each turn waited for a serial stage.", stageLabels, nil)
	requestWaitDescription = prometheus.NewDesc("domicile_request_wait_seconds",
		"Time for which the requests of this gateway's clients waited, by stage.", stageLabels[:2], nil)
	sentMessagesDescription = prometheus.NewDesc("domicile_sent_messages_total",
		"Messages written to other nodes, by the number of their kind.", []string{"virtual_node", "kind"}, nil)
	peerWritesDescription = prometheus.NewDesc("domicile_peer_writes_total", "Writes to the sockets of other nodes.", stageLabels[:1], nil)
	cpuWaitDescription    = prometheus.NewDesc("domicile_cpu_wait_seconds_total",
		"Time for which the threads of this process were runnable without a core.", nil, nil)
)

// stageCollector exports the stages of all virtual nodes of a process.
type stageCollector struct {
	primary *node
	poller  *netbatch.Poller
}

// Describe implements prometheus.Collector.
func (stageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{stageBusyDescription, stageWaitDescription, requestWaitDescription, sentMessagesDescription, peerWritesDescription, cpuWaitDescription} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c stageCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, n := range c.primary.host.listNodes() {
		if !n.isAssembled.Load() {
			continue
		}
		virtualNode, stages := strconv.Itoa(int(n.self)), slices.Concat(n.logs.ListStages(), n.executor.ListStages(), n.transport.ListStages())
		stages = append(stages, n.confirmations.GetReading())
		if n == c.primary {
			stages = append(stages, c.poller.Meter.GetReading("client_poller", ""))
			for _, r := range n.gateway.ListWaits() {
				metrics <- prometheus.MustNewConstSummary(requestWaitDescription, uint64(r.WaitCount), r.WaitTime.Seconds(), nil, virtualNode, r.Stage)
			}
		}
		for kind, count := range n.transport.CountSentMessages() {
			metrics <- prometheus.MustNewConstMetric(sentMessagesDescription, prometheus.CounterValue, float64(count), virtualNode, strconv.Itoa(int(kind)))
		}
		metrics <- prometheus.MustNewConstMetric(peerWritesDescription, prometheus.CounterValue, float64(n.transport.GetCounters().Writes), virtualNode)
		for _, r := range stages {
			metrics <- prometheus.MustNewConstMetric(stageBusyDescription, prometheus.CounterValue, r.BusyTime.Seconds(), virtualNode, r.Stage, r.Part)
			metrics <- prometheus.MustNewConstSummary(stageWaitDescription, uint64(r.WaitCount), r.WaitTime.Seconds(), nil, virtualNode, r.Stage, r.Part)
		}
	}
	metrics <- prometheus.MustNewConstMetric(cpuWaitDescription, prometheus.CounterValue, MeasureCPUWait().Seconds())
}

// MeasureCPUWait sums the time that the threads of this process have spent in the kernel's run queues. It is 0 if the kernel does not count it.
func MeasureCPUWait() (total time.Duration) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		statistics, _ := thread.Schedstat()
		total += time.Duration(statistics.WaitingNanoseconds)
	}
	return total
}
