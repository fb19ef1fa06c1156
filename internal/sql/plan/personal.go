package plan

import (
	"strconv"
	"strings"
	"unicode"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// conceal returns e as a personal value.
func (b *compiler) conceal(e *expr) *expr {
	b.markPersonal(e)
	return newConcealed(e)
}

// newConcealed is conceal for an e that markPersonal has seen.
func newConcealed(e *expr) *expr {
	typ := e.typ
	typ.IsPersonal = true
	if e.isPersonal() || e.isNullConstant() {
		return e.withType(typ)
	}
	identity := &builtin.Function{Result: e.typ, Unary: func(_ *builtin.Environment, v value.Value) (value.Value, error) {
		return v, nil
	}}
	return newNode(expr{op: opFunction, typ: typ, name: "conceal", function: identity, args: []*expr{e}})
}

// markPersonal records that the value of e meets a personal value. Each parameter that flows into e
// becomes personal, so that it stays out of the public log. A variable or a stored literal is public
// already, and is refused. A table's shared column is an ordinary input.
func (b *compiler) markPersonal(e *expr) {
	if !e.isPersonal() {
		b.markSources(e, map[*column]bool{})
	}
}

func (b *compiler) markSources(e *expr, visited map[*column]bool) {
	if e.isPersonal() || e.isColumnValue {
		return
	}
	b.markDraw(e)
	var sources []*expr
	switch e.op {
	case opParameter:
		if parameter := &b.scope.Parameters[e.slot]; !parameter.IsPersonal {
			parameter.IsPersonal, b.hasChangedParameters = true, true
		}
	case opVariable:
		abortWith(sqlerr.New(sqlerr.InsufficientPrivilege, `"%s" `+sharedVariableMessage, e.name).
			WithHint("Declare it with a type of schema personal."))
	case opConstant:
		if e.isLiteral && b.scope.IsDefinition && !e.constant.IsNull() && (!b.scope.IsLiteralCheck || strings.ContainsFunc(e.constant.String(), isLetterOrDigit)) {
			abortWith(sqlerr.New(sqlerr.InsufficientPrivilege, storedLiteralMessage).
				WithDetail("Definitions are stored in every region.").WithHint("Pass the value as a parameter of a personal type."))
		}
	case opColumn:
		if !visited[e.column] {
			visited[e.column], sources = true, e.column.origins
			e.column.meetsPersonal = true
		}
	case opFunction, opCoalesce, opRoutine:
		sources = e.args
	case opCase:
		for i := 1; i < len(e.args); i += 2 {
			sources = append(sources, e.args[i])
		}
		sources = append(sources, e.args[len(e.args)-1])
	case opLet:
		sources = e.args[1:]
	case opSubquery:
		if e.subquery.kind == scalarSubquery || e.subquery.kind == arraySubquery {
			sources = []*expr{e.subquery.result}
		}
	}
	for _, source := range sources {
		b.markSources(source, visited)
	}
}

func isLetterOrDigit(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsDigit(character)
}

// newBranch returns condition as a shared boolean. If it is personal, other regions learn whether it is true.
func (b *compiler) newBranch(condition *expr) *expr {
	if !condition.isPersonal() {
		return condition
	}
	b.summary.Branches = true
	return newNode(expr{op: opBranch, typ: boolType, args: []*expr{condition}})
}

func newDisclosure(e *expr) *expr {
	return newNode(expr{op: opDisclose, typ: e.typ.GetBase(), args: []*expr{e}})
}

// newPlain returns the plain value of e, for a sort key, a hash key or an aggregate.
func (b *compiler) newPlain(e *expr) *expr {
	if !e.isPersonal() {
		return e
	}
	b.recordResolution()
	return newNode(expr{op: opPlain, typ: e.typ.GetBase(), args: []*expr{e}})
}

// recordResolution notes that the statement resolves references outside a computation.
func (b *compiler) recordResolution() {
	b.resolvesPersonal, b.summary.ResolvesPersonal, b.summary.UsesPersonal = true, true, true
}

// computation is a maximal tree of pure functions over personal values.
type computation struct {
	inputs []*expr
	// description names the function that the tree computes. It has operators and types, and no values.
	description   strings.Builder
	check         comparisonCheck
	shortCircuits []shortCircuit
	compiler      *compiler
}

// extractBody returns e as a shared expression that reads the plain value of inputs[i] from slot i.
// isTested means that a public outcome depends on e.
func (p *computation) extractBody(e *expr, isTested bool) *expr {
	p.description.WriteString(e.typ.String())
	if !e.isComputation() {
		p.check.addInput(len(p.inputs), e, isTested)
		p.inputs = append(p.inputs, e)
		p.description.WriteString(";")
		return newNode(expr{op: opVariable, typ: e.typ.GetBase(), slot: len(p.inputs) - 1})
	}
	p.description.WriteString(" " + strconv.Itoa(int(e.op)) + strconv.Quote(e.name))
	if e.op == opFunction {
		p.description.WriteString(e.function.Result.String())
		if e.function.HasCollationC {
			p.description.WriteString(" COLLATE C")
		}
		if e.function.PinnedVersion != 0 {
			p.description.WriteString(" of version " + strconv.Itoa(int(e.function.PinnedVersion)))
		}
		if e.function.Result.Modifier != 0 && !p.compiler.scope.IsBeforeVersion3 {
			// The name of an interval type omits its fields and its precision.
			p.description.WriteString(strconv.Itoa(int(e.function.Result.Modifier)))
		}
	}
	p.description.WriteString("(")
	var args []*expr
	if (e.op == opAnd || e.op == opOr) && !p.compiler.scope.IsBeforeVersion3 {
		args = p.extractOperands(e, isTested)
	} else {
		for _, arg := range e.args {
			args = append(args, p.extractBody(arg, isTested || isPartialCall(e)))
		}
	}
	p.description.WriteString(")")
	return e.withArguments(args...).withType(e.typ.GetBase())
}

// generateComputation generates e, which is a computation, an opDisclose or an opBranch.
func (b *compiler) generateComputation(e *expr) eval.Expr {
	b.locality.isUnknown = true
	b.summary.UsesPersonal = true
	p := computation{compiler: b}
	root, op := e, e.op
	if !e.isComputation() {
		root = e.args[0]
		p.description.WriteString(strconv.Itoa(int(op)) + " ")
	}
	body := b.generate(p.extractBody(root, root != e))
	check := p.check
	b.summary.Merge(Effects{MixesShared: check.hasSharedInput, TestsPersonal: root == e && len(check.testedIndexes) > 0})
	site, inputs := eval.NewSite(p.description.String()), computationInputs{b.generateAll(p.inputs), p.shortCircuits, check}
	return func(c *eval.Context) (value.Value, error) {
		arguments := c.PushValues(len(inputs.exprs))
		defer c.PopValues(arguments)
		if err := inputs.evaluateReached(c, arguments); err != nil {
			return value.Null, err
		}
		outcome, err := c.Compute(site, arguments, func() (eval.Outcome, error) {
			result, err := evaluateResolved(c, body, arguments)
			switch {
			case err != nil:
				return eval.Outcome{}, err
			case op == opBranch:
				return eval.Outcome{Disclosed: value.NewBool(result.GetBool())}, nil
			case op == opDisclose:
				return eval.Outcome{Disclosed: result}, nil
			}
			return newPersonalOutcome(result), nil
		})
		check.recordOutcome(c, arguments, outcome, err)
		return outcome, err
	}
}

func newPersonalOutcome(plain value.Value) eval.Outcome {
	if plain.IsNull() {
		return eval.Outcome{}
	}
	return eval.Outcome{Personal: eval.EncodePersonal(plain)}
}

// evaluateResolved evaluates body with the plain values of arguments as its slots.
func evaluateResolved(c *eval.Context, body eval.Expr, arguments []value.Value) (value.Value, error) {
	plain := c.PushValues(len(arguments))
	defer c.PopValues(plain)
	for i, argument := range arguments {
		var err error
		if plain[i], err = c.Resolve(argument); err != nil {
			return value.Null, err
		}
	}
	slots := c.Slots
	c.Slots, c.HasPersonalArguments = plain, true
	result, err := body(c)
	c.Slots, c.HasPersonalArguments = slots, false
	return result, eval.RedactError(err)
}

const (
	storedLiteralMessage  = "a literal in a definition cannot flow into or meet a personal value"
	sharedVariableMessage = "is not declared personal, but flows into or meets a personal value"
)

// FindSharedOperand reports whether err refuses a literal or a shared variable that meets a personal value. name is "" for a literal.
func FindSharedOperand(err *sqlerr.Error) (name string, isFound bool) {
	if quoted, isVariable := strings.CutSuffix(err.Message, `" `+sharedVariableMessage); isVariable {
		return strings.TrimPrefix(quoted, `"`), true
	}
	return "", err.Message == storedLiteralMessage
}
