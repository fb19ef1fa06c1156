package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The COPY of a file is one transaction, so a file ends at either of these.
const maxFileRowCount, maxFileBytes = 50_000, 4 << 20

const updatesSuffix, insertionsSuffix = ".personal.sql", ".insert.sql"

// The problems in rowListFileName.
const (
	problemOutdated       = "the row may have been changed or deleted"
	problemOrphan         = "its data subject is not in the export"
	problemLostValue      = "no readable file has the value"
	problemPossiblyErased = "a lost batch may have erased the value"
	problemDropped        = "its table or column was dropped, so later erasures have missed the value"
	problemErased         = "an erasure that was not applied covers the value"
)

// tableWriter exports the rows of one table in one home.
type tableWriter struct {
	*exporter
	table                                     *table.Table
	homeName                                  string
	rows, sharedRows, importedRows, orphans   fileSeries
	outdatedCount, missingCount, foreignCount int
	buffered                                  []bufferedRow
	bufferedBytes                             int
	// updates sets the personal values of sharedRows. It is nil until there is one.
	updates *outputFile
	// insertions has the rows of writeInsertion. It is nil until there is one.
	insertions     *outputFile
	insertionCount int
	// binaryPaths has the files of writeBinaryRow.
	binaryPaths []string
}

// writeTable returns the commands of psql that load the files.
func (e *exporter) writeTable(ctx context.Context, home txn.Home, t *catalog.Table) (commands string, _ error) {
	w := &tableWriter{exporter: e, table: table.Open(e.catalog, t), homeName: e.topology.GetHomeName(home)}
	w.rows = fileSeries{job: e.job, prefix: filepath.Join(w.homeName, escapeFileName(t.Schema)+"."+escapeFileName(t.Name))}
	for _, column := range t.GetVisibleColumns() {
		w.rows.header = append(w.rows.header, column.Name)
	}
	w.orphans = fileSeries{job: e.job, prefix: w.rows.prefix + ".orphans", header: w.rows.header}
	w.sharedRows = fileSeries{job: e.job, prefix: w.rows.prefix + ".shared", header: w.rows.header}
	w.importedRows = fileSeries{job: e.job, prefix: w.rows.prefix + ".import", header: w.rows.header}
	span, parents := txn.NewPrefixSpan(txn.NewKey(home, t.ID)), e.newParentChecker(t)
	err := e.scanRows(span, func(found mergedRow) error {
		values := w.table.DecodeStored(w.homeName, table.Stored{Key: found.key, Row: found.row})
		hasParents, err := parents.hasParents(found.key, values)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		return w.writeRow(found, values, hasParents)
	})
	err = errors.Join(err, w.flushRows())
	w.describeTable(span)
	for _, path := range slices.Concat(w.rows.paths, w.sharedRows.paths) {
		commands += fmt.Sprintf("\\copy %s FROM '%s' (FORMAT csv, HEADER)\n", formatTableName(t), path)
	}
	for _, path := range w.binaryPaths {
		commands += formatBinaryCopy(t, path)
	}
	if w.rows.header == nil {
		// COPY needs a column.
		commands = strings.Repeat("INSERT INTO "+formatTableName(t)+" DEFAULT VALUES;\n", w.rows.rowCount)
	}
	if w.insertions != nil {
		commands, err = commands+fmt.Sprintf("\\i '%s'\n", w.rows.prefix+insertionsSuffix), errors.Join(err, w.insertions.closeFile())
	}
	if w.updates != nil {
		commands, err = commands+fmt.Sprintf("\\i '%s'\n", w.rows.prefix+updatesSuffix), errors.Join(err, w.updates.closeFile())
	}
	for _, path := range w.importedRows.paths {
		commands += fmt.Sprintf("\\warn 'Load %s with domicile import.'\n", path)
		e.report.addProblem("psql cannot read %s, so %s omits it. Load it with 'domicile import'.", path, loadFileName)
	}
	return commands, errors.Join(err, w.sharedRows.closeFile(), w.importedRows.closeFile(), w.orphans.closeFile())
}

