package value

import (
	"math"
	"math/big"
	"strconv"
	"strings"
)

func parseFloat(t Type, text string) (Value, error) {
	literal := strings.ToLower(trimSpace(text))
	exponentMarker := "e"
	switch {
	case strings.Contains(literal, "_"):
		return Null, newSyntaxError(t.Kind, text)
	case literal == "-nan" || literal == "+nan":
		literal = "nan"
	case strings.Contains(literal, "0x"):
		// C's strtod makes the binary exponent optional.
		if exponentMarker = "p"; !strings.Contains(literal, "p") {
			literal += "p0"
		}
	}
	number, err := strconv.ParseFloat(literal, 8*int(t.GetSize()))
	if mantissa, _, _ := strings.Cut(literal, exponentMarker); err == nil && number == 0 && strings.Trim(mantissa, "+-0.x") != "" {
		err = strconv.ErrRange
	}
	v := NewFloat(number)
	v.kind = t.Kind
	return v, convertNumberError(err, t.Kind, text)
}

// appendFloat appends the shortest decimal that is strictly closer to v than to any other float of
// bitSize bits.
func appendFloat(buffer []byte, v float64, bitSize int) []byte {
	fixedLimit, exactIntegerLimit, minFixed := 1e15, 0x1p53, 1e-4
	if bitSize == 32 {
		fixedLimit, exactIntegerLimit, minFixed = 1e6, 0x1p24, float64(float32(1e-4))
	}
	magnitude := math.Abs(v)
	switch {
	case math.IsNaN(v):
		return append(buffer, "NaN"...)
	case math.IsInf(v, 1):
		return append(buffer, "Infinity"...)
	case math.IsInf(v, -1):
		return append(buffer, "-Infinity"...)
	case v == 0 || magnitude >= minFixed && magnitude < fixedLimit:
		return strconv.AppendFloat(buffer, v, 'f', -1, bitSize)
	}
	start := len(buffer)
	buffer = strconv.AppendFloat(buffer, v, 'e', -1, bitSize)
	if magnitude < exactIntegerLimit {
		return buffer
	}
	// strconv accepts a decimal exactly between two floats, such as 1e23, and PostgreSQL does not.
	// Such a decimal can be the shortest only where the midpoints are integers.
	for precision := 0; !isStrictlyNearest(string(buffer[start:]), v, bitSize); precision++ {
		buffer = strconv.AppendFloat(buffer[:start], v, 'e', precision, bitSize)
	}
	return buffer
}

// isStrictlyNearest reports whether the integer in text rounds to v whichever way ties are broken.
func isStrictlyNearest(text string, v float64, bitSize int) bool {
	mantissaBits := uint(53)
	if bitSize == 32 {
		mantissaBits = 24
	}
	exact, _ := new(big.Rat).SetString(text)
	for _, offset := range [...]int64{-1, 1} {
		perturbed := new(big.Rat).Add(exact, big.NewRat(offset, 4))
		if new(big.Float).SetPrec(mantissaBits).SetRat(perturbed).Cmp(big.NewFloat(v)) != 0 {
			return false
		}
	}
	return true
}
