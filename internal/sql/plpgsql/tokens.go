package plpgsql

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// tokenStream reads the tokens of a routine body. The first error is kept in err and moves the stream
// to its end, so that the parser checks once.
type tokenStream struct {
	text   string
	tokens []parser.Token
	next   int
	err    error
}

func (s *tokenStream) fail(err error) {
	if s.err == nil {
		s.err = err
	}
	s.next = len(s.tokens)
}

func (s *tokenStream) failSyntax() {
	if s.isAtEnd() {
		s.fail(sqlerr.New(sqlerr.SyntaxError, "syntax error at end of routine body"))
	} else {
		s.fail(sqlerr.New(sqlerr.SyntaxError, `syntax error at or near "%s"`, s.sliceText(s.next, s.next+1)))
	}
}

func (s *tokenStream) isAtEnd() bool { return s.next >= len(s.tokens) }

// sliceText returns the source of the tokens from first up to but excluding end.
func (s *tokenStream) sliceText(first, end int) string {
	if first >= end || end > len(s.tokens) {
		return ""
	}
	return s.text[s.tokens[first].Start:s.tokens[end-1].End]
}

// getWord returns the token at index in lower case, or "" past either end. Quotes are kept, so that
// no quoted name or string equals a keyword.
func (s *tokenStream) getWord(index int) string {
	if index < 0 {
		return ""
	}
	return strings.Map(func(r rune) rune {
		if r >= 'A' && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, s.sliceText(index, index+1))
}

func (s *tokenStream) isNext(words ...string) bool { return slices.Contains(words, s.getWord(s.next)) }

// acceptWord consumes the next token if it is one of words.
func (s *tokenStream) acceptWord(words ...string) bool {
	isAccepted := s.isNext(words...)
	if isAccepted {
		s.next++
	}
	return isAccepted
}

// expectWords consumes the sequence words.
func (s *tokenStream) expectWords(words ...string) {
	for _, word := range words {
		if !s.acceptWord(word) {
			s.failSyntax()
		}
	}
}

func (s *tokenStream) isKind(index int, kind pg_query.Token) bool {
	return index < len(s.tokens) && s.tokens[index].Kind == kind
}

func (s *tokenStream) isName(index int) bool {
	return s.isKind(index, pg_query.Token_IDENT) || s.isKind(index, pg_query.Token_PARAM) ||
		index < len(s.tokens) && s.tokens[index].IsKeyword
}

// maxNameLength is the byte length to which PostgreSQL's parser truncates identifiers.
const maxNameLength = 63

// readName consumes an identifier, a keyword or a parameter such as $1.
func (s *tokenStream) readName() string {
	if !s.isName(s.next) {
		s.failSyntax()
		return ""
	}
	name := s.getWord(s.next)
	if name[0] == '"' {
		quoted := s.sliceText(s.next, s.next+1)
		name = strings.ReplaceAll(quoted[1:len(quoted)-1], `""`, `"`)
	}
	s.next++
	return strings.ToValidUTF8(name[:min(len(name), maxNameLength)], "")
}

func (s *tokenStream) readQualifiedName() qualifiedName {
	name := qualifiedName{s.readName()}
	for s.acceptWord(".") {
		name = append(name, s.readName())
	}
	return name
}

func (s *tokenStream) readTargets() []qualifiedName {
	targets := []qualifiedName{s.readQualifiedName()}
	for s.acceptWord(",") {
		targets = append(targets, s.readQualifiedName())
	}
	return targets
}

// peekAfterName returns the two words after the qualified name at the next token, if there is one.
func (s *tokenStream) peekAfterName() (string, string) {
	if !s.isName(s.next) {
		return "", ""
	}
	index := s.next + 1
	for s.getWord(index) == "." && s.isName(index+1) {
		index += 2
	}
	return s.getWord(index), s.getWord(index + 1)
}

// readUntil consumes and returns the source before the first of terminators that is outside all
// parentheses, or before the end of the statement.
func (s *tokenStream) readUntil(terminators ...string) string {
	first := s.next
	for depth := 0; !s.isAtEnd() && !s.isNext(";"); s.next++ {
		switch {
		case s.isNext("(", "["):
			depth++
		case s.isNext(")", "]"):
			depth--
		case depth == 0 && s.isNext(terminators...) && s.getWord(s.next-1) != ".":
			return s.sliceText(first, s.next)
		}
	}
	return s.sliceText(first, s.next)
}

// parseSQL parses one statement. Its error positions are relative to text, and so are dropped.
func (s *tokenStream) parseSQL(text string) *pg_query.Node {
	if s.err != nil {
		return nil
	}
	node, err := parser.ParseTree(text)
	if err != nil {
		s.fail(dropPosition(err))
	}
	return node
}

// readExpression consumes an expression. As in PostgreSQL it is what may follow SELECT, so one with
// a FROM clause is a scalar subquery.
func (s *tokenStream) readExpression(terminators ...string) *pg_query.Node {
	text := s.readUntil(terminators...)
	if text == "" {
		s.failSyntax()
	}
	node := s.parseSQL("SELECT " + text)
	if expression := extractBareExpression(node.GetSelectStmt()); expression != nil || node == nil {
		return expression
	}
	return newScalarSubquery(node)
}

func (s *tokenStream) readString() string {
	if !s.isKind(s.next, pg_query.Token_SCONST) {
		s.failSyntax()
		return ""
	}
	s.next++
	node := s.parseSQL("SELECT " + s.sliceText(s.next-1, s.next))
	return extractBareExpression(node.GetSelectStmt()).GetAConst().GetSval().GetSval()
}

// extractBareExpression returns the expression of a query that has one and no other clause, or nil.
func extractBareExpression(query *pg_query.SelectStmt) *pg_query.Node {
	if len(query.GetTargetList()) != 1 || query.WhereClause != nil || query.HavingClause != nil ||
		query.LimitCount != nil || query.LimitOffset != nil || query.WithClause != nil || query.IntoClause != nil ||
		len(query.FromClause)+len(query.GroupClause)+len(query.SortClause)+len(query.DistinctClause)+
			len(query.WindowClause)+len(query.LockingClause) > 0 {
		return nil
	}
	return query.TargetList[0].GetResTarget().GetVal()
}

func newScalarSubquery(query *pg_query.Node) *pg_query.Node {
	return &pg_query.Node{Node: &pg_query.Node_SubLink{SubLink: &pg_query.SubLink{
		SubLinkType: pg_query.SubLinkType_EXPR_SUBLINK, Subselect: query,
	}}}
}
