package sql

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A client that hashes a literal or a parameter expects only the hash to be stored. So the gateway computes each hash whose
// inputs are shared arguments alone. The program has a further parameter in place of that call, and NULL for those inputs.

var hashFunctions = []string{"md5", "sha256", "digest", "hmac", "uuid_generate_v3", "uuid_generate_v5"}

// hashedForm is a statement without its calls of hashFunctions on arguments.
type hashedForm struct {
	// statement has the parameters of the original, and then one for each of hashes.
	statement *compiledStatement
	hashes    []argumentHash
	// hiddenIndexes lists the parameters that only hashes read.
	hiddenIndexes []int
	// err refuses to log the statement, which is then the original.
	err error
}

// argumentHash is a SELECT of one hash or of a condition around it, whose parameters are those of its statement at inputIndexes.
type argumentHash struct {
	query        *compiledStatement
	inputIndexes []int
	// location is that of the first parameter in the text.
	location int32
	// uses has the hashBranches.guards of each occurrence in the statement.
	uses [][][]hashGuard
}

// findHashedForm returns nil if s hashes no argument.
func (e *Engine) findHashedForm(c *catalog.Catalog, s *compiledStatement) *hashedForm {
	s.hashedFormOnce.Do(func() {
		var err error
		if s.hashedForm, err = e.buildHashedForm(c, s); err != nil {
			s.hashedForm = &hashedForm{statement: s, err: sqlerr.New(sqlerr.InsufficientPrivilege, "the statement would show other regions the input of a hash").
				WithDetail("Cause: %s.", sqlerr.Convert(err).Message).WithHint("Cast the input to a personal type and wrap the hash in domicile.disclose(), or compute it in the application.")}
		}
	})
	return s.hashedForm
}

func (e *Engine) buildHashedForm(c *catalog.Catalog, s *compiledStatement) (*hashedForm, error) {
	types, literalCount, text, _ := s.descriptor.decodeSource() // compileStatement has decoded the same bytes
	lowerText := strings.ToLower(text)
	if len(types) == 0 || s.keepsLiterals() || !slices.ContainsFunc(hashFunctions, func(name string) bool { return strings.Contains(lowerText, name) }) {
		return nil, nil
	}
	tree, err := pg_query.Parse(text)
	if err != nil {
		return nil, err
	}
	form, numbers, columnNames := &hashedForm{}, map[string]int32{}, map[*pg_query.ResTarget]string{}
	isReplaced, isUnhashed := map[proto.Message]bool{}, listUnhashedParameters(tree)
	calls := listHashCalls(tree, columnNames)
	branches := analyzeHashBranches(tree, calls, func(node *pg_query.Node) *argumentHash {
		query, _ := e.compileHash(c, s, types, node) // the statement keeps a condition that does not compile by itself
		return query
	})
	hashes := map[*pg_query.Node]*argumentHash{}
	for _, node := range calls {
		if isReplaced[node] {
			continue
		}
		hash, err := e.compileHash(c, s, types, node)
		if err != nil {
			return nil, err
		} else if hash == nil && s.hashesOnlyArguments(node.GetFuncCall(), isUnhashed) {
			return nil, sqlerr.NewUnsupported("hashing an argument with a key from a table")
		} else if hash != nil && hash.inputIndexes != nil {
			hashes[node] = hash
			markDescendants(node, isReplaced)
		}
	}
	if len(hashes) == 0 {
		return nil, nil
	}
	maps.Copy(hashes, branches.conditions)
	for _, node := range listOutermostNodes(tree, hashes) {
		hash := hashes[node]
		// Equal calls share a parameter, since GROUP BY and DISTINCT compare expressions.
		identity := string(hash.query.descriptor)
		for _, index := range hash.inputIndexes {
			identity += " " + strconv.Itoa(index)
		}
		if numbers[identity] == 0 {
			form.hashes, types = append(form.hashes, *hash), append(types, hash.query.columns[0].Type)
			numbers[identity] = int32(len(types))
		}
		shared := &form.hashes[int(numbers[identity])-1-len(s.parameterTypes)]
		shared.uses = append(shared.uses, branches.guards[node])
		node.Node = pg_query.MakeParamRefNode(numbers[identity], 0).Node
	}
	for target, name := range columnNames {
		if plan.DeriveColumnName(target.Val) != name {
			target.Name = name
		}
	}
	form.declareInputs(s, types, tree)
	text, isExact := parser.DeparseExactly(tree)
	if !isExact {
		return nil, newHashPositionError()
	}
	if form.statement, err = e.findOrCompile(c, newDescriptor(types, literalCount+len(form.hashes), text)); err != nil {
		return nil, err
	} else if !slices.Equal(form.statement.columns, s.columns) || !slices.Equal(form.statement.parameterTypes[:len(s.parameterTypes)], s.parameterTypes) {
		return nil, newHashPositionError()
	}
	return form, nil
}

func markDescendants(node *pg_query.Node, isMarked map[proto.Message]bool) {
	parser.Walk(node, func(message proto.Message) bool {
		isMarked[message] = true
		return true
	})
}

