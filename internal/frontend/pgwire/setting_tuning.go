package pgwire

import (
	"cmp"
	_ "embed"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// missingSettingsText lists the settings of PostgreSQL 15 that settingDefinitions lacks.
//
//go:embed missing_settings.txt
var missingSettingsText string

var missingSettingNames = strings.Fields(missingSettingsText)

// listTuningSettings returns the settings that only tune PostgreSQL's planner and memory. They change no result, and have no effect.
func listTuningSettings() (definitions []settingDefinition) {
	define := func(normalize normalizer, assignments string) {
		for item := range strings.FieldsSeq(assignments) {
			name, defaultValue, _ := strings.Cut(item, "=")
			definitions = append(definitions, settingDefinition{name: name, defaultValue: defaultValue, normalize: normalize})
		}
	}
	define(normalizeBool, `enable_bitmapscan=on enable_hashagg=on enable_hashjoin=on enable_incremental_sort=on enable_indexonlyscan=on
		enable_indexscan=on enable_material=on enable_memoize=on enable_mergejoin=on enable_nestloop=on enable_seqscan=on enable_sort=on`)
	define(newSizeNormalizer(64), "work_mem=4MB")
	define(newSizeNormalizer(1024), "maintenance_work_mem=64MB")
	define(normalizeCost, "cpu_index_tuple_cost=0.005 cpu_operator_cost=0.0025 cpu_tuple_cost=0.01 random_page_cost=4 seq_page_cost=1")
	define(normalizeWorkerCount, "max_parallel_maintenance_workers=2 max_parallel_workers_per_gather=2")
	return definitions
}

// sizeUnits holds the powers of 1,024 bytes.
var sizeUnits = []string{"B", "kB", "MB", "GB", "TB"}

// newSizeNormalizer returns the normalizer of an amount of memory, whose default unit is kB.
func newSizeNormalizer(minKilobytes float64) normalizer {
	return func(text string) (string, error) {
		text = strings.TrimSpace(text)
		digits := strings.TrimRightFunc(text, unicode.IsLetter)
		number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
		unit := slices.Index(sizeUnits, cmp.Or(text[len(digits):], "kB"))
		kilobytes := math.RoundToEven(math.Ldexp(number, 10*(unit-1)))
		if isInRange := kilobytes >= minKilobytes && kilobytes <= math.MaxInt32; err != nil || unit < 0 || !isInRange {
			return "", errInvalidValue
		}
		shift := bits.TrailingZeros(uint(kilobytes)) / 10
		return strconv.Itoa(int(kilobytes)>>(10*shift)) + sizeUnits[1+shift], nil
	}
}

func normalizeCost(text string) (string, error) {
	cost, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if cost < 0 || math.IsNaN(cost) || math.IsInf(cost, 0) {
		return "", errInvalidValue
	}
	return strconv.FormatFloat(cost, 'g', 6, 64), err
}

func normalizeWorkerCount(text string) (string, error) {
	const maxWorkerCount = 1024
	count, err := strconv.Atoi(strings.TrimSpace(text))
	if count < 0 || count > maxWorkerCount {
		return "", errInvalidValue
	}
	return strconv.Itoa(count), err
}
