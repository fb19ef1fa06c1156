package parser

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// LiteralType is the type that PostgreSQL gives a literal.
type LiteralType uint8

// A string literal has no type until its context gives it one.
const (
	UnknownLiteral LiteralType = iota
	Int4Literal
	Int8Literal
	NumericLiteral
)

// Literal is a constant of the client's text, in the text input format of its type.
type Literal struct {
	Type LiteralType
	Text string
}

// String keeps a literal, which may be personal, out of logs.
func (Literal) String() string { return "<literal>" }

// isPositiveNumber is false for zero, whose negation as a float is not a number's.
func (l Literal) isPositiveNumber() bool {
	mantissa, _, _ := strings.Cut(strings.ToLower(l.Text), "e")
	return l.Type != UnknownLiteral && mantissa[0] != '-' && strings.ContainsAny(mantissa, "123456789")
}

// lifter collects the constants of one statement that become parameters.
type lifter struct {
	constants      []*pg_query.A_Const
	parameterCount int
	// syntactic holds the constants that select a column or a field, and so are not values.
	syntactic map[*pg_query.A_Const]bool
	// parents is a union-find forest over the locations of constants that share a parameter.
	parents          map[int32]int32
	comparesLiterals bool
	// signs maps the constant of each -constant::type to the location of that minus sign.
	signs map[*pg_query.A_Const]int32
	// unnamedTarget is the last result column without an alias, if it is an operator. That decides its name.
	unnamedTarget  *pg_query.A_Expr
	hasCycleClause bool
}

// liftLiterals sets the Text, ParameterCount and Literals of statement.
func liftLiterals(statement *Statement, text string, tokens []Token) error {
	l := lifter{syntactic: map[*pg_query.A_Const]bool{}, parents: map[int32]int32{}, signs: map[*pg_query.A_Const]int32{}}
	Walk(statement.Node, l.visitMessage)
	if l.hasCycleClause {
		return sqlerr.NewUnsupported("CYCLE") // its grammar admits no parameter
	}
	if l.parameterCount > MaxParameterCount {
		return sqlerr.New(sqlerr.UndefinedParameter, "parameter numbers must be from 1 to %d", MaxParameterCount)
	}
	statement.ParameterCount, statement.comparesLiterals = l.parameterCount, l.comparesLiterals
	slices.SortFunc(l.constants, func(a, b *pg_query.A_Const) int { return cmp.Compare(a.Location, b.Location) })
	replacements := make([]string, len(tokens))
	parameters := map[int32]string{}
	for _, constant := range l.constants {
		if constant.GetBsval() != nil {
			return sqlerr.NewUnsupported("a bit string literal")
		}
		index, isLiteral := claimTokens(tokens, replacements, constant.Location)
		if !isLiteral {
			continue
		}
		root := l.findRoot(constant.Location)
		if parameters[root] == "" {
			literal := convertConstant(constant)
			// A constant that shares its parameter could have another sign elsewhere.
			if sign, hasSign := l.signs[constant]; hasSign && !l.comparesLiterals && tokens[index-1].Start == sign && literal.isPositiveNumber() {
				literal, replacements[index-1] = convertNumber("-"+literal.Text), omittedToken
			}
			statement.Literals = append(statement.Literals, literal)
			parameters[root] = "$" + strconv.Itoa(l.parameterCount+len(statement.Literals))
		}
		replacements[index] = parameters[root]
	}
	statement.Text = renderTokens(text, tokens, replacements)
	return nil
}

// claimTokens returns the index of the literal token of the constant at location, and omits its other
// tokens: the signs that the parser folded into it, and a UESCAPE clause. It returns false for a
// constant that the parser made from a keyword.
func claimTokens(tokens []Token, replacements []string, location int32) (int, bool) {
	first, isFound := slices.BinarySearchFunc(tokens, location, func(t Token, location int32) int {
		return cmp.Compare(t.Start, location)
	})
	if !isFound {
		return 0, false
	}
	index := first
	for index < len(tokens)-1 && (tokens[index].Kind == '-' || index > first && tokens[index].Kind == '(') {
		index++
	}
	switch tokens[index].Kind {
	case pg_query.Token_ICONST, pg_query.Token_FCONST:
		if endsWithRowCountSign(tokens[:first]) {
			replacements[first-1] = omittedToken
		}
		// The location of a string is that of its minus sign too, but that sign remains an operator.
		for i := first; i < index; i++ {
			if tokens[i].Kind == '-' {
				replacements[i] = omittedToken
			}
		}
	case pg_query.Token_SCONST:
		if index > 0 && tokens[index-1].Kind == pg_query.Token_NCHAR {
			replacements[index-1] = "nchar" // the N of N'text' is this keyword only before a quote
		}
	case pg_query.Token_USCONST:
		if index+2 < len(tokens) && tokens[index+1].Kind == pg_query.Token_UESCAPE {
			replacements[index+1], replacements[index+2] = omittedToken, omittedToken
		}
	default:
		return 0, false
	}
	return index, true
}

