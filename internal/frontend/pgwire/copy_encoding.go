package pgwire

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const untranslatableCharacter sqlerr.Code = "22P05"

// copyCharmaps holds the values of COPY's option ENCODING, besides UTF-8, by PostgreSQL's names.
var copyCharmaps = map[string]*charmap.Charmap{
	"LATIN1": charmap.ISO8859_1, "ISO88591": charmap.ISO8859_1,
	"WIN1250": charmap.Windows1250, "WINDOWS1250": charmap.Windows1250,
	"WIN1251": charmap.Windows1251, "WINDOWS1251": charmap.Windows1251,
	"WIN1252": charmap.Windows1252, "WINDOWS1252": charmap.Windows1252,
}

// findCharmap returns nil if name is not in copyCharmaps.
func findCharmap(name string) *charmap.Charmap {
	return copyCharmaps[strings.NewReplacer("-", "", "_", "").Replace(strings.ToUpper(name))]
}

// decodeInput converts the data of COPY FROM to UTF-8.
func (f *copyFormat) decodeInput(input io.Reader) io.Reader {
	if f.charmap == nil {
		return input
	}
	return f.charmap.NewDecoder().Reader(input)
}

// checkDecodedFields refuses the replacement character, which a charmap gives only for an undefined byte.
func (f *copyFormat) checkDecodedFields(fields [][]byte) error {
	if f.charmap != nil && slices.ContainsFunc(fields, func(field []byte) bool { return bytes.Contains(field, []byte(string(utf8.RuneError))) }) {
		return sqlerr.New(untranslatableCharacter, "COPY data has a byte that is undefined in %s", f.charmap)
	}
	return nil
}
