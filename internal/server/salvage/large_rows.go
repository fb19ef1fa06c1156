package salvage

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// The text of a row can exceed the limit of COPY although its values do not, as with a bytea. Such a row gets a file in the binary format.

// binaryCopyHeader is the signature of that format, no flags and an empty extension.
const binaryCopyHeader = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"

// exceedsCopyLimit reports whether the line of outputFile.writeRecord is too long for COPY.
func exceedsCopyLimit(fields []*string) bool {
	length := len(fields)
	for _, field := range fields {
		if field != nil {
			length += len(`""`) + len(*field) + strings.Count(*field, `"`)
		}
	}
	return length > value.MaxSize
}

// writeBinaryRow leaves to an UPDATE the personal values of a row that repeats one, or that is too long in that format too.
func (w *tableWriter) writeBinaryRow(written bufferedRow) error {
	w.moveRepeatedValues(written)
	data := w.encodeBinaryRow(written)
	if len(data)-len(binaryCopyHeader) > value.MaxSize && w.table.Definition.HasPrimaryKey() {
		w.moveFieldsToUpdate(written.fields)
		data = w.encodeBinaryRow(written)
	}
	path := fmt.Sprintf("%s.%d.bin", w.rows.prefix, len(w.binaryPaths)+1)
	w.binaryPaths = append(w.binaryPaths, path)
	return w.writeFile(path, string(append(data, 0xff, 0xff)))
}

func (w *tableWriter) encodeBinaryRow(written bufferedRow) []byte {
	data := binary.BigEndian.AppendUint16([]byte(binaryCopyHeader), uint16(len(written.fields)))
	for i, field := range written.fields {
		if field == nil {
			written.values[i] = value.Null
		}
		data = written.values[i].AppendWireField(data, w.table.Definition.Columns[i].Type, true, time.UTC)
	}
	return data
}
