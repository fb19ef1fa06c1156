package demo

import (
	"context"
	"fmt"
	"slices"
	"text/tabwriter"
	"time"
)

type latencyClass struct {
	name    string
	samples []time.Duration
}

func (s *scenario) printLine(format string, arguments ...any) {
	fmt.Fprintf(s.output, "   "+format+"\n", arguments...)
}

func (s *scenario) printStatement(at *session, sql, outcome string, latency time.Duration) {
	s.printLine("%s=> %s;", at.region, sql)
	s.printLine("     %s   (%s)", outcome, formatLatency(latency))
}

func (s *scenario) recordLatency(class string, latency time.Duration) {
	index := slices.IndexFunc(s.latencies, func(c latencyClass) bool { return c.name == class })
	if index < 0 {
		index = len(s.latencies)
		s.latencies = append(s.latencies, latencyClass{name: class})
	}
	s.latencies[index].samples = append(s.latencies[index].samples, latency)
}

func (s *scenario) showLatencies(context.Context) error {
	table := tabwriter.NewWriter(s.output, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "   operation\tcount\tmedian\tmaximum")
	for _, class := range s.latencies {
		fmt.Fprintf(table, "   %s\t%d\t%s\t%s\n", class.name, len(class.samples),
			formatLatency(computeMedian(class.samples)), formatLatency(slices.Max(class.samples)))
	}
	return table.Flush()
}

func computeMedian(samples []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(samples))[len(samples)/2]
}

func formatLatency(latency time.Duration) string {
	return fmt.Sprintf("%.1f ms", latency.Seconds()*1000)
}
