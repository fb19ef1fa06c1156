package parser

import (
	"regexp"
	"strings"
)

// These approximate the peak memory of parsing and compiling a text, that of the C parser included.
const parseBytesPerToken, parseBytesPerByte = 400, 8

// EstimateParseMemory returns the approximate number of bytes that parsing and compiling text needs. It does not
// use ScanTokens, which takes much of that.
func EstimateParseMemory(text string) int {
	if len(text) > MaxTextLength {
		return 0 // Parse refuses it
	}
	tokenCount := 0
	for rest := text; rest != ""; {
		start := strings.IndexAny(rest, `'"$-/`)
		if start < 0 {
			tokenCount += EstimateTokenCount(rest)
			break
		}
		before := rest[:start]
		end := start + measureQuotedToken(before, rest[start:])
		if tokenCount += EstimateTokenCount(before) + 1; precedesBody(before) {
			tokenCount += EstimateTokenCount(rest[start:end])
		}
		rest = rest[end:]
	}
	return parseBytesPerToken*tokenCount + parseBytesPerByte*len(text)
}

// precedesBody reports whether a string after text may be the body of a routine, which is parsed too.
func precedesBody(text string) bool {
	text = strings.TrimSpace(text)
	word := text[strings.LastIndexAny(text, " \t\r\n;)")+1:]
	return strings.EqualFold(word, "AS") || strings.EqualFold(word, "DO") || strings.EqualFold(word, "plpgsql")
}

var dollarQuotePattern = regexp.MustCompile(`^\$([\pL_][\pL\d_]*)?\$`)

// measureQuotedToken returns the length of the string, quoted name or comment that starts text after before, or else 1.
func measureQuotedToken(before, text string) int {
	opening, closing := text[:1], text[:1]
	switch {
	case text[0] == '\'':
		return measureString(text, strings.HasSuffix(before, "E") || strings.HasSuffix(before, "e"))
	case text[0] == '"':
	case strings.HasPrefix(text, "--"):
		closing = "\n"
	case strings.HasPrefix(text, "/*"):
		opening, closing = "/*", "*/"
	default:
		const maxTagLength = 128
		if opening = dollarQuotePattern.FindString(text[:min(len(text), maxTagLength)]); opening == "" {
			return 1
		}
		closing = opening
	}
	if index := strings.Index(text[len(opening):], closing); index >= 0 {
		return len(opening) + index + len(closing)
	}
	return 1
}

func measureString(text string, hasEscapes bool) int {
	for index := 1; index < len(text); index++ {
		if hasEscapes && text[index] == '\\' || strings.HasPrefix(text[index:], "''") {
			index++
		} else if text[index] == '\'' {
			return index + 1
		}
	}
	return 1
}
