// Package parser adapts PostgreSQL's parser. It bounds the size and nesting of its input, classifies
// statements, and rewrites queries into a canonical text that holds no literal and no comment, which
// is the only form in which a query leaves the gateway.
//
// Errors quote the client's text, which may be personal: return them to the client and never log them.
package parser

import (
	"errors"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	cparser "github.com/pganalyze/pg_query_go/v6/parser"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/cache"
)

const (
	// MaxTextLength bounds the bytes of one query string.
	MaxTextLength = 8 << 20
	// MaxParameterCount is the highest parameter number that a client may use, as in PostgreSQL.
	MaxParameterCount = 65535

	// maxTreeLiteralCount bounds the literals of a tree that the Statement of a query keeps in memory.
	maxTreeLiteralCount = 256

	cacheCapacity = 2 << 20
	// cacheEntryOverhead is the cost of an entry beyond its text length.
	cacheEntryOverhead = 128
)

// Statement is one parsed statement. It is immutable and may be shared between goroutines.
type Statement struct {
	Kind Kind
	// Node is the tree of the client's text, literals included. It may be nil for the kind Query.
	Node *pg_query.Node
	// Text is the canonical text. It has no comments, and for the kinds Query and Explain each
	// literal is replaced by a parameter.
	Text string
	// ParameterCount is the highest parameter number in the client's text.
	ParameterCount int
	// Literals[i] is the value of parameter ParameterCount+i+1 in Text.
	Literals []Literal
	// IsInternal marks a statement of the server's own, which may call internal system routines.
	IsInternal bool
	// IsCopyRow marks an INSERT that the server has generated for COPY FROM.
	IsCopyRow bool
	// comparesLiterals is set if Text may depend on which literals are equal.
	comparesLiterals bool
}

func (s *Statement) mayHoldPersonalLiteral() bool {
	return len(s.Literals) > 0 || s.Kind == DDL || s.Kind == Copy || s.Kind == Other || s.Node.GetDoStmt() != nil ||
		strings.EqualFold(s.Node.GetVariableSetStmt().GetName(), "domicile.idempotency_key")
}

// statementCache holds no literal that may be personal, since that would outlive an erasure.
var statementCache = cache.New[[]*Statement](cacheCapacity)

// Parse returns the statements of text, none if it is empty. The caller must not modify the result.
// It fails with 42601 for a syntax error, and with 54000 if text is too long or too deeply nested.
func Parse(text string) ([]*Statement, error) {
	if statements, isCached := statementCache.Get(text); isCached {
		return statements, nil
	}
	shape := extractShape(text)
	if statement := shape.findStatement(); statement != nil {
		return []*Statement{statement}, nil
	}
	statements, err := parseStatements(text)
	if err != nil {
		return nil, err
	}
	if shape.saveTemplate(statements); !slices.ContainsFunc(statements, (*Statement).mayHoldPersonalLiteral) {
		statementCache.Put(strings.Clone(text), statements, len(text)+cacheEntryOverhead)
	}
	return statements, nil
}

func parseStatements(text string) ([]*Statement, error) {
	tokens, trees, err := parseBounded(text, false)
	if err != nil {
		return nil, err
	}
	statements := make([]*Statement, len(trees))
	for i, tree := range trees {
		var own []Token
		own, tokens = splitTokens(tokens, tree)
		if statements[i], err = buildStatement(text, own, tree.Stmt); err != nil {
			return nil, err
		}
	}
	return statements, nil
}

// ParseInternal returns the one statement of text with IsInternal set. text must not come from a client.
func ParseInternal(text string) (*Statement, error) {
	statements, err := Parse(text)
	if err != nil {
		return nil, err
	}
	if len(statements) != 1 {
		return nil, newStatementCountError(len(statements))
	}
	internal := *statements[0] // the original is shared with clients through the cache
	internal.IsInternal = true
	return &internal, nil
}

func newStatementCountError(count int) error {
	return sqlerr.New(sqlerr.SyntaxError, "expected one statement, found %d", count)
}

// ParseTrees returns a new tree for each statement of text, with Parse's bounds but without lifting
// literals. It is for text that is already public: canonical texts and the contents of the catalog.
func ParseTrees(text string) ([]*pg_query.Node, error) {
	_, trees, err := parseBounded(text, true)
	if err != nil {
		return nil, err
	}
	nodes := make([]*pg_query.Node, len(trees))
	for i, tree := range trees {
		nodes[i] = tree.Stmt
	}
	return nodes, nil
}

// ParseTree is ParseTrees for a text that must hold exactly one statement.
func ParseTree(text string) (*pg_query.Node, error) {
	nodes, err := ParseTrees(text)
	if err != nil {
		return nil, err
	}
	if len(nodes) != 1 {
		return nil, newStatementCountError(len(nodes))
	}
	return nodes[0], nil
}

func parseBounded(text string, mayBeStored bool) ([]Token, []*pg_query.RawStmt, error) {
	tokens, err := ScanTokens(text)
	if err != nil {
		return nil, nil, err
	}
	if err := checkDepth(tokens, mayBeStored); err != nil {
		return nil, nil, err
	}
	result, err := pg_query.Parse(text)
	if err != nil {
		return nil, nil, convertError(err)
	}
	return tokens, result.Stmts, nil
}

func buildStatement(text string, tokens []Token, node *pg_query.Node) (*Statement, error) {
	statement := &Statement{Kind: ClassifyNode(node), Node: node}
	err := refuseBodyPasswords(node)
	switch {
	case err != nil:
	case node.GetCreateRoleStmt() != nil || node.GetAlterRoleStmt() != nil:
		statement.Text, err = renderRole(text, tokens, node)
	case node.GetDoStmt() != nil:
		statement.Text, err = renderBlock(node.GetDoStmt())
	case statement.Kind == Query || statement.Kind == Explain:
		err = liftLiterals(statement, text, tokens)
	default:
		statement.Text = renderTokens(text, tokens, nil)
	}
	if statement.Kind == Query && len(statement.Literals) > maxTreeLiteralCount {
		statement.Node = nil
	}
	return statement, err
}

// convertError returns an error of the pg_query package as a *sqlerr.Error.
func convertError(err error) error {
	parseError, isParseError := errors.AsType[*cparser.Error](err)
	if !isParseError {
		return sqlerr.New(sqlerr.SyntaxError, "statement cannot be parsed: %v", err)
	}
	switch {
	case strings.HasPrefix(parseError.Message, "invalid byte sequence"):
		return newEncodingError()
	case strings.HasPrefix(parseError.Message, "memory exhausted"):
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "statement is nested too deeply for the parser")
	}
	return &sqlerr.Error{Code: sqlerr.SyntaxError, Message: parseError.Message, Position: int32(parseError.Cursorpos)}
}

func newEncodingError() error {
	return sqlerr.New(sqlerr.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
}
