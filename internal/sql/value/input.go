package value

import (
	"encoding/hex"
	"errors"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

// ValidateText returns 22021 unless text is UTF-8 without NUL.
func ValidateText(text string) error {
	if !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0 {
		return sqlerr.New(sqlerr.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
	}
	return nil
}

// ParseText converts PostgreSQL's text format to a plain value of t, and applies t's modifier as an
// assignment does. It ignores t.IsPersonal. A nil zone is UTC.
func ParseText(t Type, text string, zone *time.Location) (Value, error) {
	return parseText(t, text, zone, parseScalar)
}

// ParseColumnText is ParseText as COPY applies it: the modifier of t also gives the intervals in an array their unit.
// The result has t.GetArgumentType().
func ParseColumnText(t Type, text string, zone *time.Location) (Value, error) {
	t = t.GetArgumentType()
	return parseText(t, text, zone, func(scalar Type, text string, zone *time.Location) (Value, error) {
		scalar.Modifier = t.Modifier
		return parseScalar(scalar, text, zone)
	})
}

// ParseVersion1Text is ParseText for the replay of a program of version 1.
func ParseVersion1Text(t Type, text string, zone *time.Location) (Value, error) {
	return parseEarlierText(t, text, zone, parseUnmodified)
}

// ParseVersion3Text is ParseText for the replay of a program of version 2 or 3.
func ParseVersion3Text(t Type, text string, zone *time.Location) (Value, error) {
	return parseEarlierText(t, text, zone, parseScalar)
}

var leastQuantityPattern = regexp.MustCompile(`-\s*0*9223372036854775808`)

// parseEarlierText is parseText with the errors that version 4 has corrected.
func parseEarlierText(t Type, text string, zone *time.Location, parse scalarParser) (Value, error) {
	if t.Kind > Array && multipleBoundsPattern.MatchString(text) {
		return Null, newMalformedArrayError(text)
	}
	return parseText(t, text, zone, func(t Type, text string, zone *time.Location) (Value, error) {
		if t.Kind == Interval && leastQuantityPattern.MatchString(text) {
			// That quantity overflowed wherever the next lower one does.
			if _, err := parse(t, leastQuantityPattern.ReplaceAllString(text, "-9223372036854775809"), zone); sqlerr.HasCode(err, sqlerr.IntervalFieldOverflow) {
				return Null, sqlerr.New(sqlerr.IntervalFieldOverflow, `interval field value out of range: "%s"`, text)
			}
		}
		return parse(t, text, zone)
	})
}

// scalarParser converts text to a type that is not an array. It ignores the modifier of t, except for an interval's fields.
type scalarParser func(t Type, text string, zone *time.Location) (Value, error)

func parseText(t Type, text string, zone *time.Location, parse scalarParser) (v Value, err error) {
	if err := ValidateText(text); err != nil {
		return Null, err
	}
	if t.Kind > Array {
		v, err = parseArray(t, text, zone, parse)
	} else {
		v, err = parse(t, text, zone)
	}
	return finishInput(t, v, err)
}

// parseScalar is parseUnmodified, with 0A000 for text that PostgreSQL may accept and this package does not.
func parseScalar(t Type, text string, zone *time.Location) (Value, error) {
	if t.Kind == InternalChar {
		return parseInternalChar(text)
	}
	v, err := parseUnmodified(t, text, zone)
	if err != nil && sqlerr.HasCode(err, sqlerr.InvalidDatetimeFormat) && t.Kind != Time && datetime.IsUnsupportedFormat(text, t.Kind == Interval) {
		return Null, sqlerr.NewUnsupported(`the format of the %s "%s"`, t.Kind, text).WithHint("Use the format in which such values are displayed.")
	}
	return v, err
}

var octalEscapePattern = regexp.MustCompile(`^\\[0-7]{3}$`)

func parseInternalChar(text string) (Value, error) {
	character := (text + "\x00")[0]
	if octalEscapePattern.MatchString(text) {
		character = (text[1]-'0')<<6 | (text[2]-'0')<<3 | (text[3] - '0')
	}
	if character >= utf8.RuneSelf {
		return Null, sqlerr.NewUnsupported(`a "char" outside ASCII`)
	}
	return NewText(strings.TrimRight(string(rune(character)), "\x00")), nil
}

func finishInput(t Type, v Value, err error) (Value, error) {
	if err == nil {
		err = CheckSize(int64(len(v.data)))
	}
	if err != nil {
		return Null, err
	}
	return ApplyModifier(v, t, false)
}

func parseUnmodified(t Type, text string, zone *time.Location) (Value, error) {
	switch t.Kind {
	case Void:
		return NewVoid(), nil
	case Bool:
		return parseBool(text)
	case Int2, Int4, Int8:
		number, err := strconv.ParseInt(trimSpace(text), 10, 8*int(t.GetSize()))
		return NewInt(number), convertNumberError(err, t.Kind, text)
	case Numeric:
		number, err := decimal.Parse(trimSpace(text))
		return NewNumeric(number), err
	case Float4, Float8:
		return parseFloat(t, text)
	case Char:
		return NewChar(text), nil
	case Bytea:
		return parseBytea(text)
	case UUID:
		return parseUUID(text)
	case Date:
		date, err := datetime.ParseDate(text)
		return NewDate(date), err
	case Timestamp:
		timestamp, err := datetime.ParseTimestamp(text, nil, false)
		return NewTimestamp(timestamp), err
	case Timestamptz:
		timestamp, err := datetime.ParseTimestamp(text, zone, true)
		return NewTimestamptz(timestamp), err
	case Interval:
		interval, err := datetime.ParseInterval(text, t.getIntervalFields())
		return NewInterval(interval), err
	case JSON:
		_, err := jsonb.Parse(text)
		return NewJSON(text), err
	case JSONB:
		node, err := jsonb.Parse(text)
		if err != nil {
			return Null, err
		}
		return NewJSONB(node)
	case Time:
		timeOfDay, err := datetime.ParseTime(text)
		return NewTime(timeOfDay), err
	case Inet, CIDR:
		return parseNetwork(t.Kind, text)
	case PgLSN:
		lsn, err := ParseLSN(text)
		return NewUnsigned(PgLSN, uint64(lsn)), err
	case XID8:
		number, err := strconv.ParseUint(trimSpace(text), 10, 64)
		return NewUnsigned(XID8, number), convertNumberError(err, XID8, text)
	case Enum:
		return Null, sqlerr.NewUnsupported("this conversion to an enum type")
	case Record:
		return Null, sqlerr.NewUnsupported("input of anonymous composite types")
	case OID:
		return parseOID(text)
	case Name:
		return truncateText(text, MaxNameLength), nil
	case InternalChar:
		return truncateText(text, 1), nil
	case Int2Vector, OIDVector:
		return parseVector(t, text)
	}
	if t.Kind.IsOIDAlias() {
		return parseOIDAlias(t.Kind, text)
	}
	return NewText(text), nil
}

// ParseNumberLiteral converts a numeric literal and returns its type: Int4, Int8 or Numeric.
func ParseNumberLiteral(text string) (Value, Type, error) {
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		if integer == int64(int32(integer)) {
			return NewInt(integer), NewType(Int4), nil
		}
		return NewInt(integer), NewType(Int8), nil
	}
	number, err := decimal.Parse(text)
	return NewNumeric(number), NewType(Numeric), err
}

func trimSpace(text string) string { return strings.Trim(text, whiteSpace) }

func newSyntaxError(kind Kind, text string) error {
	return sqlerr.New(sqlerr.InvalidTextRepresentation, `invalid input syntax for type %s: "%s"`, kind, text)
}

// convertNumberError converts an error of strconv, or nil.
func convertNumberError(err error, kind Kind, text string) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, strconv.ErrRange):
		return sqlerr.New(sqlerr.NumericValueOutOfRange, `value "%s" is out of range for type %s`, text, kind)
	}
	return newSyntaxError(kind, text)
}

