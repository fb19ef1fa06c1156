package backup

import (
	"iter"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// splitRow yields copies of stored in which all but some consecutive fields are NULL, each with the values of those
// fields. A part exceeds maxRowPartBytes only if it has a single field.
func splitRow(stored row.Row, values personal.Values) iter.Seq2[row.Row, personal.Values] {
	var fields []row.Row
	for rest := stored; len(rest) > 0; rest = rest[rest.MeasureField():] {
		fields = append(fields, rest[:rest.MeasureField()])
	}
	return func(yield func(row.Row, personal.Values) bool) {
		for next := 0; next < len(fields); {
			part, partValues, first := row.Row{}, personal.Values{}, next
			for number, field := range fields {
				var decoded row.Field
				var data []byte
				if field.DecodeNext(&decoded); decoded.Tag == row.TagReference && number == next {
					data, _ = values.Find(decoded.Reference)
				}
				if number != next || number > first && len(part)+len(partValues)+len(field)+len(data) > maxRowPartBytes {
					part = part.AppendNull()
					continue
				}
				if part, next = append(part, field...), next+1; decoded.Tag == row.TagReference {
					partValues = partValues.Append(decoded.Reference, data)
				}
			}
			if !yield(part, partValues) {
				return
			}
		}
	}
}
