package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

const (
	// sortKeyGap separates the sort keys of consecutive labels. ADD VALUE between two labels halves their gap.
	sortKeyGap = 1 << 40
	// maxLabelCount keeps the sort keys within an int64.
	maxLabelCount             = 10_000
	invalidName   sqlerr.Code = "42602"
)

func (e *execution) createEnum(statement *pg_query.CreateEnumStmt) error {
	schema, name, err := splitName(statement.TypeName)
	if err == nil {
		schema, err = e.resolveSchema(schema)
	}
	if err = cmp.Or(err, e.checkNewName(catalog.EnumObject, schema, name)); err != nil {
		return err
	}
	enum := &catalog.Object{Kind: catalog.EnumObject, Schema: schema, Name: name}
	for _, text := range getStrings(statement.Vals) {
		if enum.FindLabel(text) >= 0 {
			return sqlerr.New(sqlerr.UniqueViolation, `enum label "%s" is used more than once`, text)
		}
		if err := insertLabel(enum, len(enum.Labels), text); err != nil {
			return err
		}
	}
	e.change.PutObject(enum)
	return nil
}

// insertLabel modifies enum.Labels in place.
func insertLabel(enum *catalog.Object, index int, text string) error {
	label := catalog.EnumLabel{Text: text}
	switch labels := enum.Labels; {
	case len(text) > maxNameLength:
		return sqlerr.New(invalidName, `invalid enum label "%s"`, text).WithDetail("Labels must be %d bytes or less.", maxNameLength)
	case len(labels) == maxLabelCount:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "an enum can have at most %d labels", maxLabelCount)
	case len(labels) == 0:
	case index == 0:
		label.SortKey = labels[0].SortKey - sortKeyGap
	case index == len(labels):
		label.SortKey = labels[index-1].SortKey + sortKeyGap
	case labels[index].SortKey-labels[index-1].SortKey < 2:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, `too many labels have been added before "%s"`, labels[index].Text)
	default:
		label.SortKey = (labels[index-1].SortKey + labels[index].SortKey) / 2
	}
	enum.Labels = slices.Insert(enum.Labels, index, label)
	return nil
}

func (e *execution) addEnumLabel(statement *pg_query.AlterEnumStmt) error {
	tokens, err := parser.ScanTokens(e.Text)
	if err != nil {
		return err
	}
	if tokens[len(tokens)-2].Kind == pg_query.Token_TO { // the tree cannot tell an empty label from none
		return sqlerr.NewUnsupported("ALTER TYPE RENAME VALUE")
	}
	enum, err := e.resolveObject(catalog.EnumObject, statement.TypeName, false)
	if err != nil {
		return err
	}
	if enum.FindLabel(statement.NewVal) >= 0 {
		return e.reportMissing(statement.SkipIfNewValExists, sqlerr.New(sqlerr.DuplicateObject, `enum label "%s" already exists`, statement.NewVal))
	}
	index := len(enum.Labels)
	if keyword := tokens[len(tokens)-2].Kind; keyword == pg_query.Token_BEFORE || keyword == pg_query.Token_AFTER || statement.NewValNeighbor != "" {
		if index = enum.FindLabel(statement.NewValNeighbor); index < 0 {
			return sqlerr.New(sqlerr.InvalidParameterValue, `"%s" is not an existing enum label`, statement.NewValNeighbor)
		} else if statement.NewValIsAfter {
			index++
		}
	}
	enum.Labels = slices.Clone(enum.Labels)
	e.change.PutObject(enum)
	// A plan does not record the types of a table's defaults and checks, so those tables get a new version.
	for _, t := range e.Catalog.ListTables() {
		if e.namesEnum(t, enum) {
			e.change.PutTable(t)
		}
	}
	return insertLabel(enum, index, statement.NewVal)
}

// listExpressions returns the stored expressions of t, which the caller may edit if it owns t. Some are "".
func listExpressions(t *catalog.Table) (texts []*string) {
	for i := range t.Columns {
		texts = append(texts, &t.Columns[i].Default, &t.Columns[i].FillExpression)
	}
	for i := range t.Checks {
		texts = append(texts, &t.Checks[i].Expression)
	}
	for i := range t.Triggers {
		texts = append(texts, &t.Triggers[i].Condition)
	}
	return append(texts, listIndexExpressions(t)...)
}

// findEnumNames returns the number of parts of each name of enum in a stored expression, by its offset.
func (e *execution) findEnumNames(text string, enum *catalog.Object) map[int32]int {
	partCounts := map[int32]int{}
	if text == "" {
		return partCounts
	}
	node, _ := parseExpression(text) // it has been compiled before
	parser.Walk(node, func(message proto.Message) bool {
		if name, isType := message.(*pg_query.TypeName); isType {
			if typ, err := e.resolveType(name); err == nil && typ.Kind.HasEnum() && uint32(typ.Modifier) == enum.OID {
				partCounts[name.Location-int32(len(expressionPrefix))] = len(name.Names)
			}
		}
		return true
	})
	return partCounts
}

// namesEnum reports whether a stored expression of t has the name of enum.
func (e *execution) namesEnum(t *catalog.Table, enum *catalog.Object) bool {
	return slices.ContainsFunc(listExpressions(t.Clone()), func(text *string) bool { return len(e.findEnumNames(*text, enum)) > 0 })
}

func (e *execution) renameEnum(statement *pg_query.RenameStmt) error {
	enum, err := e.resolveObject(catalog.EnumObject, listNameParts(statement.Object), false)
	if err != nil {
		return err
	}
	newName := strings.TrimPrefix(parser.FormatName(enum.Schema)+"."+parser.FormatName(statement.Newname), catalog.PublicSchema+".")
	for _, t := range e.Catalog.ListTables() {
		if !e.namesEnum(t, enum) {
			continue
		}
		t = t.Clone()
		e.change.PutTable(t)
		for _, text := range listExpressions(t) {
			tokens, err := parser.ScanTokens(*text)
			if err != nil {
				return err
			}
			partCounts := e.findEnumNames(*text, enum)
			for index, token := range slices.Backward(tokens) {
				if count := partCounts[token.Start]; count > 0 {
					*text = (*text)[:token.Start] + newName + (*text)[tokens[index+2*count-2].End:]
				}
			}
		}
	}
	return e.renameCatalogObject(enum, statement.Newname)
}
