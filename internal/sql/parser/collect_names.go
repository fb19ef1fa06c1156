package parser

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// CollectNames adds to names the unqualified name of each table and routine that root mentions, and some other identifiers.
func CollectNames(root *pg_query.Node, names map[string]bool) {
	Walk(root, func(message proto.Message) bool {
		switch node := message.(type) {
		case *pg_query.RangeVar:
			names[node.Relname] = true
		case *pg_query.String:
			names[node.Sval] = true
		}
		return true
	})
}