// listOutermostNodes returns the keys of hashes that are in no other, in the order of their first parameters in the text of tree.
func listOutermostNodes(tree *pg_query.ParseResult, hashes map[*pg_query.Node]*argumentHash) (nodes []*pg_query.Node) {
	parser.Walk(tree, func(message proto.Message) bool {
		node, _ := message.(*pg_query.Node)
		if hashes[node] != nil {
			nodes = append(nodes, node)
		}
		return hashes[node] == nil
	})
	// Walk has no fixed order, and the text must be the same at every gateway.
	slices.SortFunc(nodes, func(a, b *pg_query.Node) int { return int(hashes[a].location - hashes[b].location) })
	return nodes
}

// listHashCalls returns the calls of hashFunctions in tree, each before those in its arguments. It adds the result columns
// without an alias to columnNames.
func listHashCalls(tree *pg_query.ParseResult, columnNames map[*pg_query.ResTarget]string) (calls []*pg_query.Node) {
	parser.Walk(tree, func(message proto.Message) bool {
		node, _ := message.(*pg_query.Node)
		if target := node.GetResTarget(); target != nil && target.Name == "" {
			columnNames[target] = plan.DeriveColumnName(target.Val)
		} else if call := node.GetFuncCall(); call != nil && slices.Contains(hashFunctions, getFunctionName(call)) {
			calls = append(calls, node)
		}
		return true
	})
	slices.SortFunc(calls, func(a, b *pg_query.Node) int { return int(a.GetFuncCall().Location - b.GetFuncCall().Location) })
	return calls
}

// listUnhashedParameters returns the numbers of the parameters that tree uses outside the calls of hashFunctions.
func listUnhashedParameters(tree *pg_query.ParseResult) map[int32]bool {
	numbers := map[int32]bool{}
	parser.Walk(tree, func(message proto.Message) bool {
		if reference, isParameter := message.(*pg_query.ParamRef); isParameter {
			numbers[reference.Number] = true
		}
		call, isCall := message.(*pg_query.FuncCall)
		return !isCall || !slices.Contains(hashFunctions, getFunctionName(call))
	})
	return numbers
}

// hashesOnlyArguments reports whether call has a key or the like, and data that consists of shared parameters which only hashes use.
func (s *compiledStatement) hashesOnlyArguments(call *pg_query.FuncCall, isUnhashed map[int32]bool) bool {
	// A user's routine may have the name of a hash function.
	isUserRoutine := slices.ContainsFunc(s.dependencies.routines, func(routine *catalog.Routine) bool { return routine.Name == getFunctionName(call) })
	// The namespace of a UUID is no key: such a call derives an identifier from a row, usually with a constant name.
	if len(call.Args) < 2 || isUserRoutine || strings.HasPrefix(getFunctionName(call), "uuid_") {
		return false
	}
	hasHiddenParameter, hasOtherInput := false, false
	parser.Walk(call.Args[0], func(message proto.Message) bool {
		switch node := message.(type) {
		case *pg_query.ColumnRef, *pg_query.SubLink:
			hasOtherInput = true
		case *pg_query.FuncCall:
			hasOtherInput = hasOtherInput || !isScalarCall(node) || slices.Contains([]string{"random", "gen_random_uuid", "uuid_generate_v4", "nextval"}, getFunctionName(node))
			return !slices.Contains(hashFunctions, getFunctionName(node)) // an inner hash hides its inputs
		case *pg_query.ParamRef:
			hasHiddenParameter = hasHiddenParameter || !isUnhashed[node.Number] && !s.parameterTypes[node.Number-1].IsPersonal
		}
		return true
	})
	return hasHiddenParameter && !hasOtherInput
}

func getFunctionName(call *pg_query.FuncCall) string {
	return call.Funcname[len(call.Funcname)-1].GetString_().GetSval()
}

func isScalarCall(call *pg_query.FuncCall) bool {
	name := getFunctionName(call)
	return call.Over == nil && !call.AggWithinGroup && !builtin.IsAggregate(name) && !builtin.IsVersion4Aggregate(name) &&
		!builtin.IsSetFunction(name) && !builtin.IsJSONSetFunction(name) && name != "generate_series"
}

// mayReadCatalog reports whether the function or the type with name, such as regclass, may depend on the catalog of its call.
func mayReadCatalog(name string) bool {
	function, err := pgcatalog.ResolveFunction(name, nil)
	typ, _ := value.LookupType([]string{name}, nil)
	return function != nil || err != nil || strings.HasPrefix(name, "pg_") || strings.HasPrefix(name, "reg") && typ.Kind != value.Unknown && typ.Kind != value.Region
}

