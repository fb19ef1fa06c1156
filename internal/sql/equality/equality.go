// Package equality finds the shared values of a transaction that repeat one of its personal values, in any
// type or spelling, and tells repetitions from coincidences.
package equality

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	// minEntropy is the entropy, in decimal digits, below which every equality is a coincidence.
	minEntropy = 5
	// maxChance bounds the expected number of coincidences among the pairs of values that were compared.
	maxChance = 1e-3
	// A personal value is also searched inside longer texts if it has minEmbeddedEntropy. One with more than
	// maxEmbeddedLength bytes of letters and digits is long, and is found by that many at each of its ends.
	minEmbeddedEntropy = 8
	maxEmbeddedLength  = 128
	// maxNearMatchCount bounds the comparisons of one text with long values whose ends match. The next one counts as equal.
	maxNearMatchCount = 256
	// minWordsPerCoincidence exceeds the number of personal single words in a typical row.
	minWordsPerCoincidence = 16
)

// Statement holds the plain arguments of one statement. References and NULLs are ignored.
type Statement struct {
	Personal, Shared []value.Value
	// AllowsSingleWords reports the match of two single words in Match.Words, since a person named Florence may live in Florence.
	// It is for arguments, and not for keys or for parts of a statement's text.
	AllowsSingleWords bool
}

// Match identifies an element of Statement.Shared that equals or contains a personal value.
type Match struct {
	StatementIndex, ArgumentIndex int
	// IsCoincidence means that chance explains the match, apart from Words.
	IsCoincidence bool
	// Words holds the keys of the matched single words that the transaction alone does not show to be coincidences. See HasWord.
	Words []string
}

// HasWord reports whether v, or an element of it, has the key word.
func HasWord(v value.Value, word string) bool {
	return slices.ContainsFunc(appendSpellings(nil, v), func(s spelling) bool { return s.computeKey() == word })
}

// clearRareWords empties Match.Words if so few of the personal single words are repeated that no column copies them.
func (p *personalSet) clearRareWords(matches []Match) {
	if len(p.repeatedWords)*minWordsPerCoincidence > len(p.isSingleWord) {
		return
	}
	for i := range matches {
		matches[i].Words = nil
	}
}

// personalSet indexes the personal values of a transaction.
type personalSet struct {
	// entropies is keyed by spelling.computeKey.
	entropies map[string]int
	// isSequentialUUID is set for the keys that only such UUIDs have. Short IDs equal them by chance.
	isSequentialUUID map[string]bool
	// isSingleWord is set for the keys that only single words have.
	isSingleWord map[string]bool
	// repeatedWords holds those of them that a shared value equals.
	repeatedWords map[string]bool
	// embeddedKeys maps the folded text of each value that is searched inside others to its key.
	embeddedKeys      map[string]string
	hasEmbeddedLength [maxEmbeddedLength + 1]bool
	// longLengths lists the lengths of the long values by their prefix. longKeys has the key of one value for each outline.
	longLengths map[string][]int
	longKeys    map[outline]string
}

// outline is the ends and the length of the folded text of a long value.
type outline struct {
	prefix, suffix string
	length         int
}

func getOutline(folded string) outline {
	return outline{folded[:maxEmbeddedLength], folded[len(folded)-maxEmbeddedLength:], len(folded)}
}

// markIfUnanimous keeps key in keys while hasProperty has been true for each of its spellings.
func (p *personalSet) markIfUnanimous(keys map[string]bool, key string, hasProperty bool) {
	if !hasProperty {
		delete(keys, key)
	} else if _, isKnown := p.entropies[key]; !isKnown {
		keys[key] = true
	}
}

