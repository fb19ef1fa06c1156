package value

import (
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// MaxNameLength bounds the bytes of a value of kind Name.
const MaxNameLength = 63

// IsOIDAlias reports whether k is RegClass or another kind whose values are OIDs that print as names.
func (k Kind) IsOIDAlias() bool { return k >= RegClass && k <= RegRole }

// NewOIDAlias returns a value of a kind that IsOIDAlias. It compares as oid and prints as name, or as
// a number if name is "".
func NewOIDAlias(oid uint32, name string) Value {
	switch {
	case oid == 0:
		name = "-"
	case name == "":
		name = strconv.FormatUint(uint64(oid), 10)
	}
	return Value{kind: RegClass, number: int64(oid), data: name}
}

func parseOID(text string) (Value, error) {
	number, err := strconv.ParseInt(trimSpace(text), 10, 64)
	if err == nil && (number < math.MinInt32 || number > math.MaxUint32) {
		err = strconv.ErrRange
	}
	return NewInt(int64(uint32(number))), convertNumberError(err, OID, text)
}

// parseOIDAlias accepts only numbers. Package plan resolves names, since that needs the catalog.
func parseOIDAlias(kind Kind, text string) (Value, error) {
	oid, err := parseOID(text)
	if err != nil {
		return Null, sqlerr.NewUnsupported("a name as %s input in this position", kind).WithHint("Pass it as text, and cast that.")
	}
	return NewOIDAlias(uint32(oid.GetInt()), ""), nil
}

// truncateText returns the longest prefix of whole characters of text that has at most byteCount bytes.
func truncateText(text string, byteCount int) Value {
	if len(text) <= byteCount {
		return NewText(text)
	}
	for byteCount > 0 && !utf8.RuneStart(text[byteCount]) {
		byteCount--
	}
	return NewText(text[:byteCount])
}
