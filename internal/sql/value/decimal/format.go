package decimal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// Sign words of the binary format.
const (
	signPositive         = 0x0000
	signNegative         = 0x4000
	signNaN              = 0xC000
	signInfinity         = 0xD000
	signNegativeInfinity = 0xF000
)

// Parse converts the text format, without surrounding white space.
func Parse(text string) (Decimal, error) {
	mantissa, isNegative := strings.CutPrefix(text, "-")
	if !isNegative {
		mantissa = strings.TrimPrefix(mantissa, "+")
	}
	switch {
	case strings.EqualFold(text, "nan"):
		return NewSpecial(NaN), nil
	case strings.EqualFold(mantissa, "infinity") || strings.EqualFold(mantissa, "inf"):
		if isNegative {
			return NewSpecial(NegativeInfinity), nil
		}
		return NewSpecial(Infinity), nil
	}
	var exponent int64
	var err error
	if index := strings.IndexAny(mantissa, "eE"); index >= 0 {
		exponent, err = strconv.ParseInt(strings.TrimLeft(mantissa[index+1:], " "), 10, 31)
		mantissa = mantissa[:index]
	}
	integer, fraction, _ := strings.Cut(mantissa, ".")
	digits := integer + fraction
	if digits == "" || strings.Trim(digits, "0123456789") != "" || errors.Is(err, strconv.ErrSyntax) {
		return Decimal{}, sqlerr.New(sqlerr.InvalidTextRepresentation, `invalid input syntax for type numeric: "%s"`, text)
	}
	digits = strings.TrimLeft(digits, "0")
	scale := int64(len(fraction)) - exponent
	if err != nil || scale > MaxScale || digits != "" && int64(len(digits))-scale > maxIntegerDigits {
		return Decimal{}, newOverflowError()
	}
	return newFromDigits(digits, isNegative, int32(scale)), nil
}

func newFromDigits(digits string, isNegative bool, scale int32) Decimal {
	var coefficient apd.BigInt
	if digits != "" {
		coefficient.SetString(digits, 10)
	}
	if isNegative {
		coefficient.Neg(&coefficient)
	}
	return newFinite(&coefficient, scale)
}

// appendDigits appends the digits of the coefficient, without a sign.
func (d Decimal) appendDigits(buffer []byte) []byte {
	magnitude := d.Abs()
	if coefficient, fits := magnitude.GetCoefficient(); fits {
		return strconv.AppendInt(buffer, coefficient, 10)
	}
	return append(buffer, magnitude.coefficient.String()...)
}

// AppendText appends the text format.
func (d Decimal) AppendText(buffer []byte) []byte {
	if d.GetSign() < 0 {
		buffer = append(buffer, '-')
	}
	switch d.form {
	case NaN:
		return append(buffer, "NaN"...)
	case Infinity, NegativeInfinity:
		return append(buffer, "Infinity"...)
	}
	var scratch [24]byte
	digits := d.appendDigits(scratch[:0])
	integerLength := len(digits) - int(d.scale)
	if integerLength > 0 {
		buffer, digits = append(buffer, digits[:integerLength]...), digits[integerLength:]
	} else {
		buffer = append(buffer, '0')
	}
	if d.scale == 0 {
		return buffer
	}
	buffer = append(buffer, '.')
	for range -integerLength {
		buffer = append(buffer, '0')
	}
	return append(buffer, digits...)
}

func (d Decimal) String() string { return string(d.AppendText(nil)) }

// AppendBinary appends the binary format: group count, weight, sign, scale and base-10000 groups.
func (d Decimal) AppendBinary(buffer []byte) []byte {
	sign, scale := signPositive, int(d.scale)
	switch {
	case d.form == NaN:
		sign = signNaN
	case d.form == Infinity:
		// PostgreSQL sends a scale of 32 with an infinity.
		sign, scale = signInfinity, 32
	case d.form == NegativeInfinity:
		sign, scale = signNegativeInfinity, 32
	case d.GetSign() < 0:
		sign = signNegative
	}
	var scratch [24]byte
	digits := d.appendDigits(scratch[:0])
	leadingExponent := len(digits) - int(d.scale) - 1
	if digits = bytes.TrimRight(digits, "0"); len(digits) == 0 {
		leadingExponent = 3
	}
	padding := groupDigits - 1 - leadingExponent&3
	groupCount := (padding + len(digits) + groupDigits - 1) / groupDigits
	for _, word := range [...]int{groupCount, leadingExponent >> 2, sign, scale} {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(word))
	}
	for start := -padding; start < len(digits); start += groupDigits {
		var group uint16
		for index := start; index < start+groupDigits; index++ {
			if group *= 10; index >= 0 && index < len(digits) {
				group += uint16(digits[index] - '0')
			}
		}
		buffer = binary.BigEndian.AppendUint16(buffer, group)
	}
	return buffer
}

// ParseBinary converts the binary format. It returns false if data is malformed.
func ParseBinary(data []byte) (Decimal, bool) {
	getWord := func(index int) int32 { return int32(binary.BigEndian.Uint16(data[2*index:])) }
	if len(data) < 8 || len(data) != 8+2*int(getWord(0)) || getWord(3) > MaxScale {
		return Decimal{}, false
	}
	groupCount, weight, sign, scale := getWord(0), int32(int16(getWord(1))), getWord(2), getWord(3)
	switch sign {
	case signNaN:
		return NewSpecial(NaN), true
	case signInfinity:
		return NewSpecial(Infinity), true
	case signNegativeInfinity:
		return NewSpecial(NegativeInfinity), true
	}
	digits := make([]byte, 0, groupCount*groupDigits)
	for index := range int(groupCount) {
		group := getWord(4 + index)
		if group > 9999 {
			return Decimal{}, false
		}
		digits = append(digits, byte('0'+group/1000), byte('0'+group/100%10), byte('0'+group/10%10), byte('0'+group%10))
	}
	d := newFromDigits(string(digits), sign == signNegative, (groupCount-1-weight)*groupDigits)
	return d.Truncate(scale), sign == signPositive || sign == signNegative
}

// AppendSortKey appends bytes whose order is Compare's. Equal numbers get equal bytes.
func (d Decimal) AppendSortKey(buffer []byte) []byte {
	buffer = append(buffer, byte(4+int(d.form)+d.GetSign()))
	if d.form != Finite || d.GetSign() == 0 {
		return buffer
	}
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(d.countIntegerDigits()+0x01010101))
	// The terminator is below every digit, so that a prefix sorts first before inversion.
	buffer = append(bytes.TrimRight(d.appendDigits(buffer), "0"), 1)
	if d.GetSign() < 0 {
		for index := start; index < len(buffer); index++ {
			buffer[index] ^= 0xFF
		}
	}
	return buffer
}
