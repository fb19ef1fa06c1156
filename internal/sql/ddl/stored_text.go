package ddl

import (
	"cmp"
	"maps"
	"slices"
	"unicode"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/sql/parser"
)

// storedText is a view's query or a stored expression, which has been compiled before.
type storedText struct {
	text string
	tree *pg_query.Node
	// prefixLength is the part of each location in tree that precedes text.
	prefixLength int32
}

func parseStoredQuery(text string) storedText {
	tree, _ := parser.ParseTree(text)
	return storedText{text: text, tree: tree}
}

func parseStoredExpression(text string) storedText {
	tree, _ := parseExpression(text)
	return storedText{text, tree, int32(len(expressionPrefix))}
}

// textEdit replaces a literal, or a name of partCount parts.
type textEdit struct {
	partCount   int
	replacement string
}

// applyEdits returns the text with edits, which are keyed by a location in the tree.
func (s storedText) applyEdits(edits map[int32]textEdit) string {
	text := s.text
	tokens, _ := parser.ScanTokens(text)
	for _, location := range slices.Backward(slices.Sorted(maps.Keys(edits))) {
		first, isFound := slices.BinarySearchFunc(tokens, location-s.prefixLength, func(token parser.Token, start int32) int { return cmp.Compare(token.Start, start) })
		if edit := edits[location]; isFound {
			if first > 0 && tokens[first-1].End == tokens[first].Start && tokens[first-1].Kind > unicode.MaxASCII {
				edit.replacement = " " + edit.replacement // a keyword may directly precede a quote
			}
			text = text[:tokens[first].Start] + edit.replacement + text[findNameEnd(tokens[first:], edit.partCount):]
		}
	}
	return text
}

// findNameEnd returns the end of the literal, or the name of partCount parts, with which tokens starts.
func findNameEnd(tokens []parser.Token, partCount int) int32 {
	last := -2
	for range partCount {
		if last += 2; last+2 < len(tokens) && tokens[last+1].Kind == pg_query.Token_UESCAPE {
			last += 2
		}
	}
	return tokens[last].End
}

// listRelationLiterals returns the string constants that name a relation, as an argument of nextval or with a cast to regclass.
func (s storedText) listRelationLiterals() []*pg_query.A_Const {
	literals := parser.ListSequenceArguments(s.tree)
	parser.Walk(s.tree, func(message proto.Message) bool {
		if cast, isCast := message.(*pg_query.TypeCast); isCast && cast.Arg.GetAConst().GetSval() != nil {
			if _, name, _ := splitName(cast.TypeName.Names); name == "regclass" {
				literals = append(literals, cast.Arg.GetAConst())
			}
		}
		return true
	})
	return literals
}