func (p *personalSet) addSpelling(s spelling) {
	key, entropy := s.computeKey(), s.estimateEntropy()
	if key == "" {
		return
	}
	p.markIfUnanimous(p.isSequentialUUID, key, s.isSequentialUUID())
	p.markIfUnanimous(p.isSingleWord, key, s.isSingleWord())
	p.entropies[key] = max(p.entropies[key], entropy)
	if entropy < minEmbeddedEntropy {
		return
	}
	folded := strings.TrimLeft(foldText(key), "0")
	if len(folded) < minEntropy {
		return
	}
	if p.embeddedKeys[folded] = key; len(folded) <= maxEmbeddedLength {
		p.hasEmbeddedLength[len(folded)] = true
		return
	}
	if p.longKeys == nil {
		p.longLengths, p.longKeys = map[string][]int{}, map[outline]string{}
	}
	o := getOutline(folded)
	if p.longKeys[o] = key; !slices.Contains(p.longLengths[o.prefix], o.length) {
		p.longLengths[o.prefix] = append(p.longLengths[o.prefix], o.length)
	}
}

// findLongKey returns the key of a long value whose folded text is a part of folded, or "".
func (p *personalSet) findLongKey(folded string) string {
	for nearMatchCount := 0; len(folded) > maxEmbeddedLength; folded = folded[1:] {
		for _, length := range p.longLengths[folded[:maxEmbeddedLength]] {
			candidate := folded[:min(length, len(folded))]
			nearKey, isNearMatch := p.longKeys[getOutline(candidate)]
			if !isNearMatch {
				continue
			}
			if key, isFound := p.embeddedKeys[candidate]; isFound {
				return key
			}
			if nearMatchCount++; nearMatchCount > maxNearMatchCount {
				return nearKey
			}
		}
	}
	return ""
}

// findEmbeddedKey returns the key of the least likely personal value among the runs of whole words of text, or "".
// A value with fewer than minEntropy letters must not start or end inside a compound.
func (p *personalSet) findEmbeddedKey(text string) (found string) {
	if len(p.embeddedKeys) == 0 || len(text) <= minEmbeddedEntropy || isDigits(text) {
		return ""
	}
	if p.longKeys != nil {
		found = p.findLongKey(foldText(text))
	}
	var folded []byte
	type wordStart struct {
		offset       int
		isInCompound bool
	}
	var starts []wordStart
	startsInCompound := false
	for word, endsInCompound := range iterateWords(text) {
		starts = append(starts, wordStart{len(folded) + len(word) - len(strings.TrimLeft(word, "0")), startsInCompound})
		folded, startsInCompound = append(folded, foldText(word)...), endsInCompound
		for len(starts) > 0 && len(folded)-starts[0].offset > maxEmbeddedLength {
			starts = starts[1:]
		}
		for _, start := range starts {
			candidate := folded[start.offset:]
			if !p.hasEmbeddedLength[len(candidate)] || (start.isInCompound || endsInCompound) && countLetters(candidate) < minEntropy {
				continue
			}
			if key, isFound := p.embeddedKeys[string(candidate)]; isFound && p.entropies[key] > p.entropies[found] {
				found = key
			}
		}
	}
	return found
}

