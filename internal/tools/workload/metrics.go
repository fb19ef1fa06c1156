package workload

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// scrapeMetrics returns one sample for each series that url serves.
func scrapeMetrics(ctx context.Context, client *http.Client, url string) (model.Vector, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s returned status %s", url, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", url, err)
	}
	return expfmt.ExtractSamples(&expfmt.DecodeOptions{}, slices.Collect(maps.Values(families))...)
}

// counter accumulates the increase of a monotonic value that restarts at 0 with its process.
type counter struct {
	Last, Increase float64
	isRead         bool
}

func (c *counter) observe(value float64) {
	switch {
	case !c.isRead:
	case value >= c.Last:
		c.Increase += value - c.Last
	default:
		c.Increase += value
	}
	c.Last, c.isRead = value, true
}

// metricSeries follows one series of one server. Its increase is meaningless for a gauge.
type metricSeries struct {
	Counter counter
	Labels  model.Metric
}

// metricSet holds the series of one server, by name and labels.
type metricSet map[model.LabelValue]map[model.Fingerprint]*metricSeries

func (s metricSet) observe(samples model.Vector) {
	for _, sample := range samples {
		name, fingerprint := sample.Metric[model.MetricNameLabel], sample.Metric.Fingerprint()
		if s[name] == nil {
			s[name] = map[model.Fingerprint]*metricSeries{}
		}
		if s[name][fingerprint] == nil {
			s[name][fingerprint] = &metricSeries{Labels: sample.Metric}
		}
		s[name][fingerprint].Counter.observe(float64(sample.Value))
	}
}

func (s metricSet) sumIncreases(name model.LabelValue) (sum float64) {
	for _, series := range s[name] {
		sum += series.Counter.Increase
	}
	return sum
}

func (s metricSet) sumLastValues(name model.LabelValue) (sum float64) {
	for _, series := range s[name] {
		sum += series.Counter.Last
	}
	return sum
}
