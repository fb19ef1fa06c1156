package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

func formatSequenceOptions(s *catalog.Sequence) string {
	return fmt.Sprintf("START %d INCREMENT %d MINVALUE %d MAXVALUE %d", s.Start, s.Increment, s.Min, s.Max)
}

// addSequenceValue continues sequence past every value that a region has reserved, or that its column holds.
func (e *exporter) addSequenceValue(s *script, sequence *catalog.Sequence) (err error) {
	name := formatQualifiedName(sequence.Schema, sequence.Name)
	isUncertain := false
	readRow := func(key txn.Key) (stored row.Row, err error) {
		isUncertain = isUncertain || key.GetHome() != txn.Global && e.sources.isUncertain(newKeySpan(key))
		err = e.scanRows(newKeySpan(key), func(found mergedRow) error {
			stored = found.row
			return nil
		})
		return stored, err
	}
	regions := e.topology.GetRegions()
	reservation, err := sql.ReadCommittedReservation(sequence.CounterID, regions, readRow)
	base, limit := reservation.GetBase(sequence), map[bool]int64{true: sequence.Max, false: sequence.Min}[sequence.Increment > 0]
	var used []int64
	for region := range regions.All() {
		if count := max(reservation.SkippedCount, reservation.GetFloor(region)); count > 0 {
			used = append(used, base+(count-1)*sequence.Increment)
		}
		counter, readErr := readRow(sql.BuildCounterKey(region, sequence.CounterID))
		err = errors.Join(err, readErr)
		if count := reservation.CountReservedValues(region, counter); count > 0 {
			last, isInRange := sequence.FindValue(region, regions.Count(), base, reservation.SkippedCount, count-1)
			used = append(used, map[bool]int64{true: last, false: limit}[isInRange])
		}
	}
	if isUncertain {
		e.report.addProblem("The counter of sequence %s may be outdated, so it may repeat values that its own column does not hold.", name)
	}
	if t := e.catalog.GetTable(sequence.OwnerTable); t != nil {
		for i := range t.Columns {
			if summary := e.getSummary(&t.Columns[i]); t.Columns[i].Field == sequence.OwnerField && summary.hasInteger {
				used = append(used, summary.minimum, summary.maximum)
			}
		}
	}
	compareValues := func(a, b int64) int { return cmp.Compare(a, b) * cmp.Compare(sequence.Increment, 0) }
	used = slices.DeleteFunc(used, func(v int64) bool { return compareValues(v, base) < 0 || compareValues(v, limit) > 0 })
	if len(used) > 0 {
		s.addStatement("SELECT setval(%s, %d)", parser.QuoteString(name), slices.MaxFunc(used, compareValues))
	} else if base != sequence.Start {
		s.addStatement("SELECT setval(%s, %d, false)", parser.QuoteString(name), base)
	}
	return err
}
