package equality

import (
	"slices"
	"strconv"
	"strings"
)

// In a large load, chance explains any one match of two long numbers, but not many of them.

// maxNumberLength is the number of digits that always fit an int64.
const maxNumberLength = 18

// numberClass groups the matches of personal numbers with one length.
type numberClass struct {
	length     int
	isEmbedded bool
}

// numberMatches maps each matched key of a class to the indexes of its matches.
type numberMatches map[numberClass]map[string][]int

func (m numberMatches) addMatch(key string, isEmbedded bool, matchIndex int) {
	class := numberClass{len(key), isEmbedded}
	if m[class] == nil {
		m[class] = map[string][]int{}
	}
	m[class][key] = append(m[class][key], matchIndex)
}

// markRepetitions clears IsCoincidence in the matches of each class that has more than chance explains.
func (m numberMatches) markRepetitions(matches []Match, statements []Statement, pairs *pairCounts) {
	for class, indexesByKey := range m {
		numbers := pairs.listPersonalNumbers(class.length)
		if len(numbers) < minSampleCount {
			continue
		}
		sharedCount := pairs.shared[class.length]
		if class.isEmbedded {
			sharedCount = countSharedWords(statements)
		}
		if !exceedsExpectedCount(len(indexesByKey), sharedCount*float64(len(numbers))*estimateMatchChance(numbers)) {
			continue
		}
		for _, indexes := range indexesByKey {
			for _, index := range indexes {
				matches[index].IsCoincidence = false
			}
		}
	}
}

// listPersonalNumbers returns the distinct personal integers with length digits, in order.
func (p *pairCounts) listPersonalNumbers(length int) (numbers []int64) {
	for _, key := range slices.Concat(p.personalKeys...) {
		if len(key) != length {
			continue
		}
		if number, err := strconv.ParseInt(key, 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return sortDistinct(numbers)
}

func countSharedWords(statements []Statement) (wordCount float64) {
	for _, statement := range statements {
		for _, v := range statement.Shared {
			for _, s := range appendSpellings(nil, v) {
				for word := range iterateWords(s.text) {
					if !strings.ContainsFunc(word, isVowelSign) {
						wordCount++
					}
				}
			}
		}
	}
	return wordCount
}

// estimateMatchChance returns the chance that two draws from the distribution of sorted are equal. That is the mean
// of its local density, so clusters such as area codes raise it.
func estimateMatchChance(sorted []int64) (chance float64) {
	windowCount := len(sorted) - minSampleCount + 1
	for start := range windowCount {
		chance += (minSampleCount - 1) / float64(len(sorted)) / countSteps(sorted[start:start+minSampleCount])
	}
	return chance / float64(windowCount)
}
