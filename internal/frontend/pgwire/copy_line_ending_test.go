package pgwire

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

func TestFirstLineDecidesWhetherCarriageReturnEndsALine(t *testing.T) {
	for input, expected := range map[string]string{
		"h\ra\r\"b\r\nc\"\r": "[a][b\r\nc]",
		"h\ra\r\\.\rb\r":     "[a]",
		"h\r":                "",
		"h\r\na\nb\r\n":      "[a][b]",
		"h\na\rb\n":          "unescaped carriage return found in data",
		"h\ra\n":             "unescaped newline found in data",
		"h\ra\r\n":           "[a]unescaped newline found in data",
	} {
		format := &copyFormat{isCSV: true, hasHeader: true, delimiter: ',', quote: '"', escape: '"'}
		decoder, actual := copyDecoder{format: format, input: bufio.NewReader(strings.NewReader(input))}, ""
		err := decoder.readHeader(nil)
		for err == nil {
			var fields [][]byte
			if fields, err = decoder.readRow(); err == nil {
				actual += fmt.Sprintf("%s", fields)
			}
		}
		if !errors.Is(err, io.EOF) {
			actual += sqlerr.Convert(err).Message
		}
		require.Equal(t, expected, actual, "%q", input)
	}
}
