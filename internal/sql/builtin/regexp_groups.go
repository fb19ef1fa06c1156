package builtin

import (
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// Package regexp divides a match among the groups as a backtracking matcher would. PostgreSQL instead
// gives each part of the pattern, from the left, the longest text (if it is lazy, the shortest) that
// lets the rest match. This file repeats that division.

// maxDivisionSteps bounds the work of one function call, which may be quadratic in the length of a match.
const maxDivisionSteps = 1 << 24

// mayDivideDifferently is false if tree's only choices are repetitions of one character that are all
// greedy or all lazy. Both rules then agree.
func mayDivideDifferently(tree *syntax.Regexp) bool {
	hasChoice, hasGreedy, hasLazy := false, false, false
	var visit func(*syntax.Regexp)
	visit = func(node *syntax.Regexp) {
		if isRepetition(node) {
			operand := node.Sub[0]
			hasChoice = hasChoice || len(operand.Sub) > 0 || operand.Op == syntax.OpLiteral && len(operand.Rune) > 1
			hasLazy, hasGreedy = hasLazy || node.Flags&syntax.NonGreedy != 0, hasGreedy || node.Flags&syntax.NonGreedy == 0
		}
		hasChoice = hasChoice || node.Op == syntax.OpAlternate
		for _, child := range node.Sub {
			visit(child)
		}
	}
	visit(tree)
	return hasChoice && (hasLazy || tree.MaxCap() > 0) || hasGreedy && hasLazy
}

func isRepetition(node *syntax.Regexp) bool {
	return node.Op == syntax.OpStar || node.Op == syntax.OpPlus || node.Op == syntax.OpQuest || node.Op == syntax.OpRepeat
}

// getRepetitionBounds returns -1 for no maximum.
func getRepetitionBounds(node *syntax.Regexp) (minimum, maximum int) {
	switch node.Op {
	case syntax.OpStar:
		return 0, -1
	case syntax.OpPlus:
		return 1, -1
	case syntax.OpQuest:
		return 0, 1
	}
	return node.Min, node.Max
}

// getPreference returns that of the first alternation or variable repetition in node.
func getPreference(node *syntax.Regexp) (isLazy, hasPreference bool) {
	if node.Op == syntax.OpAlternate || isRepetition(node) && (node.Op != syntax.OpRepeat || node.Min != node.Max) {
		return node.Op != syntax.OpAlternate && node.Flags&syntax.NonGreedy != 0, true
	}
	for _, child := range node.Sub {
		if isLazy, hasPreference = getPreference(child); hasPreference {
			break
		}
	}
	return isLazy, hasPreference
}

type matchDivider struct {
	text      string
	stepCount int
	// match holds the offsets of the match and of its groups.
	match []int
	// usesASCIIRules is the result of Environment.usesASCIIRules.
	usesASCIIRules bool
}

// divideMatches replaces the groups of matches, which package regexp found for tree in text.
func divideMatches(env *Environment, tree *syntax.Regexp, text string, matches [][]int, hasLazyQuantifier bool) error {
	d := matchDivider{text: text, usesASCIIRules: env.usesASCIIRules()}
	defer func() { env.addSteps(d.stepCount / regexpDivisionStepsPerStep) }()
	for _, d.match = range matches {
		start, end := d.match[0], d.match[1]
		if hasLazyQuantifier {
			if ends := d.listPreferredEnds(tree, start); d.stepCount <= maxDivisionSteps && (len(ends) == 0 || ends[0] != end) {
				return sqlerr.NewUnsupported("a match whose length depends on the precedence of lazy and greedy parts of a regular expression")
			}
		}
		for index := 2; index < len(d.match); index++ {
			d.match[index] = -1
		}
		if d.assignGroups(tree, start, end); d.stepCount > maxDivisionSteps {
			return newMatchLimitError()
		}
	}
	return nil
}

// listPreferredEnds returns the ends of node's matches from start, in the order of its preference.
func (d *matchDivider) listPreferredEnds(node *syntax.Regexp, start int) []int {
	ends := d.listEnds(node, []int{start})
	if isLazy, _ := getPreference(node); !isLazy {
		slices.Reverse(ends)
	}
	return ends
}

func (d *matchDivider) matchesExactly(node *syntax.Regexp, start, end int) bool {
	return start <= end && slices.Contains(d.listEnds(node, []int{start}), end)
}

// findBoundary returns the end of first, as it prefers, such that rest matches from there to end.
func (d *matchDivider) findBoundary(first, rest *syntax.Regexp, start, end int, allowsEmpty bool) int {
	for _, boundary := range d.listPreferredEnds(first, start) {
		if (allowsEmpty || boundary > start) && d.matchesExactly(rest, boundary, end) {
			return boundary
		}
	}
	return end
}

// assignGroups sets the groups within node, which matches the text from start to end.
func (d *matchDivider) assignGroups(node *syntax.Regexp, start, end int) {
	switch {
	case node.MaxCap() == 0:
	case node.Op == syntax.OpCapture:
		d.match[2*node.Cap], d.match[2*node.Cap+1] = start, end
		d.assignGroups(node.Sub[0], start, end)
	case node.Op == syntax.OpAlternate:
		if index := slices.IndexFunc(node.Sub, func(branch *syntax.Regexp) bool { return d.matchesExactly(branch, start, end) }); index >= 0 {
			d.assignGroups(node.Sub[index], start, end)
		}
	case node.Op == syntax.OpConcat:
		for index, part := range node.Sub {
			boundary := d.findBoundary(part, &syntax.Regexp{Op: syntax.OpConcat, Sub: node.Sub[index+1:]}, start, end, true)
			d.assignGroups(part, start, boundary)
			start = boundary
		}
	default:
		d.assignLastIteration(node, start, end)
	}
}

func (d *matchDivider) assignLastIteration(node *syntax.Regexp, start, end int) {
	minimum, maximum := getRepetitionBounds(node)
	operand := node.Sub[0]
	others := &syntax.Regexp{Op: syntax.OpRepeat, Flags: node.Flags, Sub: node.Sub, Min: max(minimum-1, 0), Max: max(maximum-1, -1)}
	isLazy, _ := getPreference(operand)
	switch {
	case maximum == 0:
	case minimum > 0:
		d.assignGroups(operand, d.findBoundary(others, operand, start, end, true), end)
	case start < end:
		for boundary := start; boundary < end; others.Max = max(others.Max-1, -1) {
			start, boundary = boundary, d.findBoundary(operand, others, boundary, end, false)
		}
		d.assignGroups(operand, start, end)
	case !isLazy && d.matchesExactly(operand, start, end):
		d.assignGroups(operand, start, end)
	}
}

// listEnds returns, in ascending order, the ends of node's matches that begin at one of starts. It
// returns nothing once maxDivisionSteps is exceeded.
func (d *matchDivider) listEnds(node *syntax.Regexp, starts []int) (ends []int) {
	if d.stepCount += 1 + len(starts); d.stepCount > maxDivisionSteps {
		return nil
	}
	switch {
	case node.Op == syntax.OpConcat || node.Op == syntax.OpCapture:
		ends = slices.Clone(starts)
		for _, part := range node.Sub {
			if ends = d.listEnds(part, ends); len(ends) == 0 && !d.usesASCIIRules {
				break
			}
		}
	case node.Op == syntax.OpAlternate:
		for _, branch := range node.Sub {
			ends = append(ends, d.listEnds(branch, starts)...)
		}
	case isRepetition(node):
		minimum, maximum := getRepetitionBounds(node)
		for range minimum {
			starts = d.listEnds(node.Sub[0], starts)
		}
		isReached := map[int]bool{}
		for count := minimum; len(starts) > 0; count++ {
			for _, offset := range starts {
				ends, isReached[offset] = append(ends, offset), true
			}
			if count == maximum {
				break
			}
			starts = slices.DeleteFunc(d.listEnds(node.Sub[0], starts), func(offset int) bool { return isReached[offset] })
		}
	default:
		for _, start := range starts {
			if end, isMatch := d.matchAtom(node, start); isMatch {
				ends = append(ends, end)
			}
		}
	}
	slices.Sort(ends)
	return slices.Compact(ends)
}

var assertionContexts = map[syntax.Op]syntax.EmptyOp{
	syntax.OpEmptyMatch: 0, syntax.OpBeginText: syntax.EmptyBeginText, syntax.OpEndText: syntax.EmptyEndText,
	syntax.OpWordBoundary: syntax.EmptyWordBoundary, syntax.OpNoWordBoundary: syntax.EmptyNoWordBoundary,
}

func (d *matchDivider) matchAtom(node *syntax.Regexp, offset int) (end int, isMatch bool) {
	next, size := utf8.DecodeRuneInString(d.text[offset:])
	if required, isAssertion := assertionContexts[node.Op]; isAssertion {
		previous, previousSize := utf8.DecodeLastRuneInString(d.text[:offset])
		if previousSize == 0 {
			previous = -1
		}
		if size == 0 {
			next = -1
		}
		return offset, syntax.EmptyOpContext(d.convertWordCharacter(previous), d.convertWordCharacter(next))&required == required
	}
	if node.Op == syntax.OpCharClass && !d.usesASCIIRules {
		// Rune holds the bounds of ranges in ascending order, so an odd index lies within one.
		index, isBound := slices.BinarySearch(node.Rune, next)
		return offset + size, size > 0 && (isBound || index%2 == 1)
	}
	d.stepCount += len(node.Rune)
	if node.Op == syntax.OpLiteral {
		for _, expected := range node.Rune {
			next, size = utf8.DecodeRuneInString(d.text[offset:])
			if size == 0 || next != expected && (node.Flags&syntax.FoldCase == 0 || unicode.ToLower(next) != unicode.ToLower(expected)) {
				return 0, false
			}
			offset += size
		}
		return offset, true
	}
	isMatch = node.Op == syntax.OpAnyChar || node.Op == syntax.OpAnyCharNotNL && next != '\n'
	for bounds := range slices.Chunk(node.Rune, 2) {
		isMatch = isMatch || bounds[0] <= next && next <= bounds[1]
	}
	return offset + size, isMatch && size > 0
}
