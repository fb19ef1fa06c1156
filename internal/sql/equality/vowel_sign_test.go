package equality

import (
	"testing"
	"unicode"

	"github.com/stretchr/testify/assert"
	"golang.org/x/text/unicode/norm"

	"github.com/domicile-db/domicile/internal/sql/value"
)

func isRepetition(personal, shared string) bool {
	matches := FindMatches([]Statement{{Personal: []value.Value{value.NewText(personal)}, Shared: []value.Value{value.NewText(shared)}}})
	return len(matches) > 0 && !matches[0].IsCoincidence
}

func TestWordsWithDifferentVowelSignsDoNotMatch(t *testing.T) {
	for _, c := range []struct{ personal, shared string }{
		{"मीनल", "मनाली"}, {"मुनीर", "मीनार"}, {"नरेश", "निराशा"}, {"कमला", "कोमल"}, {"सीताराम", "सितारा मंडल"},
		{"কমলা", "কোমল"}, {"கமலா", "கோமல்"}, {"วิชัย", "วัชัย"},
	} {
		assert.False(t, isRepetition(c.personal, c.shared), c)
		assert.True(t, isRepetition(c.personal, c.personal), c)
	}
}

func TestRepetitionWithCombiningMarksIsFound(t *testing.T) {
	for name, c := range map[string]struct{ personal, shared string }{
		"decomposed accent":  {"Jose\u0301 Mu\u0308ller", "call Jose\u0301 Mu\u0308ller now"},
		"omitted accent":     {"Jose\u0301 Mu\u0308ller", "Jose Muller"},
		"Arabic vowel marks": {"مُحَمَّد عَلِي", "محمد علي"},
		"Hebrew points":      {"אַבְרָהָם", "אברהם"},
		"variation selector": {"葛\U000E0100城太郎", "葛城太郎"},
		"nukta":              {"ज\u093cाकिर", "जाकिर"},
		"nasal sign":         {"चाँदनी", "चांदनी"},
		"two-part vowel":     {"க\u0bcbமதி", "க\u0bc7\u0bbeமதி"},
		"sentence":           {"सीताराम", "कल सीता राम को बुलाओ"},
		"prefix":             {"सीताराम", "श्रीसीताराम"},
		"vowel suffix":       {"রহমান", "রহমানের ব্যাগ"},
		"replaced virama":    {"கிருஷ்ணன்", "கிருஷ்ணனுக்கு"},
		"no spaces":          {"สมศักดิ์ ใจดี", "โทรหาสมศักดิ์ใจดีวันนี้"},
		"number":             {"9876543219", "फ़ोन है9876543219ে"},
	} {
		assert.True(t, isRepetition(c.personal, c.shared), name)
	}
}

func TestEquivalentMarksFoldToTheSameText(t *testing.T) {
	for character := range rune(unicode.MaxRune) {
		if text := string(character); unicode.IsMark(character) {
			assert.Equal(t, foldText(text), foldText(norm.NFKD.String(text)), "%U", character)
		}
	}
}
