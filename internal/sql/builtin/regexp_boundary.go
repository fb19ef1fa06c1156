package builtin

import (
	"regexp/syntax"
	"slices"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/sql/value/ctype"
)

// Package regexp knows only ASCII word characters. So a matchDivider searches for a pattern with \y or \Y in any other text.

func hasWordBoundary(node *syntax.Regexp) bool {
	return node.Op == syntax.OpWordBoundary || node.Op == syntax.OpNoWordBoundary || slices.ContainsFunc(node.Sub, hasWordBoundary)
}

// convertWordCharacter replaces a word character by one that package syntax recognizes.
func (d *matchDivider) convertWordCharacter(character rune) rune {
	if !d.usesASCIIRules && ctype.IsWordCharacter(character) {
		return '_'
	}
	return character
}

// searchMatches returns the offsets of the first maxCount matches of tree in text, and of their groups.
func searchMatches(env *Environment, tree *syntax.Regexp, text string, maxCount int) (matches [][]int, err error) {
	d := matchDivider{text: text}
	defer func() { env.addSteps(d.stepCount / regexpDivisionStepsPerStep) }()
	for start := 0; start <= len(text) && len(matches) < maxCount; {
		_, size := utf8.DecodeRuneInString(text[start:])
		next := start + max(size, 1)
		if ends := d.listPreferredEnds(tree, start); len(ends) > 0 {
			d.match = append([]int{start, ends[0]}, slices.Repeat([]int{-1}, 2*tree.MaxCap())...)
			d.assignGroups(tree, start, ends[0])
			matches, next = append(matches, d.match), max(next, ends[0])
		}
		if start = next; d.stepCount > maxDivisionSteps {
			return nil, newMatchLimitError()
		}
	}
	return matches, nil
}
