package parser

import (
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// SplitQualifiedName splits text into a schema, or "", and a name, by the rules of SQL identifiers.
func SplitQualifiedName(text string) (schema, name string) {
	if isPlainName(text) {
		return "", text
	}
	node, err := ParseTree("TABLE " + text)
	if err != nil || len(node.GetSelectStmt().GetFromClause()) != 1 {
		return "", text
	}
	relation := node.GetSelectStmt().FromClause[0].GetRangeVar()
	return relation.GetSchemaname(), relation.GetRelname()
}

func isPlainName(text string) bool {
	return strings.Trim(text, "abcdefghijklmnopqrstuvwxyz0123456789_") == ""
}

// FormatName returns name as an identifier, which it quotes only if it might not parse as one.
func FormatName(name string) string {
	if tokens, err := ScanTokens(name); err == nil && len(tokens) == 1 && tokens[0].Kind == pg_query.Token_IDENT && isPlainName(name) {
		return name
	}
	return QuoteIdentifier(name)
}

// ListSequenceArguments returns the string constants that node passes to nextval and the like.
func ListSequenceArguments(node *pg_query.Node) (arguments []*pg_query.A_Const) {
	Walk(node, func(message proto.Message) bool {
		if call, isCall := message.(*pg_query.FuncCall); isCall {
			if constant := FindSequenceArgument(call).GetAConst(); constant.GetSval() != nil {
				arguments = append(arguments, constant)
			}
		}
		return true
	})
	return arguments
}

// FindSequenceArgument returns the first argument of call without a cast to regclass, if call is of a
// function on a sequence, and else nil.
func FindSequenceArgument(call *pg_query.FuncCall) *pg_query.Node {
	name := call.Funcname[len(call.Funcname)-1].GetString_().GetSval()
	if name != "nextval" && name != "currval" && name != "setval" || len(call.Args) == 0 {
		return nil
	}
	cast := call.Args[0].GetTypeCast()
	if names := cast.GetTypeName().GetNames(); len(names) > 0 && names[len(names)-1].GetString_().GetSval() == "regclass" {
		return cast.Arg
	}
	return call.Args[0]
}
