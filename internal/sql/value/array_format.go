package value

import (
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const whiteSpace = " \t\n\r\v\f"

var arrayEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

func appendArray(buffer []byte, array Value, zone *time.Location) []byte {
	if array.extra != 1 {
		buffer = fmt.Appendf(buffer, "[%d:%d]=", array.extra, int(array.extra)+array.GetLength()-1)
	}
	buffer = append(buffer, '{')
	for index := range array.GetLength() {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		text := "NULL"
		if element := array.GetElement(index); !element.IsNull() {
			if text = element.FormatText(zone); text == "" || strings.EqualFold(text, "null") || strings.ContainsAny(text, `"\{},`+whiteSpace) {
				text = `"` + arrayEscaper.Replace(text) + `"`
			}
		}
		buffer = append(buffer, text...)
	}
	return append(buffer, '}')
}

func appendVector(buffer []byte, vector Value) []byte {
	for index := range vector.GetLength() {
		if index > 0 {
			buffer = append(buffer, ' ')
		}
		buffer = strconv.AppendInt(buffer, vector.GetElement(index).GetInt(), 10)
	}
	return buffer
}

func parseVector(t Type, text string) (Value, error) {
	array, err := parseArray(t, "{"+strings.Join(strings.Fields(text), ",")+"}", nil, parseUnmodified)
	if err != nil {
		return Null, err
	}
	return NewVector(array.ListElements())
}

var arrayBoundsPattern = regexp.MustCompile(`^\[(?:([-+]?[0-9]{1,10}):)?([-+]?[0-9]{1,10})\]\s*=\s*`)

var multipleBoundsPattern = regexp.MustCompile(`^(\s*\[[-+0-9:]+\]){2,}\s*=\s*\{\s*\{`)

func newMalformedArrayError(text string) error {
	return sqlerr.New(sqlerr.InvalidTextRepresentation, `malformed array literal: "%s"`, text)
}

// parseArray ignores the modifier of t.
func parseArray(t Type, text string, zone *time.Location, parseElement scalarParser) (Value, error) {
	malformed := func() (Value, error) {
		if multipleBoundsPattern.MatchString(text) {
			return Null, NewDimensionError()
		}
		return Null, newMalformedArrayError(text)
	}
	rest, lowerBound, declaredLength := trimSpace(text), 1, -1
	if bounds := arrayBoundsPattern.FindStringSubmatch(rest); bounds != nil {
		if bounds[1] != "" {
			lowerBound, _ = strconv.Atoi(bounds[1]) // the pattern admits only valid numbers
		}
		upperBound, _ := strconv.Atoi(bounds[2])
		rest, declaredLength = rest[len(bounds[0]):], max(upperBound-lowerBound+1, 0)
	}
	rest, isOpened := strings.CutPrefix(rest, "{")
	if rest = trimSpace(rest); !isOpened {
		return malformed()
	} else if strings.HasPrefix(rest, "{") {
		return Null, NewDimensionError()
	}
	var builder ArrayBuilder
	for isClosed := rest == "}"; !isClosed; {
		elementText, isNull, remaining := scanArrayElement(rest)
		if isClosed = remaining == "}"; !isClosed && !strings.HasPrefix(remaining, ",") {
			return malformed()
		}
		var element Value
		var err error
		if rest = remaining[1:]; !isNull {
			element, err = parseElement(NewType(t.Kind.GetElement()), elementText, zone)
		}
		if err == nil {
			err = builder.Append(element)
		}
		if err != nil {
			return Null, err
		}
	}
	array := builder.Build(int32(lowerBound))
	if declaredLength >= 0 && declaredLength != array.GetLength() || lowerBound < math.MinInt32 || lowerBound+array.GetLength() > math.MaxInt32 {
		return malformed()
	}
	return array, nil
}

// scanArrayElement splits the first element from text. rest is "" if the element is malformed.
func scanArrayElement(text string) (element string, isNull bool, rest string) {
	text, isQuoted := strings.CutPrefix(strings.TrimLeft(text, whiteSpace), `"`)
	var content []byte
	// significantLength excludes trailing white space that is not escaped.
	significantLength, hasEscape := 0, false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\' && index+1 < len(text):
			index++
			content = append(content, text[index])
			significantLength, hasEscape = len(content), true
		case isQuoted && character == '"':
			return string(content), false, strings.TrimLeft(text[index+1:], whiteSpace)
		case !isQuoted && strings.IndexByte(`"{},`, character) >= 0:
			if element = string(content[:significantLength]); element == "" {
				return "", false, ""
			}
			return element, !hasEscape && strings.EqualFold(element, "null"), text[index:]
		default:
			if content = append(content, character); strings.IndexByte(whiteSpace, character) < 0 {
				significantLength = len(content)
			}
		}
	}
	return "", false, ""
}