// FindMatches returns the matches in the order of statements and arguments.
func FindMatches(statements []Statement) (matches []Match) {
	personalCount := 0
	for _, statement := range statements {
		personalCount += len(statement.Personal)
	}
	personal := personalSet{
		entropies: make(map[string]int, personalCount), embeddedKeys: make(map[string]string, personalCount),
		isSequentialUUID: map[string]bool{}, isSingleWord: map[string]bool{}, repeatedWords: map[string]bool{},
	}
	spellings := make([]spelling, 0, 2)
	for _, statement := range statements {
		for _, v := range statement.Personal {
			for _, s := range appendSpellings(spellings, v) {
				personal.addSpelling(s)
			}
		}
	}
	var pairs *pairCounts
	numbers := numberMatches{}
	for statementIndex, statement := range statements {
		for argumentIndex, v := range statement.Shared {
			isFound, isCoincidence, words := false, true, []string(nil)
			for _, s := range appendSpellings(spellings, v) {
				sharedKey := s.computeKey()
				for _, key := range [...]string{sharedKey, personal.findEmbeddedKey(s.text)} {
					entropy, isPersonal := personal.entropies[key]
					entropy = min(entropy, len(s.text)) // padding zeros that the shared value lacks are no evidence
					isWord := statement.AllowsSingleWords && key == sharedKey && personal.isSingleWord[key] && s.isSingleWord()
					if isWord {
						personal.repeatedWords[key] = true
					}
					if isFound = isFound || isPersonal; entropy < minEntropy || entropy < minEmbeddedEntropy && personal.isSequentialUUID[key] {
						continue
					}
					if pairs == nil {
						pairs = countPairs(statements)
					}
					pairCount := pairs.getCount(statementIndex, key, key != sharedKey)
					isExplained := pairCount > maxChance*math.Pow10(entropy) || isTimestamp(v) && pairs.timestamps.explainsMatches(pairCount)
					if isWord && !isExplained {
						words = append(words, key)
						continue
					}
					isCoincidence = isCoincidence && isExplained
					if entropy >= minEmbeddedEntropy && !s.isDate && len(key) <= maxNumberLength && isDigits(key) {
						numbers.addMatch(key, key != sharedKey, len(matches))
					}
				}
			}
			if isFound {
				matches = append(matches, Match{statementIndex, argumentIndex, isCoincidence, words})
			}
		}
	}
	numbers.markRepetitions(matches, statements, pairs)
	personal.clearRareWords(matches)
	return matches
}

// lengthCounts counts keys, or pairs of keys, by length. Element 0 counts those of all lengths, and the
// last one all long keys.
type lengthCounts [32]float64

func getLengthClass(key string) int { return min(len(key), len(lengthCounts{})-1) }

func countKeys(keys []string) (counts lengthCounts) {
	for _, key := range keys {
		counts[getLengthClass(key)]++
	}
	counts[0] = float64(len(keys))
	return counts
}

// pairCounts measures the opportunities for a coincidence: the pairs of a personal and a shared value. Of 100,000
// loaded rows, some have an ID that equals another's zip code, and one may have an ID that equals its own.
type pairCounts struct {
	// personalKeys is sorted for each statement.
	personalKeys     [][]string
	personal, shared lengthCounts
	// These count the pairs within one statement: those of equal length, and those with any shared value.
	equalPairs, allPairs lengthCounts
	timestamps           timestampRange
}

func sortDistinct[T cmp.Ordered](keys []T) []T {
	slices.Sort(keys)
	return slices.Compact(keys)
}

func listKeys(values []value.Value) (keys []string) {
	for _, v := range values {
		for _, s := range appendSpellings(nil, v) {
			keys = append(keys, s.computeKey())
		}
	}
	return sortDistinct(keys)
}

func countPairs(statements []Statement) *pairCounts {
	p := &pairCounts{timestamps: measureTimestamps(statements)}
	var allSharedKeys []string
	for _, statement := range statements {
		personalKeys, sharedKeys := listKeys(statement.Personal), listKeys(statement.Shared)
		p.personalKeys, allSharedKeys = append(p.personalKeys, personalKeys), append(allSharedKeys, sharedKeys...)
		shared := countKeys(sharedKeys)
		for class, personalCount := range countKeys(personalKeys) {
			p.equalPairs[class] += personalCount * shared[class]
			p.allPairs[class] += personalCount * shared[0]
		}
	}
	p.personal, p.shared = countKeys(sortDistinct(slices.Concat(p.personalKeys...))), countKeys(sortDistinct(allSharedKeys))
	return p
}

// getCount returns the number of pairs that are like that of the personal key and a value of the statement.
func (p *pairCounts) getCount(statementIndex int, key string, isEmbedded bool) float64 {
	class := getLengthClass(key)
	inTransaction, inStatements := p.personal[class]*p.shared[class], p.equalPairs[class]
	if isEmbedded {
		inTransaction, inStatements = p.personal[class]*p.shared[0], p.allPairs[class]
	}
	if _, isInStatement := slices.BinarySearch(p.personalKeys[statementIndex], key); isInStatement {
		return min(inTransaction, inStatements)
	}
	return inTransaction
}
