package pgcatalog

import (
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var (
	constraintKeywords    = map[string]string{primaryKeyKind: "PRIMARY KEY", uniqueKind: "UNIQUE", checkKind: "CHECK", foreignKeyKind: "FOREIGN KEY"}
	parameterModeKeywords = map[catalog.ParameterMode]string{catalog.In: "IN", catalog.Out: "OUT", catalog.InOut: "INOUT"}
	referentialActions    = map[catalog.DeleteAction]struct{ code, keyword string }{
		catalog.NoAction: {"a", "NO ACTION"}, catalog.Restrict: {"r", "RESTRICT"}, catalog.Cascade: {"c", "CASCADE"}, catalog.SetNull: {"n", "SET NULL"},
	}
)

func getUpdateAction(key *catalog.ForeignKey) catalog.DeleteAction {
	if key.IsUpdateRestricted {
		return catalog.Restrict
	}
	return key.OnUpdate
}

func formatQualifiedName(schema, name string) string {
	return builtin.QuoteIdentifier(schema) + "." + builtin.QuoteIdentifier(name)
}

// formatName qualifies name only if it would not be found otherwise.
func formatName(schema, name string) string {
	if isVisible(schema) {
		return builtin.QuoteIdentifier(name)
	}
	return formatQualifiedName(schema, name)
}

func (c *class) formatColumnList(numbers []int) string {
	names := c.listColumnNames(numbers)
	for i, name := range names {
		names[i] = builtin.QuoteIdentifier(name)
	}
	return "(" + strings.Join(names, ", ") + ")"
}

func (c *class) formatIndex(s *snapshot, isPretty bool) string {
	command, table := "CREATE INDEX ", formatQualifiedName(c.schema, c.owner.name)
	if c.isUnique {
		command = "CREATE UNIQUE INDEX "
	}
	if isPretty {
		table = formatName(c.schema, c.owner.name)
	}
	elements := make([]string, len(c.keys))
	for position, key := range c.keys {
		element := c.formatIndexKey(position)
		if element[0] == '(' || key.Expression != "" && s.addsRequiredParentheses() && !isValidIndexElement(element) {
			element = "(" + element + ")"
		}
		elements[position] = strings.TrimSuffix(element+" "+key.OperatorClass, " ") + sortOptionKeywords[encodeSortOptions(key)]
	}
	text := command + builtin.QuoteIdentifier(c.name) + " ON " + table + " USING btree (" + strings.Join(elements, ", ") + ")" + c.formatIncludeClause()
	if c.predicate != "" {
		text += " WHERE " + parenthesize(c.predicate)
	}
	return text
}

func (c *class) formatIncludeClause() string {
	if len(c.includedNumbers) == 0 {
		return ""
	}
	return " INCLUDE " + c.owner.formatColumnList(c.includedNumbers)
}

// addsRequiredParentheses reports whether the defaults and index keys of s can be pasted into DDL. No replay reads a dump's snapshot.
func (s *snapshot) addsRequiredParentheses() bool {
	return s.dump != nil || s.version.ClusterVersion >= 5
}

// isValidIndexElement reports whether CREATE INDEX takes text without parentheses. AT TIME ZONE is a call that needs them.
func isValidIndexElement(text string) bool {
	_, err := parser.ParseTree("CREATE INDEX ON t (" + text + ")")
	return err == nil
}

// sortOptionKeywords is indexed by the result of encodeSortOptions.
var sortOptionKeywords = [...]string{"", " DESC NULLS LAST", " NULLS FIRST", " DESC"}

// encodeSortOptions returns the element of pg_index.indoption.
func encodeSortOptions(key catalog.IndexKey) (options int) {
	if key.IsDescending {
		options |= 1
	}
	if key.IsNullsFirst {
		options |= 2
	}
	return options
}

func (c *class) formatIndexKey(position int) string {
	if position < len(c.keys) && c.keys[position].Expression != "" {
		return parenthesize(c.keys[position].Expression)
	}
	return builtin.QuoteIdentifier(c.columns[position].Name)
}

// parenthesize returns a stored expression in one pair of parentheses, unless it is a column or a call.
func parenthesize(text string) string {
	depth, tokens := 0, getResult(parser.ScanTokens(text))
	firstEnd := slices.IndexFunc(tokens, func(token parser.Token) bool {
		depth += map[pg_query.Token]int{'(': 1, ')': -1}[token.Kind]
		return depth == 0
	})
	if firstEnd == len(tokens)-1 || getResult(parser.ParseTree("SELECT " + text)).GetSelectStmt().TargetList[0].GetResTarget().Val.GetFuncCall() != nil {
		return text
	}
	return "(" + text + ")"
}

func (k *constraint) formatDefinition(s *snapshot, isPretty bool) string {
	text := constraintKeywords[k.kind] + " "
	switch {
	case k.kind == uniqueKind:
		text += k.owner.formatColumnList(k.keyNumbers) + k.index.formatIncludeClause()
	case k.kind != checkKind:
		text += k.owner.formatColumnList(k.keyNumbers)
	case s.dump != nil:
		text += "(" + parenthesize(k.expression) + ")"
	case isPretty:
		text += "(" + k.expression + ")"
	default:
		text += "((" + k.expression + "))"
	}
	if key := k.foreignKey; key != nil {
		parent := k.index.owner
		text += " REFERENCES " + s.formatName(parent.schema, parent.name) + parent.formatColumnList(listAttributeNumbers(parent.table, key.ParentColumns))
		if action := getUpdateAction(key); action != catalog.NoAction {
			text += " ON UPDATE " + referentialActions[action].keyword
		}
		if key.OnDelete != catalog.NoAction {
			text += " ON DELETE " + referentialActions[key.OnDelete].keyword
		}
		if key.NulledPositions != nil {
			text += " " + k.owner.formatColumnList(k.listNulledNumbers())
		}
		if key.IsDeferrable {
			text += " DEFERRABLE"
		}
		if key.IsInitiallyDeferred {
			text += " INITIALLY DEFERRED"
		}
	}
	if k.isNotValid && !k.isInline {
		text += " NOT VALID"
	}
	return text
}

// listNulledNumbers returns the attribute numbers that ON DELETE SET NULL of k, a foreign key, names.
func (k *constraint) listNulledNumbers() (numbers []int) {
	for _, position := range k.foreignKey.NulledPositions {
		numbers = append(numbers, k.keyNumbers[position])
	}
	return numbers
}

func hasDefault(column catalog.Column) bool { return column.Default != "" && column.Identity == "" }

// formatDefault returns the default of column. As in PostgreSQL, a string literal is shown with its type.
func (s *snapshot) formatDefault(column catalog.Column) string {
	if s.dump == nil && s.version.ClusterVersion >= 5 {
		column.Default = s.normalizeDefault(column)
	}
	expression := parseDefault(column)
	literal, typ := expression.GetAConst().GetSval(), getVisibleType(column.Type.RemoveModifier())
	switch {
	case expression.GetAConst().GetBoolval() != nil && !s.version.IsBeforeVersion4:
		return strconv.FormatBool(expression.GetAConst().GetBoolval().Boolval)
	case expression.GetAConst() == nil && s.addsRequiredParentheses() && !isValidInColumnDefinition(column.Default):
		return "(" + column.Default + ")"
	case literal == nil || s.dump != nil:
		return column.Default
	case typ.Kind.IsNumber() || typ.Kind == value.Bool:
		constant, err := value.ParseText(typ, literal.Sval, nil)
		if err != nil || s.version.IsBeforeVersion3 {
			return column.Default
		}
		return formatConstant(constant, typ)
	case typ.Kind == value.Char:
		return column.Default + "::bpchar"
	}
	return column.Default + "::" + s.formatType(typ)
}

func parseDefault(column catalog.Column) *pg_query.Node {
	return getResult(parser.ParseTree("SELECT " + column.Default)).GetSelectStmt().TargetList[0].GetResTarget().Val
}

// normalizeDefault returns an equivalent of the default of column in the spelling of PostgreSQL, from which ORMs tell constants from
// expressions. It omits a cast of a constant to the type of column.
func (s *snapshot) normalizeDefault(column catalog.Column) string {
	expression, typ := parseDefault(column), column.Type.GetBase().RemoveModifier()
	constant := expression.GetAConst()
	if cast := expression.GetTypeCast(); cast != nil {
		if target, err := ResolveType(s.catalog, cast.TypeName, true); err == nil && target == typ {
			constant = cast.Arg.GetAConst()
		}
	}
	switch {
	case expression.GetSqlvalueFunction() != nil:
		return strings.ToUpper(column.Default)
	case expression.GetAExpr().GetKind() == pg_query.A_Expr_Kind_AEXPR_OP:
		return parenthesize(column.Default)
	case constant.GetSval() != nil:
		return "'" + strings.ReplaceAll(constant.GetSval().Sval, "'", "''") + "'"
	case constant.GetBoolval() != nil && typ.Kind == value.Bool:
		return strconv.FormatBool(constant.GetBoolval().Boolval)
	case constant.GetIval() != nil && typ.Kind.IsNumber():
		return strconv.Itoa(int(constant.GetIval().Ival))
	case typ.Kind.IsInteger() && strings.ContainsAny(constant.GetFval().GetFval(), ".eE"): // a cast may round it
	case constant.GetFval() != nil && typ.Kind.IsNumber():
		if number := constant.GetFval().Fval; number[0] != '.' {
			return number
		}
		return "0" + constant.GetFval().Fval
	}
	return column.Default
}

// isValidInColumnDefinition reports whether CREATE TABLE takes all of text as a default. SET DEFAULT accepts more operators.
func isValidInColumnDefinition(text string) bool {
	tree, err := parser.ParseTree("CREATE TABLE t (c int DEFAULT " + text + "\n)")
	return err == nil && tree.GetCreateStmt().TableElts[0].GetColumnDef().CollClause == nil
}

// formatConstant returns v, a number or a boolean, as a literal of typ. It is quoted if it would otherwise have another type.
func formatConstant(v value.Value, typ value.Type) string {
	if typ.Kind == value.Bool {
		return strconv.FormatBool(v.GetBool())
	}
	text := v.FormatText(nil)
	if text[0] != '-' && (typ.Kind == value.Int4 || typ.Kind == value.Numeric && strings.Contains(text, ".")) {
		return text
	}
	return builtin.QuoteLiteral(text) + "::" + typ.String()
}

func (r *routine) getKeyword() string {
	if r.IsProcedure {
		return "PROCEDURE"
	}
	return "FUNCTION"
}

// formatParameters lists the columns of RETURNS TABLE, or else all other parameters.
func (r *routine) formatParameters(selectsTableColumns bool) string {
	var parts []string
	for _, parameter := range r.Parameters {
		if (parameter.Mode == catalog.TableColumn) != selectsTableColumns {
			continue
		}
		part := r.snapshot.formatType(parameter.Type)
		if parameter.Name != "" {
			part = builtin.QuoteIdentifier(parameter.Name) + " " + part
		}
		if !selectsTableColumns && (r.IsProcedure || parameter.Mode != catalog.In) {
			part = parameterModeKeywords[parameter.Mode] + " " + part
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", ")
}

// formatResult returns nil for a procedure.
func (r *routine) formatResult() any {
	switch columns := r.formatParameters(true); {
	case r.IsProcedure:
		return nil
	case r.IsTrigger:
		return "trigger"
	case columns != "":
		return "TABLE(" + columns + ")"
	case r.ReturnsSet:
		return "SETOF " + r.snapshot.formatType(r.ReturnType)
	}
	return r.snapshot.formatType(r.ReturnType)
}

// formatDefinition returns the statement that created r, in a form that replaces it. Unlike
// formatParameters it keeps personal types, so that running it changes nothing.
func (r *routine) formatDefinition() string { return r.FormatReplacement() + "\n" }

// formatSignature returns the text format of a regprocedure.
func (r *routine) formatSignature() string {
	var types []string
	for _, parameter := range r.ListInputs() {
		types = append(types, r.snapshot.formatType(parameter.Type))
	}
	return formatName(r.Schema, r.Name) + "(" + strings.Join(types, ",") + ")"
}
