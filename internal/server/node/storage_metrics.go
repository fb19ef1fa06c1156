package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/storage"
)

// storageCollector exports the storage.Statistics of one call of itself for each scrape.
type storageCollector func() storage.Statistics

// Describe implements prometheus.Collector.
func (c storageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

// Collect implements prometheus.Collector.
func (c storageCollector) Collect(metrics chan<- prometheus.Metric) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	s := c()
	addMetric := func(name, help string, kind prometheus.ValueType, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), kind, value)
	}
	for level := range s.LevelBytes {
		labels := prometheus.Labels{"level": strconv.Itoa(level)}
		addMetric("domicile_storage_level_bytes", "Size of the tables in a level of the row store.", gauge, float64(s.LevelBytes[level]), labels)
		addMetric("domicile_storage_level_tables", "Tables in a level of the row store.", gauge, float64(s.LevelTables[level]), labels)
	}
	addMetric("domicile_storage_sublevels", "Overlapping checkpoints in level 0.", gauge, float64(s.SublevelCount), nil)
	addMetric("domicile_storage_filtered_levels", "Levels whose Bloom filters fit in the block cache, and are used.", gauge, float64(s.FilteredLevelCount), nil)
	addMetric("domicile_storage_personal_bytes", "Size of the files of personal values.", gauge, float64(s.PersonalBytes), nil)
	addMetric("domicile_storage_cache_hits_total", "Blocks found in the block cache.", counter, float64(s.CacheHits), nil)
	addMetric("domicile_storage_cache_misses_total", "Blocks not found in the block cache.", counter, float64(s.CacheMisses), nil)
	addMetric("domicile_storage_file_reads_total", "Reads of tables and personal files.", counter, float64(s.FileReadCount), nil)
	addMetric("domicile_storage_file_read_bytes_total", "Bytes of those reads.", counter, float64(s.FileReadBytes), nil)
	addMetric("domicile_storage_disk_reads_total", "Those reads that were too slow for the page cache.", counter, float64(s.DiskReadCount), nil)
	addMetric("domicile_storage_ingested_bytes_total", "Bytes of the tables that checkpoints have written.", counter, float64(s.IngestedBytes), nil)
	addMetric("domicile_storage_compacted_bytes_total", "Bytes of the tables that compactions have written.", counter, float64(s.CompactedBytes), nil)
	addMetric("domicile_storage_compaction_seconds_total", "Duration of compactions.", counter, s.CompactionTime.Seconds(), nil)
	addMetric("domicile_storage_compaction_debt_bytes", "Estimate of the bytes that compactions must still write.", gauge, float64(s.DebtBytes), nil)
}
