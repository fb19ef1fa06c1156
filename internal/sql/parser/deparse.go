package parser

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// groupingMarker is the name of a function whose call stands for parentheses.
const groupingMarker = "domicile_grouping_marker"

// DeparseExactly returns a text that parses to tree again, or false if it finds none. pg_query.Deparse alone omits some
// parentheses around operands, as in (a AND b) IS NULL.
func DeparseExactly(tree *pg_query.ParseResult) (string, bool) {
	for _, candidate := range []*pg_query.ParseResult{tree, markGroupings(tree), quoteLocalNames(markGroupings(tree))} {
		text, err := pg_query.Deparse(candidate)
		if err != nil {
			continue
		}
		tokens, _ := ScanTokens(text) // Parse reports the same error
		for _, token := range slices.Backward(tokens) {
			if text[token.Start:token.End] == groupingMarker {
				text = text[:token.Start] + text[token.End:]
			}
		}
		if parsed, err := pg_query.Parse(text); err == nil && matchTrees(parsed.ProtoReflect(), tree.ProtoReflect(), new([]constantPair)) {
			return text, true
		}
	}
	return "", false
}

// quoteLocalNames quotes the names of windows and of arguments in tree, which pg_query.Deparse writes as they are. It returns tree.
func quoteLocalNames(tree *pg_query.ParseResult) *pg_query.ParseResult {
	Walk(tree, func(message proto.Message) bool {
		switch n := message.(type) {
		case *pg_query.WindowDef:
			if n.Name != "" {
				n.Name = QuoteIdentifier(n.Name)
			}
		case *pg_query.NamedArgExpr:
			n.Name = QuoteIdentifier(n.Name)
		}
		return true
	})
	return tree
}

// markGroupings returns a copy of tree in which each operation, and each operand of a subscript or a cast, is the argument of groupingMarker.
func markGroupings(tree *pg_query.ParseResult) *pg_query.ParseResult {
	var operations []*pg_query.Node
	tree = proto.CloneOf(tree)
	Walk(tree, func(message proto.Message) bool {
		if node, isNode := message.(*pg_query.Node); isNode {
			switch n := node.Node.(type) {
			case *pg_query.Node_AExpr, *pg_query.Node_BoolExpr, *pg_query.Node_NullTest, *pg_query.Node_BooleanTest, *pg_query.Node_CollateClause, *pg_query.Node_SubLink:
				operations = append(operations, node)
			case *pg_query.Node_AIndirection:
				operations = append(operations, n.AIndirection.Arg)
			case *pg_query.Node_TypeCast:
				operations = append(operations, n.TypeCast.Arg) // 't'::boolean would become true
			}
		}
		return true
	})
	for _, node := range operations {
		node.Node = pg_query.MakeFuncCallNode([]*pg_query.Node{pg_query.MakeStrNode(groupingMarker)}, []*pg_query.Node{{Node: node.Node}}, 0).Node
	}
	return tree
}
