package sql

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/sql/equality"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// One transaction cannot tell a rider named Florence who lives in Florence from an application that copies each first name to a
// shared column. So a gateway records which shared arguments have differed from which personal ones. It retains no value.

const (
	// independenceCacheCapacity is in pairs of a personal argument and a statement.
	independenceCacheCapacity = 1 << 16
	// maxIndependencePairCount bounds the pairs that one transaction records.
	maxIndependencePairCount = 1 << 12
)

// argumentSet has a bit for each of the first maxOptionalArgumentCount arguments of a statement.
type argumentSet [maxOptionalArgumentCount / 64]uint64

func (s *argumentSet) addIndex(index int) { s[index/64] |= 1 << (index % 64) }

func (s *argumentSet) containsIndex(index int) bool {
	return index < maxOptionalArgumentCount && s[index/64]&(1<<(index%64)) != 0
}

func uniteArgumentSets(a, b argumentSet) argumentSet {
	for i := range a {
		a[i] |= b[i]
	}
	return a
}

// argumentID identifies an argument across transactions and catalogs. The zero value stands for the personal values that an
// interactive transaction has read.
type argumentID struct {
	textHash uint64
	index    int
}

func buildIndependenceKey(personal argumentID, sharedTextHash uint64) (key [24]byte) {
	binary.LittleEndian.PutUint64(key[:], personal.textHash)
	binary.LittleEndian.PutUint64(key[8:], uint64(personal.index))
	binary.LittleEndian.PutUint64(key[16:], sharedTextHash)
	return key
}

// computeTextHash is the same for all rows of a COPY.
func (call *Call) computeTextHash() uint64 {
	return xxhash.Sum64String(strings.Replace(call.Prepared.Statement.Text, LastCopyRowAlias, CopyRowAlias, 1))
}

// iteratePersonalArguments yields the index and the plain value of each personal argument.
func (call *Call) iteratePersonalArguments() iter.Seq2[int, value.Value] {
	return func(yield func(int, value.Value) bool) {
		remaining := call.personalArguments
		for index, parameterType := range call.Prepared.source.parameterTypes {
			if !parameterType.IsPersonal {
				continue
			} else if !yield(index, remaining[0]) {
				return
			}
			remaining = remaining[1:]
		}
	}
}

// mayHoldWord is false for NULL and for a text without letters. An application may send a default in place of those, and no
// match shows that it has copied one.
func mayHoldWord(v value.Value) bool {
	return !v.IsNull() && !v.IsReference() &&
		(v.GetKind().IsText() && strings.ContainsFunc(v.GetText(), unicode.IsLetter) || v.GetKind() == value.Array && slices.ContainsFunc(v.ListElements(), mayHoldWord))
}

// recordIndependence records that the shared arguments of calls that are not in matches differ from the personal ones.
// hasReadValues means that the transaction has further personal values.
func (e *Engine) recordIndependence(calls []*Call, matches []equality.Match, hasReadValues bool) {
	isAlwaysPresent, unmatched := map[argumentID]bool{{}: hasReadValues}, map[uint64]argumentSet{}
	// A call that has a personal argument is evidence about its own shared ones, even if another call of its statement lacks it.
	unmatchedInCall := map[argumentID]argumentSet{}
	for callIndex, call := range calls {
		textHash := call.computeTextHash()
		var indexes argumentSet
		arguments := call.listSourceArguments()
		for index, argument := range arguments[:min(len(arguments), maxOptionalArgumentCount)] {
			if len(matches) > 0 && matches[0].StatementIndex == callIndex && matches[0].ArgumentIndex == index {
				matches = matches[1:]
			} else if mayHoldWord(argument) {
				indexes.addIndex(index)
			}
		}
		for len(matches) > 0 && matches[0].StatementIndex == callIndex {
			matches = matches[1:]
		}
		if indexes != (argumentSet{}) {
			unmatched[textHash] = uniteArgumentSets(unmatched[textHash], indexes)
		}
		for index, plain := range call.iteratePersonalArguments() {
			personal, isPresent := argumentID{textHash, index}, mayHoldWord(plain)
			wasPresent, isKnown := isAlwaysPresent[personal]
			if isAlwaysPresent[personal] = (wasPresent || !isKnown) && isPresent; isPresent {
				unmatchedInCall[personal] = uniteArgumentSets(unmatchedInCall[personal], indexes)
			}
		}
	}
	if len(isAlwaysPresent)*len(unmatched) > maxIndependencePairCount {
		return
	}
	for personal, isPresent := range isAlwaysPresent {
		for textHash, indexes := range unmatched {
			if isPresent {
				e.addIndependentArguments(buildIndependenceKey(personal, textHash), indexes)
			} else if textHash == personal.textHash {
				e.addIndependentArguments(buildIndependenceKey(personal, textHash), unmatchedInCall[personal])
			}
		}
	}
}

// addIndependentArguments may lose a concurrent addition, which the next such transaction repeats.
func (e *Engine) addIndependentArguments(key [24]byte, indexes argumentSet) {
	known, _ := e.independentArguments.GetBytes(key[:])
	if indexes = uniteArgumentSets(indexes, known); indexes != known {
		e.independentArguments.Put(string(key[:]), indexes, 1)
	}
}

// markRepeatedWords clears IsCoincidence in each of matches that has a word of a personal argument from which its shared argument
// has never differed. Elements of calls may be nil.
func (e *Engine) markRepeatedWords(calls []*Call, matches []equality.Match) {
	sources := map[string][]argumentID{}
	for i := range matches {
		match := &matches[i]
		for _, word := range match.Words {
			if sources[word] == nil {
				sources[word] = listWordSources(calls, word)
			}
			match.IsCoincidence = match.IsCoincidence && !slices.ContainsFunc(sources[word], func(personal argumentID) bool {
				key := buildIndependenceKey(personal, calls[match.StatementIndex].computeTextHash())
				independent, _ := e.independentArguments.GetBytes(key[:])
				return !independent.containsIndex(match.ArgumentIndex)
			})
			if !match.IsCoincidence {
				break
			}
		}
	}
}

// listWordSources returns the personal arguments of calls that hold word, or else the zero argumentID.
func listWordSources(calls []*Call, word string) (sources []argumentID) {
	for _, call := range calls {
		if call == nil {
			continue
		}
		for index, plain := range call.iteratePersonalArguments() {
			if equality.HasWord(plain, word) {
				sources = append(sources, argumentID{call.computeTextHash(), index})
			}
		}
	}
	if sources == nil {
		return []argumentID{{}}
	}
	return slices.Compact(sources)
}
