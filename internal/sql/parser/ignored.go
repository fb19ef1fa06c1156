package parser

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// RefuseIgnoredSyntax returns 0A000 if root has a qualifier or an option that could change its meaning, and that
// the planner and DDL do not read.
func RefuseIgnoredSyntax(root *pg_query.Node) error {
	description := ""
	Walk(root, func(message proto.Message) bool {
		// The maximum does not depend on the order of Walk, so all replicas report the same error.
		description = max(description, describeIgnoredSyntax(message))
		return true
	})
	if description == "" {
		return nil
	}
	return sqlerr.NewUnsupported("%s", description)
}

func describeIgnoredSyntax(message proto.Message) string {
	var builtinName []*pg_query.Node
	switch node := message.(type) {
	case *pg_query.A_Expr:
		builtinName = node.Name
	case *pg_query.SubLink:
		builtinName = node.OperName
	case *pg_query.SortBy:
		builtinName = node.UseOp
	case *pg_query.CollateClause:
		builtinName = node.Collname
	case *pg_query.RangeVar:
		if node.Catalogname != "" {
			return "a name qualified by a database"
		}
	case *pg_query.RangeFunction:
		if node.Functions[0].GetList().Items[1].GetNode() != nil {
			return "a column definition list"
		}
	case *pg_query.InferClause:
		if slices.ContainsFunc(node.IndexElems, hasIndexOption) {
			return "a collation, an operator class or an order in ON CONFLICT"
		}
	case *pg_query.CreateSeqStmt:
		if node.Sequence.Relpersistence == "u" {
			return "an unlogged sequence"
		}
	case *pg_query.RenameStmt:
		if node.RenameType == pg_query.ObjectType_OBJECT_COLUMN && node.RelationType != pg_query.ObjectType_OBJECT_TABLE {
			return "renaming a column of a relation that is not a table"
		}
	}
	if len(builtinName) > 1 && builtinName[0].GetString_().GetSval() != "pg_catalog" {
		return "an operator or a collation outside pg_catalog"
	}
	return ""
}

func hasIndexOption(node *pg_query.Node) bool {
	element := node.GetIndexElem()
	return len(element.Collation)+len(element.Opclass) > 0 || element.Ordering != pg_query.SortByDir_SORTBY_DEFAULT ||
		element.NullsOrdering != pg_query.SortByNulls_SORTBY_NULLS_DEFAULT
}
