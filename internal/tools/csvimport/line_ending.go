package csvimport

import (
	"bufio"
	"io"
)

// hasCREnding reports whether the first line ending outside quotes is a carriage return alone. Reading the records reports any error.
func hasCREnding(input io.Reader) bool {
	reader, isQuoted := bufio.NewReader(io.LimitReader(input, maxRecordBytes)), false
	for {
		switch current, err := reader.ReadByte(); {
		case err != nil || current == '\n' && !isQuoted:
			return false
		case current == '\r' && !isQuoted:
			next, _ := reader.ReadByte()
			return next != '\n'
		case current == '"':
			isQuoted = !isQuoted
		}
	}
}

// lineFeedReader replaces each CR and each CRLF with LF.
type lineFeedReader struct {
	input     io.Reader
	isAfterCR bool
}

func (r *lineFeedReader) Read(buffer []byte) (int, error) {
	length, err := r.input.Read(buffer)
	output := buffer[:0]
	for _, current := range buffer[:length] {
		if current == '\r' {
			output = append(output, '\n')
		} else if current != '\n' || !r.isAfterCR {
			output = append(output, current)
		}
		r.isAfterCR = current == '\r'
	}
	return len(output), err
}
