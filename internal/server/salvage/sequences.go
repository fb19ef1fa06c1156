package salvage

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/table"
)

func formatSequenceOptions(s *catalog.Sequence) string {
	return fmt.Sprintf("START %d INCREMENT %d MINVALUE %d MAXVALUE %d", s.Start, s.Increment, s.Min, s.Max)
}

// addSequenceValue continues sequence past every value that a region has reserved. If a counter may be outdated, that includes the values
// that its owner holds. Other keys past the counter are explicit ones or have followed a lost setval, and no file tells which. So the
// sequence skips those that it would soon draw.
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
	lastValue, isCalled, err := sql.FindLastValue(sequence, e.topology.GetRegions(), readRow)
	if isUncertain {
		lastValue, isCalled, _ = sql.FindLastValue(sequence, e.topology.GetRegions(), readRow, e.listOwnerExtremes(sequence)...) // it reads the same rows
		e.report.addProblem("The counter of sequence %s may be outdated, so it may repeat values that its own column does not hold.", name)
	}
	if key, exists, scanErr := e.findSkippedKey(sequence, lastValue, isCalled); scanErr != nil {
		return scanErr
	} else if exists {
		lastValue, isCalled = key, true
		e.report.addProblem("Sequence %s continues after %d, a value of its column, since a setval may be among the lost commits.", name, key)
	}
	if isCalled {
		s.addStatement("SELECT setval(%s, %d)", parser.QuoteString(name), lastValue)
	} else if lastValue != sequence.Start {
		s.addStatement("SELECT setval(%s, %d, false)", parser.QuoteString(name), lastValue)
	}
	return err
}

// maxSkipCount bounds the scans for one sequence. Keys that need more are spread over all its ranges.
const maxSkipCount = 8

// findSkippedKey returns the key after which no region soon draws another, unless that holds for the counter, or the sequence would lose
// over half of its remaining values. It reports a further key.
func (e *exporter) findSkippedKey(sequence *catalog.Sequence, lastValue int64, isCalled bool) (key int64, exists bool, _ error) {
	// created is the sequence in the new cluster, within the types of its columns.
	columns, created, regions := e.listKeyColumns(sequence), *sequence, e.topology.GetRegions()
	created.First, created.RangeLength, created.HomeOwnsEarlierValues = sequence.Start, sequence.ChooseRangeLength(regions.Count()), true
	var extremes []int64
	for _, listed := range columns {
		column := &listed.table.Columns[listed.ordinal]
		summary, typeMax := e.getSummary(column), int64(math.MaxInt64)>>(64-8*column.Type.GetSize())
		extremes, created.Min, created.Max = append(extremes, summary.minimum, summary.maximum), max(created.Min, -typeMax-1), min(created.Max, typeMax)
	}
	reportKey := func(held int64) {
		e.report.addProblem("The column of sequence %s holds %d, which is past its counter. If a setval is among the lost commits, repeat it.",
			formatQualifiedName(sequence.Schema, sequence.Name), held)
	}
	counter := newKeyHistogram(&created, lastValue, isCalled)
	for skipCount, hasMoved := 0, true; hasMoved && slices.ContainsFunc(extremes, newKeyHistogram(&created, lastValue, isCalled).isPastCounter); skipCount++ {
		var histograms []*keyHistogram
		for region := range regions.All() {
			if next, hasNext := created.FindValue(region, regions.Count(), lastValue, map[bool]int64{true: 1}[isCalled], 0); hasNext {
				histograms = append(histograms, newKeyHistogram(&created, next, false))
			}
		}
		err := e.visitKeys(columns, func(visited int64) {
			for _, keys := range histograms {
				keys.addKey(visited)
			}
		})
		if hasMoved = false; err != nil {
			return 0, false, err
		}
		for _, keys := range histograms {
			if last, hasGap := keys.findGap(); hasGap && newKeyHistogram(&created, lastValue, isCalled).isPastCounter(last) {
				lastValue, isCalled, exists, hasMoved = last, true, true, true
			}
		}
		if offset, _ := counter.measureOffset(lastValue); hasMoved && (offset > counter.maxOffset/2 || skipCount == maxSkipCount) {
			reportKey(lastValue)
			return 0, false, nil
		}
		for _, keys := range histograms {
			if last, hasKey := keys.findLastKey(); hasKey && !hasMoved {
				reportKey(last)
			}
		}
	}
	return lastValue, exists, nil
}

type keyColumn struct {
	table   *catalog.Table
	ordinal int
}

func (e *exporter) listOwnerExtremes(sequence *catalog.Sequence) []int64 {
	if t := e.catalog.GetTable(sequence.OwnerTable); t != nil {
		for i := range t.Columns {
			if summary := e.getSummary(&t.Columns[i]); t.Columns[i].Field == sequence.OwnerField && summary.hasInteger {
				return []int64{summary.minimum, summary.maximum}
			}
		}
	}
	return nil
}

// listKeyColumns returns the columns with exported integers that store the values of sequence unchanged.
func (e *exporter) listKeyColumns(sequence *catalog.Sequence) (columns []keyColumn) {
	for _, t := range e.catalog.ListTables() {
		for ordinal := range t.GetVisibleColumns() {
			column := &t.Columns[ordinal]
			isOwner := t.ID == sequence.OwnerTable && column.Field == sequence.OwnerField
			// The search for the name avoids parsing each default once for each sequence.
			mayDraw := isOwner || strings.Contains(strings.ToLower(column.Default), strings.ToLower(sequence.Name))
			if e.getSummary(column).hasInteger && (isOwner && column.Default == "" || mayDraw && ddl.StoresDraws(e.catalog, column, sequence)) {
				columns = append(columns, keyColumn{t, ordinal})
			}
		}
	}
	return columns
}

// visitKeys reads the tables of columns again.
func (e *exporter) visitKeys(columns []keyColumn, visit func(int64)) (err error) {
	for _, column := range columns {
		opened := table.Open(e.catalog, column.table)
		for home := range e.topology.GetHomes().With(txn.Global).All() {
			if !column.table.MayHaveRowsIn(home) {
				continue
			}
			err = errors.Join(err, e.scanRows(txn.NewPrefixSpan(txn.NewKey(home, column.table.ID)), func(found mergedRow) error {
				if key := opened.DecodeStored(e.topology.GetHomeName(home), table.Stored{Key: found.key, Row: found.row})[column.ordinal]; !key.IsNull() {
					visit(key.GetInt())
				}
				return nil
			}))
		}
	}
	return err
}