// endsWithRowCountSign reports whether tokens end with the plus sign of OFFSET +1 or FETCH FIRST +1, after which the
// grammar may accept no parameter.
func endsWithRowCountSign(tokens []Token) bool {
	if len(tokens) < 4 || tokens[len(tokens)-1].Kind != '+' {
		return false
	}
	last := tokens[len(tokens)-4:]
	return last[2].Kind == pg_query.Token_OFFSET && last[1].Kind != '.' ||
		last[1].Kind == pg_query.Token_FETCH && (last[2].Kind == pg_query.Token_FIRST_P || last[2].Kind == pg_query.Token_NEXT)
}

func convertConstant(constant *pg_query.A_Const) Literal {
	if integer := constant.GetIval(); integer != nil {
		return Literal{Type: Int4Literal, Text: strconv.Itoa(int(integer.Ival))}
	}
	if constant.GetFval() == nil {
		return Literal{Type: UnknownLiteral, Text: constant.GetSval().GetSval()}
	}
	text := strings.ReplaceAll(constant.GetFval().Fval, "_", "")
	if strings.ContainsAny(text, "xXoObB") {
		if integer, isValid := new(big.Int).SetString(text, 0); isValid {
			text = integer.String()
		}
	}
	return convertNumber(text)
}

// convertNumber types a number in decimal notation.
func convertNumber(text string) Literal {
	switch integer, err := strconv.ParseInt(text, 10, 64); {
	case err != nil:
		return Literal{Type: NumericLiteral, Text: text}
	case integer >= math.MinInt32 && integer <= math.MaxInt32:
		return Literal{Type: Int4Literal, Text: text}
	default:
		return Literal{Type: Int8Literal, Text: text}
	}
}

func (l *lifter) visitMessage(message proto.Message) bool {
	switch node := message.(type) {
	case *pg_query.TypeName:
		return false
	case *pg_query.CTECycleClause:
		l.hasCycleClause = true
	case *pg_query.ParamRef:
		if l.parameterCount = max(l.parameterCount, int(node.Number)); node.Number < 1 {
			l.parameterCount = math.MaxInt
		}
	case *pg_query.A_Const:
		if !node.Isnull && node.GetBoolval() == nil && !l.syntactic[node] {
			l.constants = append(l.constants, node)
		}
		return false
	case *pg_query.ResTarget:
		if node.Name == "" {
			l.unnamedTarget = node.Val.GetAExpr()
		}
	case *pg_query.A_Expr:
		l.recordSign(node)
	case *pg_query.FuncCall:
		name := node.Funcname[len(node.Funcname)-1].GetString_().GetSval()
		if name == "extract" && node.Funcformat == pg_query.CoercionForm_COERCE_SQL_SYNTAX {
			l.syntactic[node.Args[0].GetAConst()] = true
		}
		if node.AggDistinct && len(node.AggOrder) > 0 {
			l.shareParameters(slices.Clone(node.Args), node.AggOrder)
		}
	case *pg_query.SelectStmt:
		for _, item := range slices.Concat(flattenRows(node.GroupClause), node.DistinctClause, node.SortClause) {
			if sortBy := item.GetSortBy(); sortBy != nil {
				item = sortBy.Node
			}
			l.syntactic[item.GetAConst()] = true
		}
		l.shareParameters(collectKeyExpressions(node),
			slices.Concat(node.TargetList, node.SortClause, node.DistinctClause, node.WindowClause, []*pg_query.Node{node.HavingClause}))
		// A sort key that repeats a target must not call its function a second time.
		if slices.ContainsFunc(node.SortClause, containsNode[*pg_query.FuncCall]) && slices.ContainsFunc(node.TargetList, containsNode[*pg_query.FuncCall]) {
			l.shareParameters(collectSortedCalls(node), node.TargetList)
		}
	}
	return true
}

