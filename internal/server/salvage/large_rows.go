package salvage

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The text of a row can exceed the limit of COPY although its values do not, as with a bytea. Such a row gets a file in the binary format.

// binaryCopyHeader is the signature of that format, no flags and an empty extension.
const binaryCopyHeader = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"

// maxInsertionBytes keeps an INSERT below the limit of a statement's text, even if its quoting doubles it.
const maxInsertionBytes = 1 << 20

// temporaryTableName is that of a table whose own name \copy cannot take, during one such command.
const temporaryTableName = "domicile_salvage_target"

func hasLineBreak(name string) bool { return strings.ContainsAny(name, "\r\n") }

// formatBinaryCopy returns the commands of psql that load the file at path into t.
func formatBinaryCopy(t *catalog.Table, path string) string {
	const command = "\\copy %s FROM '%s' (FORMAT binary)\n"
	if !hasLineBreak(t.Name) {
		return fmt.Sprintf(command, formatTableName(t), path)
	}
	renamed := formatQualifiedName(t.Schema, temporaryTableName)
	return fmt.Sprintf("BEGIN;\nALTER TABLE %s RENAME TO %s;\n"+command+"ALTER TABLE %s RENAME TO %s;\nCOMMIT;\n",
		formatTableName(t), temporaryTableName, renamed, path, renamed, quoteIdentifier(t.Name))
}

// measureRecord returns the length of the line of outputFile.writeRecord.
func measureRecord(fields []*string) int {
	length := len(fields)
	for _, field := range fields {
		if field != nil {
			length += len(`""`) + len(*field) + strings.Count(*field, `"`)
		}
	}
	return length
}

// writeBinaryRow leaves to an UPDATE the personal values of a row that repeats one.
func (w *tableWriter) writeBinaryRow(written bufferedRow) error {
	t := w.table.Definition
	w.moveRepeatedValues(written)
	data := binary.BigEndian.AppendUint16([]byte(binaryCopyHeader), uint16(len(written.fields)))
	for i, field := range written.fields {
		if field == nil {
			written.values[i] = value.Null
		}
		data = written.values[i].AppendWireField(data, t.Columns[i].Type, true, time.UTC)
	}
	path := fmt.Sprintf("%s.%d.bin", w.rows.prefix, len(w.binaryPaths)+1)
	w.binaryPaths = append(w.binaryPaths, path)
	return w.writeFile(path, string(append(data, 0xff, 0xff)))
}
