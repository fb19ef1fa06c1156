package pgcatalog

import (
	"cmp"
	"slices"
	"unicode"
	"unicode/utf8"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// unqualifiedName is a name that only the schema public on the search path resolves.
type unqualifiedName struct {
	// offset is that of the name in its text.
	offset int32
	name   string
	// noun and code describe the error for it.
	noun string
	code sqlerr.Code
}

// listUnqualifiedNames returns the names of relations, routines and enums in tree that lack their schema, in the order of the text.
func listUnqualifiedNames(c *catalog.Catalog, tree *pg_query.Node, isCommonTable func(*pg_query.RangeVar) bool) (names []unqualifiedName) {
	parser.Walk(tree, func(message proto.Message) bool {
		switch node := message.(type) {
		case *pg_query.LockingClause:
			return false // it names aliases
		case *pg_query.RangeVar:
			if node.Schemaname == "" && !isCommonTable(node) && !IsPostgresRelation("", node.Relname) {
				names = append(names, unqualifiedName{node.Location, node.Relname, "relation", sqlerr.UndefinedTable})
			}
		case *pg_query.FuncCall:
			if name := node.Funcname[0].GetString_().GetSval(); len(node.Funcname) == 1 && c.FindRoutine("", name) != nil {
				names = append(names, unqualifiedName{node.Location, name, "function", sqlerr.UndefinedFunction})
			}
		case *pg_query.TypeName:
			if len(node.Names) == 1 && c.FindObject(catalog.EnumObject, "", node.Names[0].GetString_().GetSval()) != nil {
				names = append(names, unqualifiedName{node.Location, node.Names[0].GetString_().Sval, "type", sqlerr.UndefinedObject})
			}
		}
		return true
	})
	slices.SortFunc(names, func(a, b unqualifiedName) int { return cmp.Compare(a.offset, b.offset) })
	return names
}

// CheckQualified returns PostgreSQL's error for the first name in tree that an empty search_path does not resolve.
func CheckQualified(c *catalog.Catalog, tree *pg_query.Node) error {
	// The scope of a WITH query is ignored: the dumps of earlier releases omit the schema of a table that has its name.
	isCommonName := map[string]bool{}
	parser.Walk(tree, func(message proto.Message) bool {
		if common, isCommon := message.(*pg_query.CommonTableExpr); isCommon {
			isCommonName[common.Ctename] = true
		}
		return true
	})
	for _, unqualified := range listUnqualifiedNames(c, tree, func(name *pg_query.RangeVar) bool { return isCommonName[name.Relname] }) {
		return sqlerr.New(unqualified.code, `%s "%s" does not exist`, unqualified.noun, unqualified.name).WithHint("search_path is empty, so qualify the name.")
	}
	return nil
}

// markCommonTableReferences adds to references each name in tree that refers to a WITH query. visibleNames has those around tree.
func markCommonTableReferences(tree proto.Message, visibleNames []string, references map[*pg_query.RangeVar]bool) {
	parser.Walk(tree, func(message proto.Message) bool {
		switch node := message.(type) {
		case *pg_query.RangeVar:
			references[node] = slices.Contains(visibleNames, node.Relname)
		case *pg_query.WithClause:
			return false // the case of its statement has visited it
		case *pg_query.SelectStmt:
			if node.WithClause == nil || message == tree {
				return true
			}
			names := slices.Clip(visibleNames)
			for _, common := range node.WithClause.Ctes {
				names = append(names, common.GetCommonTableExpr().Ctename)
			}
			for index, common := range node.WithClause.Ctes {
				if node.WithClause.Recursive {
					index = len(node.WithClause.Ctes)
				}
				markCommonTableReferences(common, names[:len(visibleNames)+index], references)
			}
			markCommonTableReferences(node, names, references)
			return false
		}
		return true
	})
}

// qualifyQuery returns query, a stored SELECT, in a form that has the same meaning with an empty search_path.
func qualifyQuery(c *catalog.Catalog, query string) string {
	var replacements []replacement
	tree, tokens := getResult(parser.ParseTree(query)), getResult(parser.ScanTokens(query))
	references := map[*pg_query.RangeVar]bool{}
	markCommonTableReferences(tree, nil, references)
	for _, unqualified := range listUnqualifiedNames(c, tree, func(name *pg_query.RangeVar) bool { return references[name] }) {
		replacements = append(replacements, replacement{unqualified.offset, unqualified.offset, catalog.PublicSchema + "."})
	}
	for _, argument := range parser.ListSequenceArguments(tree) {
		schema, name := parser.SplitQualifiedName(argument.GetSval().Sval)
		token := tokens[slices.IndexFunc(tokens, func(token parser.Token) bool { return token.Start == argument.Location })]
		replacements = append(replacements, replacement{token.Start, token.End, parser.QuoteString(formatQualifiedName(cmp.Or(schema, catalog.PublicSchema), name))})
	}
	return applyReplacements(query, replacements)
}

// listAmbiguousCalls returns the calls in query that have no schema and the name of a routine. They may still be built in.
func listAmbiguousCalls(c *catalog.Catalog, query string) (calls []*pg_query.FuncCall) {
	parser.Walk(getResult(parser.ParseTree(query)), func(message proto.Message) bool {
		if call, isCall := message.(*pg_query.FuncCall); isCall && len(call.Funcname) == 1 && c.FindRoutine("", call.Funcname[0].GetString_().GetSval()) != nil {
			calls = append(calls, call)
		}
		return true
	})
	return calls
}

// qualifyBuiltinCalls returns query with the schema pg_catalog before each of calls.
func qualifyBuiltinCalls(query string, calls []*pg_query.FuncCall) string {
	var replacements []replacement
	for _, call := range calls {
		replacements = append(replacements, replacement{call.Location, call.Location, CatalogSchema + "."})
	}
	return applyReplacements(query, replacements)
}

// replacement puts text in place of the bytes from start up to end.
type replacement struct {
	start, end int32
	text       string
}

func applyReplacements(query string, replacements []replacement) string {
	slices.SortFunc(replacements, func(a, b replacement) int { return cmp.Compare(b.start, a.start) })
	for _, r := range replacements {
		if r.start > 0 && isNameByte(query[r.start-1]) {
			r.text = " " + r.text // FROM"t" must not become FROMpublic."t"
		}
		query = query[:r.start] + r.text + query[r.end:]
	}
	return query
}

// isNameByte reports whether b can be the last byte of a keyword or of a name without quotes.
func isNameByte(b byte) bool {
	return b >= utf8.RuneSelf || b == '_' || b == '$' || unicode.IsLetter(rune(b)) || unicode.IsDigit(rune(b))
}