// recordSign notes the sign in -5::float8. It is an operator there, which would stay in the public text.
func (l *lifter) recordSign(node *pg_query.A_Expr) {
	cast := node.Rexpr.GetTypeCast()
	if node == l.unnamedTarget || node.Lexpr != nil || len(node.Name) != 1 || node.Name[0].GetString_().GetSval() != "-" || cast.GetArg().GetAConst() == nil {
		return
	}
	names := cast.TypeName.Names
	switch names[len(names)-1].GetString_().GetSval() {
	case "float4", "float8", "numeric", "int8":
		l.signs[cast.Arg.GetAConst()] = node.Location
	}
}

// shareParameters gives one parameter to the corresponding constants of keys and of the expressions in
// clauses that the planner must recognize as equal to them. No others share one, since that would publish
// their equality.
func (l *lifter) shareParameters(keys, clauses []*pg_query.Node) {
	keys = slices.DeleteFunc(keys, func(key *pg_query.Node) bool {
		return key.GetAConst() != nil || !containsNode[*pg_query.A_Const](key)
	})
	if len(keys) == 0 {
		return
	}
	l.comparesLiterals = true
	var pairs []constantPair
	matchKeys := func(message proto.Message) bool {
		if node, isNode := message.(*pg_query.Node); isNode {
			for _, key := range keys {
				if pairs = pairs[:0]; matchTrees(key.ProtoReflect(), node.ProtoReflect(), &pairs) {
					l.mergePairs(pairs)
				}
			}
		}
		return true
	}
	for _, clause := range clauses {
		Walk(clause, matchKeys)
	}
}

// flattenRows returns the items of GROUP BY, with each (a, b) replaced by its fields.
func flattenRows(items []*pg_query.Node) (flat []*pg_query.Node) {
	for _, item := range items {
		if row := item.GetRowExpr(); row.GetRowFormat() == pg_query.CoercionForm_COERCE_IMPLICIT_CAST {
			flat = append(flat, flattenRows(row.Args)...)
		} else {
			flat = append(flat, item)
		}
	}
	return flat
}

// collectKeyExpressions returns the expressions that query groups or deduplicates by.
func collectKeyExpressions(query *pg_query.SelectStmt) []*pg_query.Node {
	keys := slices.Concat(flattenRows(query.GroupClause), query.DistinctClause)
	for _, item := range keys {
		// Plain DISTINCT is a list of one empty node, and matters only together with ORDER BY.
		isEveryTarget := item.Node == nil && len(query.SortClause) > 0
		fields := item.GetColumnRef().GetFields()
		for i, node := range query.TargetList {
			target := node.GetResTarget()
			if isEveryTarget || int(item.GetAConst().GetIval().GetIval()) == i+1 ||
				len(fields) == 1 && target.Name != "" && fields[0].GetString_().GetSval() == target.Name {
				keys = append(keys, target.Val)
			}
		}
	}
	return keys
}

// collectSortedCalls returns the expressions of ORDER BY that have a function call.
func collectSortedCalls(query *pg_query.SelectStmt) (keys []*pg_query.Node) {
	for _, item := range query.SortClause {
		if containsNode[*pg_query.FuncCall](item) {
			keys = append(keys, item.GetSortBy().Node)
		}
	}
	return keys
}

func containsNode[T proto.Message](root *pg_query.Node) bool {
	isFound := false
	Walk(root, func(message proto.Message) bool {
		_, isMatch := message.(T)
		isFound = isFound || isMatch
		return !isFound
	})
	return isFound
}

func (l *lifter) mergePairs(pairs []constantPair) {
	for _, pair := range pairs {
		// A negative location marks a constant that the parser supplied, which has no token.
		if a, b := l.findRoot(pair[0]), l.findRoot(pair[1]); a != b && a >= 0 && b >= 0 {
			l.parents[max(a, b)] = min(a, b)
		}
	}
}

func (l *lifter) findRoot(location int32) int32 {
	for {
		parent, hasParent := l.parents[location]
		if !hasParent {
			return location
		}
		location = parent
	}
}