// appendLengthAndBinary appends the length of v's binary format, or -1 for NULL, and then that format.
func appendLengthAndBinary(buffer []byte, v Value, t Type) []byte {
	if buffer = binary.BigEndian.AppendUint32(buffer, math.MaxUint32); !v.IsNull() {
		start := len(buffer)
		buffer = v.AppendBinary(buffer, t)
		binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	}
	return buffer
}

func appendBinaryArray(buffer []byte, array Value, elementType Type) []byte {
	// The header is the dimension count, whether there is a NULL, and the element type.
	header, elements := []uint32{0, 0, elementType.OID()}, array.ListElements()
	if len(elements) > 0 {
		header = append(header, uint32(len(elements)), uint32(array.extra))
		header[0] = 1
	}
	for _, element := range elements {
		if element.IsNull() {
			header[1] = 1
		}
	}
	for _, word := range header {
		buffer = binary.BigEndian.AppendUint32(buffer, word)
	}
	for _, element := range elements {
		buffer = appendLengthAndBinary(buffer, element, elementType)
	}
	return buffer
}

// FirstUserOID is above the OIDs of the built-in types. As in PostgreSQL, an array of enums may have any other, such as one of another cluster.
const FirstUserOID = 16384

func parseBinaryArray(t Type, data []byte) (Value, error) {
	isTruncated := false
	readInt32 := func() int32 {
		if isTruncated = isTruncated || len(data) < 4; isTruncated {
			return 0
		}
		word := int32(binary.BigEndian.Uint32(data))
		data = data[4:]
		return word
	}
	elementType := t.GetElement().RemoveModifier()
	dimensionCount, _, elementOID := readInt32(), readInt32(), uint32(readInt32())
	length, lowerBound := int32(0), int32(1)
	switch {
	case isTruncated || dimensionCount < 0:
		return Null, newBinaryFormatError(t)
	case dimensionCount > 1:
		return Null, NewDimensionError()
	case elementOID != elementType.OID() && (elementType.Kind != Enum || elementOID < FirstUserOID):
		return Null, sqlerr.New(sqlerr.DatatypeMismatch, "binary data has array element type %d instead of expected %d", elementOID, elementType.OID())
	case dimensionCount == 1:
		length, lowerBound = readInt32(), readInt32()
	}
	var builder ArrayBuilder
	for range length {
		var element Value
		var err error
		if size := int(readInt32()); isTruncated || size < -1 || size > len(data) {
			err = newBinaryFormatError(t)
		} else if size >= 0 {
			element, err = ParseBinary(elementType, data[:size])
			data = data[size:]
		}
		if err == nil {
			err = builder.Append(element)
		}
		if err != nil {
			return Null, err
		}
	}
	if isTruncated || length < 0 || len(data) > 0 || int64(lowerBound)+int64(length) > math.MaxInt32 {
		return Null, newBinaryFormatError(t)
	}
	if t.Kind.isVector() {
		return NewVector(builder.Build(0).ListElements())
	}
	return builder.Build(lowerBound), nil
}
