package builtin

import (
	"strconv"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// roundNumber returns the text of number with t.fractionCount decimals, which it first lowers to the precision of a float.
func (t *numberTemplate) roundNumber(number value.Value) (string, error) {
	kind := number.GetKind()
	if !kind.IsFloat() {
		exact := decimal.New(number.GetInt(), 0)
		if kind == value.Numeric {
			exact = number.GetNumeric()
		}
		rounded, err := exact.Round(int32(t.fractionCount))
		return rounded.String(), err
	}
	formatFloat := func(fractionCount int) string {
		if isInfinite(number.GetFloat()) {
			return number.FormatText(nil)
		}
		return strconv.FormatFloat(number.GetFloat(), 'f', fractionCount, 64)
	}
	significantCount := 15
	if kind == value.Float4 {
		significantCount = 6
	}
	t.fractionCount = max(min(t.fractionCount, significantCount-len(strings.TrimPrefix(formatFloat(0), "-"))), 0)
	return formatFloat(t.fractionCount), nil
}

// numberWriter is the state of one call of to_char.
type numberWriter struct {
	*numberTemplate
	output []byte
	// digits is the unsigned number, which follows paddingCount empty positions.
	digits       string
	paddingCount int
	// lastDigit is the index in digits after which FM omits zeros, or -1.
	lastDigit int
	// position counts the patterns for digits and the point so far.
	position                  int
	isNegative, isSignWritten bool
	// followsDigit is set if the last position has written a digit.
	followsDigit bool
}

// formatNumber implements to_char for numbers, in the locale C.
func formatNumber(_ *Environment, number, template value.Value) (value.Value, error) {
	t, err := parseNumberTemplate(template.GetText())
	if err != nil {
		return value.Null, err
	}
	text, err := t.roundNumber(number)
	w := newNumberWriter(t, text)
	for i := 0; err == nil && i < len(t.tokens); i++ {
		err = w.writeToken(t.tokens[i])
	}
	// PostgreSQL's result ends at the first position for which the number has no character.
	result, _, _ := strings.Cut(string(w.output), "\x00")
	return value.NewText(result), err
}

func newNumberWriter(t *numberTemplate, text string) *numberWriter {
	w := &numberWriter{numberTemplate: t, lastDigit: -1}
	w.digits, w.isNegative = strings.CutPrefix(text, "-")
	integer, _, _ := strings.Cut(w.digits, ".")
	if w.paddingCount = t.integerCount - len(integer); w.paddingCount < 0 {
		w.digits, w.paddingCount = strings.Repeat("#", t.integerCount)+"."+strings.Repeat("#", t.fractionCount), 0
	}
	if w.isSignWritten = t.hasMinus; !t.hasMinus && !t.hasPlus && !w.isNegative && t.hasFillMode {
		w.isSignWritten, t.hasBrackets = !t.hasAnchoredSign, false
	}
	if t.hasFillMode && t.hasPoint && strings.Contains(w.digits, ".") {
		w.lastDigit = max(len(strings.TrimRight(w.digits, "0"))-1, min(t.zeroEnd-w.paddingCount, len(w.digits)-1))
	}
	return w
}

func (w *numberWriter) writeText(text string) { w.output = append(w.output, text...) }

func (w *numberWriter) writeSign(negative, positive string) {
	if w.isNegative {
		positive = negative
	}
	w.writeText(positive)
}

func (w *numberWriter) getPadding() string {
	if w.hasFillMode {
		return ""
	}
	return " "
}

func (w *numberWriter) writeToken(token numberToken) error {
	switch token.pattern {
	case "":
		w.writeText(token.text)
	case "9", "0", ".", "D":
		w.writePosition(token.pattern == "0")
	case ",", "G":
		if w.followsDigit {
			w.writeText(",")
		} else {
			w.writeText(w.getPadding())
		}
	case "L":
		w.writeText(" ")
	case "MI":
		w.writeSign("-", w.getPadding())
	case "PL":
		w.writeSign(w.getPadding(), "+")
	case "SG":
		w.writeSign("-", "+")
	case "TH":
		return w.writeOrdinalSuffix(token.text == "TH")
	}
	return nil
}

// writePosition writes one digit or the point, and the sign if that is adjacent.
func (w *numberWriter) writePosition(isZeroPattern bool) {
	index, isZeroPadded := w.position-w.paddingCount, w.firstZero >= 0 && w.firstZero <= w.position
	// The 0 of 0.5 is omitted, unless FM leaves no other digit.
	isOptionalZero := w.firstZero < 0 && index == 0 && w.digits[0] == '0' && w.fractionCount > 0
	endsWithPoint := w.lastDigit >= 0 && w.digits[w.lastDigit] == '.'
	if !w.isSignWritten && (index >= 0 || isZeroPadded) && (!isOptionalZero || endsWithPoint) {
		w.writeLeadingSign()
	}
	switch w.followsDigit = false; {
	case index < 0 && !isZeroPadded, isOptionalZero && !endsWithPoint:
		w.writeText(w.getPadding())
	case index < 0 || isOptionalZero:
		w.writeText("0")
		w.followsDigit = index < 0
	case w.lastDigit >= 0 && index > w.lastDigit && !isZeroPattern:
	case index >= len(w.digits):
		w.writeText("\x00")
	default:
		w.writeText(w.digits[index : index+1])
		w.followsDigit = w.digits[index] != '.'
	}
	if w.position++; w.isLastPosition() {
		w.writeTrailingSign()
	}
}

func (w *numberWriter) writeLeadingSign() {
	switch {
	case w.hasAnchoredSign && !w.isSignLeading:
		return
	case w.hasAnchoredSign:
		w.writeSign("-", "+")
	case w.hasBrackets:
		w.writeSign("<", " ")
	default:
		w.writeSign("-", w.getPadding())
	}
	w.isSignWritten = true
}

// isLastPosition reports whether the position that was just written ends the number.
func (w *numberWriter) isLastPosition() bool {
	positionCount := w.integerCount + w.fractionCount
	if w.hasPoint {
		positionCount++
	}
	if w.hasMinus && w.paddingCount == 0 {
		positionCount-- // PostgreSQL's count, which shows only in a template with PR and then MI
	}
	return w.position == positionCount && w.lastDigit != min(max(w.position-w.paddingCount, 0), len(w.digits))
}

func (w *numberWriter) writeTrailingSign() {
	if w.isSignWritten && w.hasBrackets {
		w.writeSign(">", " ")
	} else if w.hasAnchoredSign && !w.isSignLeading {
		w.writeSign("-", "+")
	}
}

func (w *numberWriter) writeOrdinalSuffix(isUpperCase bool) error {
	if w.isNegative || w.hasPoint || w.digits[0] == '#' {
		return nil
	}
	ending, err := strconv.Atoi(w.digits[max(len(w.digits)-2, 0):])
	if err != nil {
		return sqlerr.New(sqlerr.InvalidTextRepresentation, `"%s" is not a number`, w.digits)
	}
	suffix := "th"
	if ending/10 != 1 && ending%10 <= 3 {
		suffix = [...]string{"th", "st", "nd", "rd"}[ending%10]
	}
	if isUpperCase {
		suffix = strings.ToUpper(suffix)
	}
	w.writeText(suffix)
	return nil
}
