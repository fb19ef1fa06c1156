package sql

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// A JSON document that a statement builds from personal values is one personal value, but also has shared members, such as a key. So the
// check for repeated values takes only those of its strings that equal a personal value which the transaction has resolved.

func isDocument(kind value.Kind) bool { return kind == value.JSON || kind == value.JSONB }

// isDocumentText reports whether v is a string that starts like a JSON object or array.
func isDocumentText(v value.Value) bool {
	return v.GetKind().IsText() && (strings.HasPrefix(v.GetText(), "{") || strings.HasPrefix(v.GetText(), "["))
}

// selectResolvedTexts returns nil unless prepared returns a personal document, or may return the text of one.
func (t *Transaction) selectResolvedTexts(prepared *Prepared) map[uint64]bool {
	if !prepared.ReturnsPersonal ||
		!prepared.source.formatsPersonalDocument && !slices.ContainsFunc(prepared.Columns, func(column Column) bool { return isDocument(column.Type.Kind) }) {
		return nil
	} else if t.resolvedTexts == nil {
		t.resolvedTexts = map[uint64]bool{}
	}
	return t.resolvedTexts
}

// appendPersonalMembers appends those strings of revealed, if that is a document or the text of one.
func (t *Transaction) appendPersonalMembers(values []value.Value, revealed value.Value) []value.Value {
	if len(t.resolvedTexts) == 0 || revealed.IsNull() || !isDocument(revealed.GetKind()) && !isDocumentText(revealed) {
		return values
	}
	decoder := json.NewDecoder(strings.NewReader(revealed.FormatText(nil)))
	decoder.UseNumber()
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		if text, isString := token.(string); isString && t.resolvedTexts[xxhash.Sum64String(text)] {
			values = append(values, value.NewText(text))
		}
	}
	return values
}