// compileHash returns nil unless call, a node of s, reads nothing but shared parameters. declaredTypes are those of s.
func (e *Engine) compileHash(c *catalog.Catalog, s *compiledStatement, declaredTypes []value.Type, call *pg_query.Node) (*argumentHash, error) {
	call = proto.CloneOf(call)
	hash, isComputable := &argumentHash{}, true
	var references []*pg_query.ParamRef
	parser.Walk(call, func(message proto.Message) bool {
		switch node := message.(type) {
		case *pg_query.ColumnRef, *pg_query.SubLink:
			isComputable = false
		case *pg_query.FuncCall:
			isComputable = isComputable && isScalarCall(node) && !mayReadCatalog(getFunctionName(node))
		case *pg_query.TypeName:
			isComputable = isComputable && !mayReadCatalog(node.Names[len(node.Names)-1].GetString_().GetSval())
		case *pg_query.ParamRef:
			references = append(references, node)
		}
		return isComputable
	})
	slices.SortFunc(references, func(a, b *pg_query.ParamRef) int { return int(a.Location - b.Location) })
	var types, argumentTypes []value.Type
	for position, reference := range references {
		index := int(reference.Number) - 1
		hash.inputIndexes, reference.Number = append(hash.inputIndexes, index), int32(position+1)
		types, argumentTypes = append(types, s.findResolvedType(declaredTypes, index)), append(argumentTypes, s.parameterTypes[index])
		isComputable = isComputable && !s.parameterTypes[index].IsPersonal
	}
	if !isComputable {
		return nil, nil
	} else if references != nil {
		hash.location = references[0].Location
	}
	query, err := pg_query.Parse("SELECT NULL")
	if err != nil {
		return nil, err
	}
	query.Stmts[0].Stmt.GetSelectStmt().TargetList[0].GetResTarget().Val = call
	text, isExact := parser.DeparseExactly(query)
	if !isExact {
		return nil, newHashPositionError()
	} else if hash.query, err = e.findOrCompile(c, newDescriptor(types, len(types), text)); err != nil {
		return nil, err
	}
	if effects := hash.query.effects; effects.IsVolatile || effects.CallsSessionFunction || effects.ReadsStatementTime || effects.UsesPersonal ||
		hash.query.returnsPersonal || len(hash.query.dependencies.routines) > 0 {
		return nil, nil
	} else if !slices.Equal(hash.query.parameterTypes, argumentTypes) {
		return nil, newHashPositionError()
	}
	return hash, nil
}

func newHashPositionError() error { return sqlerr.NewUnsupported("a hash in this position") }

// findResolvedType returns the declaration that gives the parameter at index the type that it has in s, in any context.
func (s *compiledStatement) findResolvedType(declaredTypes []value.Type, index int) value.Type {
	if s.literalKinds[index] != nil {
		return declaredTypes[index] // each use parses it anew
	}
	return s.describedTypes[index]
}

// declareInputs sets hiddenIndexes, and the types of the inputs, which the removed calls may have decided. tree is s without those calls.
func (f *hashedForm) declareInputs(s *compiledStatement, types []value.Type, tree *pg_query.ParseResult) {
	isSkipped := map[int]bool{}
	parser.Walk(tree, func(message proto.Message) bool {
		if reference, isParameter := message.(*pg_query.ParamRef); isParameter {
			isSkipped[int(reference.Number)-1] = true
		}
		return true
	})
	for _, hash := range f.hashes {
		for _, index := range hash.inputIndexes {
			if types[index] = s.findResolvedType(types, index); !isSkipped[index] {
				f.hiddenIndexes, isSkipped[index] = append(f.hiddenIndexes, index), true
			}
		}
	}
}

// replaceHashInputs returns the arguments of f.statement for those of call. It keeps the latter in call.hashInputs.
func (t *Transaction) replaceHashInputs(call *Call, f *hashedForm, arguments []value.Value) ([]value.Value, error) {
	replaced := slices.Clone(arguments)
	for _, hash := range f.hashes {
		result, err := t.computeHash(call, hash, arguments)
		if err != nil && (eval.FindRecoverableError(err) == nil || !t.isHashSkipped(call, hash, arguments)) {
			return nil, err
		}
		replaced = append(replaced, result)
	}
	for _, index := range f.hiddenIndexes {
		replaced[index] = value.Null
	}
	call.hashInputs = arguments
	return replaced, nil
}

func (t *Transaction) computeHash(call *Call, hash argumentHash, arguments []value.Value) (value.Value, error) {
	x := t.engine.acquireExecution(call.Prepared.catalog, nil, eval.ReadOnly)
	defer t.engine.releaseExecution(x)
	x.Now, x.TimeZone, x.Role, x.Interrupt = t.environment.Now, call.zone, call.role, t.environment.Interrupt
	x.Slots = make([]value.Value, len(hash.inputIndexes))
	for position, index := range hash.inputIndexes {
		x.Slots[position] = arguments[index]
	}
	if _, err := x.runStatement(hash.query, collectRows); err != nil {
		return value.Null, err
	} else if x.rowCount != 1 {
		return value.Null, newHashPositionError()
	}
	return x.takeRows()[0][0], nil
}

// listSourceArguments returns the arguments of call as the client's text uses them, with a reference for each personal one.
func (call *Call) listSourceArguments() []value.Value {
	if call.hashInputs != nil {
		return call.hashInputs
	}
	return call.arguments
}