func parseBool(text string) (Value, error) {
	switch strings.ToLower(trimSpace(text)) {
	case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1":
		return NewBool(true), nil
	case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0":
		return NewBool(false), nil
	}
	return Null, newSyntaxError(Bool, text)
}

func parseBytea(text string) (Value, error) {
	if digits, isHex := strings.CutPrefix(text, `\x`); isHex {
		return DecodeHex(digits)
	}
	return DecodeEscapes(text)
}

// DecodeHex converts pairs of hexadecimal digits, with optional white space between them, to bytea.
func DecodeHex(text string) (Value, error) {
	data := make([]byte, 0, len(text)/2)
	for digits := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ' ' || r == '\n' || r == '\t' || r == '\r' }) {
		var err error
		if data, err = hex.AppendDecode(data, viewBytes(digits)); err != nil {
			return Null, sqlerr.New(sqlerr.InvalidParameterValue, "invalid hexadecimal data: expected pairs of digits")
		}
	}
	return NewByteaFromString(viewString(data)), nil
}

// DecodeEscapes converts bytea's escape format, in which \\ is a backslash and \ooo is an octal byte.
func DecodeEscapes(text string) (Value, error) {
	data := make([]byte, 0, len(text))
	for {
		run, rest, hasEscape := strings.Cut(text, `\`)
		if data = append(data, run...); !hasEscape {
			return NewByteaFromString(viewString(data)), nil
		}
		if strings.HasPrefix(rest, `\`) {
			data, text = append(data, '\\'), rest[1:]
			continue
		}
		octet, err := strconv.ParseUint(rest[:min(len(rest), 3)], 8, 8)
		if err != nil || len(rest) < 3 {
			return Null, sqlerr.New(sqlerr.InvalidTextRepresentation, "invalid input syntax for type bytea")
		}
		data, text = append(data, byte(octet)), rest[3:]
	}
}

// parseUUID accepts optional braces, and a hyphen after any group of four digits.
func parseUUID(text string) (Value, error) {
	rest := text
	if strings.HasPrefix(text, "{") && strings.HasSuffix(text, "}") {
		rest = text[1 : len(text)-1]
	}
	var uuid [16]byte
	for offset := 0; offset < len(uuid); offset += 2 {
		if offset > 0 {
			rest = strings.TrimPrefix(rest, "-")
		}
		if count, _ := hex.Decode(uuid[offset:], viewBytes(rest[:min(len(rest), 4)])); count != 2 {
			return Null, newSyntaxError(UUID, text)
		}
		rest = rest[4:]
	}
	if rest != "" {
		return Null, newSyntaxError(UUID, text)
	}
	return NewUUID(uuid), nil
}
