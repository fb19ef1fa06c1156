package equality

import (
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
)

func TestASCIIFastPathsMatchUnicodeTables(t *testing.T) {
	for character := range rune(2 * unicode.MaxLatin1) {
		require.Equal(t, unicode.IsLetter(character) || unicode.IsDigit(character), isAlphanumeric(character), "%q", character)
		text := "a1" + string(character)
		require.Equal(t, foldUnicodeText(text), foldText(text))
	}
}
