package builtin

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// numberPatterns has each pattern of to_char for numbers before its prefixes.
var (
	numberPatterns            = strings.Fields(`9 0 . , D G FM L MI PL PR SG SP S TH B C EEEE RN V \`)
	unsupportedNumberPatterns = strings.Fields(`SP B C EEEE RN V \`)
)

// numberToken is a pattern in upper case, or else "". text is its spelling.
type numberToken struct{ pattern, text string }

// numberTemplate is a parsed template of to_char for numbers.
type numberTemplate struct {
	tokens                      []numberToken
	integerCount, fractionCount int
	// firstZero is the index of the first integer position that is a 0, or -1. zeroEnd counts the digits through the last 0.
	firstZero, zeroEnd int
	// These are set by ".", FM, S, MI, PL and PR. SG sets hasMinus and hasPlus.
	hasPoint, hasFillMode, hasAnchoredSign, hasMinus, hasPlus, hasBrackets bool
	// isSignLeading is set if an integer position follows the S.
	isSignLeading bool
}

func parseNumberTemplate(text string) (*numberTemplate, error) {
	t := &numberTemplate{firstZero: -1, tokens: make([]numberToken, 0, len(text))}
	for isQuoted := false; text != ""; {
		if text[0] == '"' {
			isQuoted, text = !isQuoted, text[1:]
			continue
		}
		token := numberToken{text: text[:1]}
		for _, pattern := range numberPatterns {
			if prefix := text[:min(len(pattern), len(text))]; (!isQuoted || pattern == `\`) && strings.EqualFold(prefix, pattern) &&
				(prefix == pattern || prefix == lowercaseASCII(pattern)) {
				token = numberToken{pattern, prefix}
				break
			}
		}
		if slices.Contains(unsupportedNumberPatterns, token.pattern) {
			return nil, sqlerr.NewUnsupported(`the pattern "%s" of to_char`, token.text)
		} else if !t.tryAddPattern(token.pattern) {
			return nil, sqlerr.New(sqlerr.SyntaxError, `"%s" conflicts with an earlier pattern of the template`, token.text)
		}
		t.tokens, text = append(t.tokens, token), text[len(token.text):]
	}
	return t, nil
}

func (t *numberTemplate) tryAddPattern(pattern string) (isValid bool) {
	switch pattern {
	case "9", "0":
		t.addDigit(pattern == "0")
		return !t.hasBrackets
	case ".", "D":
		isValid, t.hasPoint = !t.hasPoint, true
	case "S":
		isValid, t.hasAnchoredSign = !t.hasAnchoredSign && !t.hasMinus && !t.hasPlus && !t.hasBrackets, true
	case "MI", "PL", "SG":
		isValid, t.hasMinus, t.hasPlus = !t.hasAnchoredSign, t.hasMinus || pattern != "PL", t.hasPlus || pattern != "MI"
	case "PR":
		isValid, t.hasBrackets = !t.hasAnchoredSign && !t.hasMinus && !t.hasPlus, true
	default:
		isValid, t.hasFillMode = true, t.hasFillMode || pattern == "FM"
	}
	return isValid
}

func (t *numberTemplate) addDigit(isZero bool) {
	if isZero && !t.hasPoint && t.firstZero < 0 {
		t.firstZero = t.integerCount
	}
	if t.hasPoint {
		t.fractionCount++
	} else {
		t.integerCount, t.isSignLeading = t.integerCount+1, t.hasAnchoredSign
	}
	if isZero {
		t.zeroEnd = t.integerCount + t.fractionCount
	}
}
