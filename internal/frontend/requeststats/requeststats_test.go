package requeststats

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

func TestDurationsFallInTheirBuckets(t *testing.T) {
	var counters Counters
	for _, duration := range []time.Duration{0, GetBucketLimit(0) - 1, GetBucketLimit(0), GetBucketLimit(5) - 1, time.Hour} {
		counters.AssignStripe().Record(Write, 2, duration, nil)
	}
	totals := counters.SumClass(Write)
	require.Equal(t, [BucketCount]uint64{0: 2, 1: 1, 5: 1, BucketCount - 1: 1}, totals.Buckets)
	require.EqualValues(t, 10, totals.StatementCount)
	require.Zero(t, counters.SumClass(Read))
	for index := range BucketCount - 1 {
		require.Equal(t, [2]int{index, index + 1}, [2]int{findBucket(GetBucketLimit(index) - 1), findBucket(GetBucketLimit(index))})
	}
}

func TestErrorSeriesAreBounded(t *testing.T) {
	var counters Counters
	for i := range 1000 {
		counters.RecordError(Write, sqlerr.Code(fmt.Sprintf("U%04d", i)))
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(&counters)
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Equal(t, "domicile_errors_total", families[0].GetName())
	require.Len(t, families[0].GetMetric(), maxErrorSeriesCount+1)
	require.EqualValues(t, 1000, counters.CountErrors())
	require.EqualValues(t, 1000-maxErrorSeriesCount, counters.CountErrorsByCode()["other"])
}

func TestRecordAllocatesNothing(t *testing.T) {
	stripe := new(Counters).AssignStripe()
	require.Zero(t, testing.AllocsPerRun(100, func() { stripe.Record(Read, 1, ReadClock(), nil) }))
}

func BenchmarkRecord(b *testing.B) {
	var counters Counters
	b.RunParallel(func(iterations *testing.PB) {
		for stripe := counters.AssignStripe(); iterations.Next(); {
			start := ReadClock()
			stripe.Record(Read, 1, ReadClock()-start, nil)
		}
	})
}
