package salvage

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

func formatSequenceOptions(s *catalog.Sequence) string {
	return fmt.Sprintf("START %d INCREMENT %d MINVALUE %d MAXVALUE %d", s.Start, s.Increment, s.Min, s.Max)
}

// addSequenceValue continues sequence past every value that a region has reserved. If a counter may be outdated, that
// includes the values that its column holds.
func (e *exporter) addSequenceValue(s *script, sequence *catalog.Sequence) error {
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
	var used []int64
	if t := e.catalog.GetTable(sequence.OwnerTable); t != nil {
		for i := range t.Columns {
			if summary := e.getSummary(&t.Columns[i]); t.Columns[i].Field == sequence.OwnerField && summary.hasInteger {
				used = append(used, summary.minimum, summary.maximum)
			}
		}
	}
	lastValue, isCalled, err := sql.FindLastValue(sequence, e.topology.GetRegions(), readRow)
	lastUsed, isUsed, _ := sql.FindLastValue(sequence, e.topology.GetRegions(), readRow, used...) // it reads the same rows
	if isUncertain {
		lastValue, isCalled = lastUsed, isUsed
		e.report.addProblem("The counter of sequence %s may be outdated, so it may repeat values that its own column does not hold.", name)
	} else if lastUsed != lastValue || isUsed != isCalled {
		e.report.addProblem("The column of sequence %s holds %d, which is past its counter. If a setval is among the lost commits, repeat it.", name, lastUsed)
	}
	if isCalled {
		s.addStatement("SELECT setval(%s, %d)", parser.QuoteString(name), lastValue)
	} else if lastValue != sequence.Start {
		s.addStatement("SELECT setval(%s, %d, false)", parser.QuoteString(name), lastValue)
	}
	return err
}