func (w *tableWriter) describeTable(span txn.Span) {
	var states []string
	if span.Start.GetHome() != txn.Global {
		if count := w.sources.countUncertainBuckets(span); count > 0 {
			states = append(states, fmt.Sprintf("rows may be missing in %d buckets", count))
		}
	}
	if w.outdatedCount+w.orphans.rowCount+w.missingCount > 0 {
		states = append(states, "see "+rowListFileName)
	}
	if w.isBehindHome(span.Start.GetHome()) && !hasAllColumns(w.newestCatalog, w.table.Definition) {
		states = append(states, "rows or columns have been dropped since")
	}
	if w.foreignCount > 0 {
		states = append(states, "personal values are only in region "+w.homeName)
	}
	if rowCount := w.rows.rowCount + w.sharedRows.rowCount + w.importedRows.rowCount + w.insertionCount + len(w.binaryPaths); rowCount > 0 || states != nil {
		w.report.tables = append(w.report.tables, fmt.Sprintf("%s\t%s\t%d\t%d\t%d\t%d\t%s", w.homeName, formatTableName(w.table.Definition),
			rowCount, w.outdatedCount, w.orphans.rowCount, w.missingCount+w.foreignCount, cmp.Or(strings.Join(states, "; "), "complete")))
	}
}

func (w *tableWriter) writeRow(found mergedRow, values []value.Value, hasParents bool) (err error) {
	columns := w.table.Definition.GetVisibleColumns()
	if found.doubt != noDoubt {
		w.outdatedCount++
		w.listRow(values, "", problemOutdated)
	}
	fields := make([]*string, len(columns))
	for i := range columns {
		v := values[i]
		if v.IsReference() {
			if v, err = w.resolveValue(found, values, i); err != nil {
				return err
			}
			values[i] = v
		}
		if w.summarizeValue(&columns[i], v); !v.IsNull() {
			fields[i] = new(v.FormatText(time.UTC))
		}
	}
	violatesNotNull := false
	for i, field := range fields {
		violatesNotNull = violatesNotNull || field == nil && isNotNullBeforeRows(&columns[i])
	}
	length, isReadable := measureRecord(fields), w.isReadableByPsql(fields)
	// domicile import refuses that NULL, and runs after the rows that reference this one.
	cannotBeImported := !isReadable && (violatesNotNull || len(w.catalog.ListErasedTables(w.table.Definition)) > 1)
	switch {
	case !hasParents:
		w.listRow(values, "", problemOrphan)
		return w.orphans.writeRecord(fields)
	case cannotBeImported && length <= maxInsertionBytes:
		w.writeInsertion(bufferedRow{values, fields})
		return nil
	case cannotBeImported || length > value.MaxSize:
		return w.writeBinaryRow(bufferedRow{values, fields})
	case !isReadable:
		return w.importedRows.writeRecord(fields)
	}
	return w.bufferRow(bufferedRow{values, fields})
}

// writeInsertion takes a row that neither \copy nor domicile import can load.
func (w *tableWriter) writeInsertion(written bufferedRow) {
	w.moveRepeatedValues(written)
	literals := make([]string, len(written.fields))
	for i, field := range written.fields {
		if literals[i] = "NULL"; field != nil {
			literals[i] = parser.QuoteString(*field)
		}
	}
	if w.insertionCount++; w.insertions == nil {
		w.insertions = w.createFile(w.rows.prefix + insertionsSuffix)
	}
	fmt.Fprintf(w.insertions, "INSERT INTO %s OVERRIDING SYSTEM VALUE VALUES (%s);\n", formatTableName(w.table.Definition), strings.Join(literals, ", "))
}

