package salvage

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/equality"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A gateway refuses a transaction in which a shared value repeats a personal one. So a row with such a shared value is loaded
// from a file without personal values, and gets its own from a later UPDATE.

// bufferedRow has no references. fields is the text of its visible values.
type bufferedRow struct {
	values []value.Value
	fields []*string
}

// bufferRow adds a row to the next file of w.rows.
func (w *tableWriter) bufferRow(added bufferedRow) error {
	for _, field := range added.fields {
		if field != nil {
			w.bufferedBytes += len(*field)
		}
	}
	if w.buffered = append(w.buffered, added); len(w.buffered) < maxFileRowCount && w.bufferedBytes < maxFileBytes {
		return nil
	}
	return w.flushRows()
}

func (w *tableWriter) flushRows() (err error) {
	// In a smaller transaction, fewer matches count as coincidences.
	for matches := w.findRepetitions(w.buffered); len(matches) > 0; matches = w.findRepetitions(w.buffered) {
		for _, match := range slices.CompactFunc(matches, func(a, b equality.Match) bool { return a.StatementIndex == b.StatementIndex }) {
			fields := w.buffered[match.StatementIndex].fields
			w.moveFieldsToUpdate(fields)
			err = errors.Join(err, w.sharedRows.writeRecord(fields))
			w.buffered[match.StatementIndex].values = nil
		}
		w.buffered = slices.DeleteFunc(w.buffered, func(r bufferedRow) bool { return r.values == nil })
	}
	for _, buffered := range w.buffered {
		w.rows.appendRecord(buffered.fields)
	}
	w.buffered, w.bufferedBytes = nil, 0
	return errors.Join(err, w.rows.closeFile())
}

func (w *tableWriter) findRepetitions(rows []bufferedRow) []equality.Match {
	t := w.table.Definition
	if !t.HasPersonalColumn() {
		return nil
	}
	statements := make([]equality.Statement, len(rows))
	for i, buffered := range rows {
		for ordinal, v := range buffered.values {
			if columnType := t.Columns[ordinal].Type; columnType.IsPersonal {
				statements[i].Personal = append(statements[i].Personal, v)
			} else if columnType.Kind != value.Region {
				statements[i].Shared = append(statements[i].Shared, v)
			}
		}
	}
	return slices.DeleteFunc(equality.FindMatches(statements), func(match equality.Match) bool { return match.IsCoincidence })
}

// moveRepeatedValues precedes the write of a row that is loaded alone.
func (w *tableWriter) moveRepeatedValues(written bufferedRow) {
	if w.table.Definition.HasPrimaryKey() && len(w.findRepetitions([]bufferedRow{written})) > 0 {
		w.moveFieldsToUpdate(written.fields)
	}
}

// moveFieldsToUpdate sets the personal fields to nil, and adds the updates that store them. The table has a primary key.
func (w *tableWriter) moveFieldsToUpdate(fields []*string) {
	t := w.table.Definition
	var assignments, conditions []string
	assignedBytes := 0
	for ordinal, field := range fields {
		if field == nil {
			continue
		}
		equation := quoteIdentifier(t.Columns[ordinal].Name) + " = " + parser.QuoteString(*field)
		if slices.Contains(t.PrimaryKey, ordinal) {
			conditions = append(conditions, equation)
		} else if t.Columns[ordinal].Type.IsPersonal {
			assignments, assignedBytes, fields[ordinal] = append(assignments, equation), assignedBytes+len(equation), nil
		}
	}
	assignmentCount := max(len(assignments), 1)
	if assignedBytes > maxFileBytes {
		assignmentCount = 1 // together they may exceed the limits of a statement
	}
	for assigned := range slices.Chunk(assignments, assignmentCount) {
		if w.updates == nil {
			w.updates = w.createFile(w.rows.prefix + updatesSuffix)
		}
		fmt.Fprintf(w.updates, "UPDATE %s SET %s WHERE %s;\n", formatTableName(t), strings.Join(assigned, ", "), strings.Join(conditions, " AND "))
	}
}
