package value

import (
	"strconv"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

const (
	// typmodHeader is what PostgreSQL adds to the typmod of a variable-length type.
	typmodHeader        = 4
	maxCharacterLength  = 10 << 20
	maxNumericPrecision = 1000
	maxTimePrecision    = 6
	// anyTimePrecision is the precision in the typmod of an interval that declares none.
	anyTimePrecision = 0xFFFF
)

// encodeModifier returns the Type.Modifier for the parenthesized arguments of a type name.
func encodeModifier(kind Kind, arguments []int32) (int32, error) {
	if len(arguments) == 0 {
		return 0, nil
	}
	first, last := arguments[0], arguments[len(arguments)-1]
	var typmod int32
	var isValid bool
	switch kind {
	case Varchar, Char:
		typmod, isValid = first+typmodHeader, len(arguments) == 1 && first >= 1 && first <= maxCharacterLength
	case Numeric:
		if len(arguments) == 1 {
			last = 0
		}
		typmod = (first<<16 | last&0x7FF) + typmodHeader
		isValid = len(arguments) <= 2 && first >= 1 && max(first, last, -last) <= maxNumericPrecision
	case Timestamp, Timestamptz, Time:
		typmod, isValid = min(first, maxTimePrecision), len(arguments) == 1 && first >= 0
	case Interval:
		typmod, isValid = first<<16|anyTimePrecision, len(arguments) <= 2 && first > 0 && first <= int32(datetime.AllFields) && last >= 0
		if len(arguments) == 2 {
			typmod = first<<16 | min(last, maxTimePrecision)
		}
	default:
		return 0, sqlerr.New(sqlerr.SyntaxError, `type modifier is not allowed for type "%s"`, kind.GetName())
	}
	if !isValid {
		return 0, sqlerr.New(sqlerr.InvalidParameterValue, "invalid type modifier %v for type %s", arguments, kind)
	}
	if typmod == int32(datetime.AllFields)<<16|anyTimePrecision {
		return 0, nil
	}
	return typmod + 1, nil
}

// GetLength returns the declared length of a Varchar or Char that has a modifier.
func (t Type) GetLength() int { return int(t.GetTypmod() - typmodHeader) }

// GetPrecisionAndScale decodes the modifier of a Numeric that has one.
func (t Type) GetPrecisionAndScale() (precision, scale int32) {
	packed := t.GetTypmod() - typmodHeader
	// The scale is a signed number of 11 bits.
	return packed >> 16, packed << 21 >> 21
}

func (t Type) getIntervalFields() datetime.Fields {
	return datetime.Fields(t.GetTypmod()>>16) & datetime.AllFields
}

// formatIntervalQualifier returns what follows the name of t, an interval type or an array of one: " day to second(3)".
func (t Type) formatIntervalQualifier() (qualifier string) {
	if t.Modifier == 0 {
		return ""
	}
	var names []string
	for i, field := range [...]datetime.Fields{datetime.FieldYear, datetime.FieldMonth, datetime.FieldDay, datetime.FieldHour, datetime.FieldMinute, datetime.FieldSecond} {
		if fields := t.getIntervalFields(); fields != datetime.AllFields && fields&field != 0 {
			names = append(names, [...]string{"year", "month", "day", "hour", "minute", "second"}[i])
		}
	}
	if len(names) > 0 {
		qualifier = " " + names[0]
	}
	if len(names) > 1 {
		qualifier += " to " + names[len(names)-1]
	}
	if precision := t.GetTypmod() & anyTimePrecision; precision != anyTimePrecision {
		qualifier += "(" + strconv.Itoa(int(precision)) + ")"
	}
	return qualifier
}

// ApplyModifier coerces v, a plain value of t's kind or NULL, to the length, scale or precision of
// t. An explicit cast truncates text where an assignment returns 22001.
func ApplyModifier(v Value, t Type, isExplicit bool) (Value, error) {
	if t.Modifier == 0 || v.IsNull() || t.Kind.HasEnum() {
		return v, nil
	}
	if t.Kind.IsArray() {
		return v.MapElements(func(element Value) (Value, error) { return ApplyModifier(element, t.GetElement(), isExplicit) })
	}
	switch t.Kind {
	case Numeric:
		fitted, err := v.GetNumeric().Fit(t.GetPrecisionAndScale())
		return NewNumeric(fitted), err
	case Timestamp, Timestamptz, Time:
		v.number = int64(v.GetTimestamp().Round(int(t.GetTypmod())))
		return v, nil
	case Interval:
		precision := min(t.GetTypmod()&anyTimePrecision, maxTimePrecision)
		return NewInterval(v.GetInterval().Fit(t.getIntervalFields(), int(precision))), nil
	}
	remainingLength := t.GetLength()
	for offset := range v.data {
		if remainingLength == 0 {
			if !isExplicit && strings.TrimRight(v.data[offset:], " ") != "" {
				return Null, sqlerr.New(sqlerr.StringDataRightTruncation, "value too long for type %s", t)
			}
			v.data = v.data[:offset]
			break
		}
		remainingLength--
	}
	if t.Kind == Char {
		v.data += strings.Repeat(" ", remainingLength)
	}
	return v, nil
}