// isReadableByPsql is false if the \copy would not fit on a line, or if psql would take a line within a field for the end of the data.
func (w *tableWriter) isReadableByPsql(fields []*string) bool {
	return !hasLineBreak(w.table.Definition.Name) && !slices.ContainsFunc(fields, func(field *string) bool {
		return field != nil && (strings.Contains(*field, "\n\\.\n") || strings.Contains(*field, "\n\\.\r\n"))
	})
}

// resolveValue returns the personal value in the column with ordinal, or NULL if the export must not or cannot have it.
func (w *tableWriter) resolveValue(found mergedRow, values []value.Value, ordinal int) (value.Value, error) {
	problem := problemLostValue
	switch {
	case found.key.GetHome() != w.region:
		w.foreignCount++
		return value.Null, nil
	case w.era != w.newestStart.Era && w.isBehindHome(w.region) && !hasField(w.newestCatalog, w.table.Definition, w.table.Definition.Columns[ordinal].Field):
		problem = problemDropped
	case found.doubt == missedErasure:
		problem = problemErased
	case found.doubt == missedBatches && !w.IncludesPossiblyErased:
		problem = problemPossiblyErased
		w.report.addProblem("Some personal values are omitted, because the lost writes may have erased them. If you can repeat those erasures, pass --include-possibly-erased.")
	default:
		encoded, err := w.values.findValue(found.key, values[ordinal].GetReference().Reference)
		if err != nil {
			return value.Null, err
		} else if encoded != nil {
			return eval.DecodePersonal(encoded)
		}
	}
	w.missingCount++
	w.listRow(values, w.table.Definition.Columns[ordinal].Name, problem)
	return value.Null, nil
}

func (w *tableWriter) listRow(values []value.Value, columnName, problem string) {
	var keyTexts []string
	for _, ordinal := range w.table.GetKeyColumns(nil) {
		keyTexts = append(keyTexts, values[ordinal].FormatText(time.UTC))
	}
	w.rowList.writeTexts(w.homeName, formatTableName(w.table.Definition), strings.Join(keyTexts, ", "), columnName, problem)
}

func (e *exporter) summarizeValue(column *catalog.Column, v value.Value) {
	s := e.getSummary(column)
	switch {
	case v.IsNull():
		s.hasNull = true
	case !column.Type.Kind.IsInteger() || column.Type.IsPersonal:
	case s.hasInteger:
		s.minimum, s.maximum = min(s.minimum, v.GetInt()), max(s.maximum, v.GetInt())
	default:
		s.hasInteger, s.minimum, s.maximum = true, v.GetInt(), v.GetInt()
	}
}

func (e *exporter) getSummary(column *catalog.Column) *columnSummary {
	if e.columns[column] == nil {
		e.columns[column] = &columnSummary{}
	}
	return e.columns[column]
}

// fileSeries divides records among numbered CSV files.
type fileSeries struct {
	job    *job
	prefix string
	header []string

	paths                             []string
	current                           *outputFile
	rowCount, fileRowCount, fileBytes int
}

// appendRecord is writeRecord, except that it ends no file.
func (f *fileSeries) appendRecord(fields []*string) {
	if f.current == nil {
		f.paths = append(f.paths, fmt.Sprintf("%s.%d.csv", f.prefix, len(f.paths)+1))
		f.current, f.fileRowCount, f.fileBytes = f.job.createFile(f.paths[len(f.paths)-1]), 0, 0
		f.current.writeTexts(f.header...)
	}
	f.rowCount, f.fileRowCount, f.fileBytes = f.rowCount+1, f.fileRowCount+1, f.fileBytes+f.current.writeRecord(fields)
}

func (f *fileSeries) writeRecord(fields []*string) error {
	if f.appendRecord(fields); f.fileRowCount < maxFileRowCount && f.fileBytes < maxFileBytes {
		return nil
	}
	return f.closeFile()
}

func (f *fileSeries) closeFile() error {
	file := f.current
	if f.current = nil; file == nil {
		return nil
	}
	return file.closeFile()
}

func escapeFileName(name string) string { return strings.ReplaceAll(url.QueryEscape(name), ".", "%2E") }
