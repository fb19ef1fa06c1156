package plpgsql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// handlerSyntax is one WHEN of an EXCEPTION clause. Each condition is a name or a SQLSTATE.
type handlerSyntax struct {
	conditions []string
	body       []syntaxStatement
}

// reraiseSyntax is RAISE without parameters.
type reraiseSyntax struct{}

// stackedDiagnosticsSyntax is GET STACKED DIAGNOSTICS. items is parallel to targets.
type stackedDiagnosticsSyntax struct {
	targets []qualifiedName
	items   []string
}

// errorItems names the fields of a caught error, in the order of listErrorFields.
var errorItems = []string{"returned_sqlstate", "message_text", "pg_exception_detail", "pg_exception_hint", "table_name", "column_name", "constraint_name"}

func listErrorFields(failure *sqlerr.Error) []*string {
	return []*string{(*string)(&failure.Code), &failure.Message, &failure.Detail, &failure.Hint, &failure.Table, &failure.Column, &failure.Constraint}
}

// noActiveHandler is the SQLSTATE of a statement that needs a caught error and has none.
const noActiveHandler sqlerr.Code = "0Z002"

func (p *bodyParser) parseHandlers() (handlers []handlerSyntax) {
	p.expectWords("when")
	for hasHandler := true; hasHandler; hasHandler = p.acceptWord("when") {
		var handler handlerSyntax
		for hasCondition := true; hasCondition; hasCondition = p.acceptWord("or") {
			if p.acceptWord("sqlstate") {
				handler.conditions = append(handler.conditions, p.readString())
			} else {
				handler.conditions = append(handler.conditions, p.readName())
			}
		}
		p.expectWords("then")
		handler.body = p.parseStatements()
		handlers = append(handlers, handler)
	}
	return handlers
}

func (p *bodyParser) parseStackedDiagnostics() *stackedDiagnosticsSyntax {
	p.expectWords("diagnostics")
	diagnostics := &stackedDiagnosticsSyntax{}
	for hasItem := true; hasItem; hasItem = p.acceptWord(",") {
		diagnostics.targets = append(diagnostics.targets, p.readQualifiedName())
		if !p.acceptWord(":=", "=") {
			p.failSyntax()
		}
		diagnostics.items = append(diagnostics.items, p.readName())
	}
	return diagnostics
}

// handler is a compiled WHEN. An empty code is OTHERS.
type handler struct {
	codes []sqlerr.Code
	body  statement
}

func (h *handler) matches(code sqlerr.Code) bool {
	return slices.ContainsFunc(h.codes, func(caught sqlerr.Code) bool {
		if caught == "" {
			return code != sqlerr.QueryCanceled && code != sqlerr.AssertFailure
		}
		return caught == code || caught[2:] == "000" && caught[:2] == code[:2]
	})
}

// protectedBlock is the statements of a block with an EXCEPTION clause.
type protectedBlock struct {
	body     sequence
	handlers []handler
	// caught has a variable for each of errorItems.
	caught []plan.Variable
}

// compileProtected compiles the statements and the handlers of a block. A caught error is public, since
// every replica computes it: one over a personal value has a SQLSTATE and quotes nothing.
func (b *bodyCompiler) compileProtected(syntax *blockSyntax) statement {
	outerEffects := b.effects
	b.effects = plan.Effects{}
	block := &protectedBlock{body: b.compileStatements(syntax.body)}
	// Whether a personal computation fails is a condition on its value.
	b.effects.Branches = b.effects.Branches || b.effects.UsesPersonal
	b.effects.Merge(outerEffects)

	names, outerCaught := b.pushNamespace("", false), b.caught
	defer func() { b.names, b.caught = names.parent, outerCaught }()
	for _, item := range errorItems {
		block.caught = append(block.caught, b.allocateVariable(item, value.NewType(value.Text)))
	}
	names.variables["sqlstate"] = &variable{Variable: block.caught[0], isConstant: true}
	names.variables["sqlerrm"] = &variable{Variable: block.caught[1], isConstant: true}
	b.caught = block.caught
	for _, when := range syntax.handlers {
		compiled := handler{body: b.compileStatements(when.body).run}
		for _, condition := range when.conditions {
			code, err := lookupCondition(condition)
			if err != nil && condition != "others" {
				return b.fail(err)
			}
			compiled.codes = append(compiled.codes, code)
		}
		block.handlers = append(block.handlers, compiled)
	}
	return block.run
}

func (p *protectedBlock) run(c *eval.Context) (flow, error) {
	undo, frame, memoryBytes, settings := &eval.UndoLog{Store: c.Store}, c.Frame, c.MemoryBytes, c.MarkSettings()
	undo.PushMark(c)
	if GetState(c).ProbesBranches {
		for i := range p.handlers {
			if err := probeOnce(c, &p.handlers[i].body, p.handlers[i].body); err != nil {
				return flowNext, err
			}
		}
	}
	c.Store = undo
	GetState(c).protectedDepth++
	next, err := p.body.run(c)
	GetState(c).protectedDepth--
	c.Store = undo.Store
	failure := eval.FindRecoverableError(err)
	if failure == nil {
		return next, err
	}
	index := slices.IndexFunc(p.handlers, func(h handler) bool { return h.matches(failure.Code) })
	if index < 0 {
		return next, err
	}
	if err := undo.RollBack(c, 0); err != nil {
		return flowNext, err
	} else if err := c.RollBackSettings(settings); err != nil {
		return flowNext, err
	}
	c.Frame, c.MemoryBytes = frame, memoryBytes
	for i, field := range listErrorFields(failure) {
		c.Slots[p.caught[i].Slot] = value.NewText(*field)
	}
	return p.handlers[index].body(c)
}

func (b *bodyCompiler) compileReraise() statement {
	caught := b.caught
	return func(c *eval.Context) (flow, error) {
		if caught == nil || c.Slots[caught[0].Slot].IsNull() {
			return flowNext, sqlerr.New(noActiveHandler, "RAISE without parameters cannot be used outside an exception handler")
		}
		failure := &sqlerr.Error{IsRaised: true}
		for i, field := range listErrorFields(failure) {
			*field = c.Slots[caught[i].Slot].GetText()
		}
		return flowNext, failure
	}
}

func (b *bodyCompiler) compileStackedDiagnostics(syntax *stackedDiagnosticsSyntax) statement {
	if b.caught == nil {
		return b.fail(sqlerr.New(noActiveHandler, "GET STACKED DIAGNOSTICS cannot be used outside an exception handler"))
	}
	var statements sequence
	for i, item := range syntax.items {
		index := slices.Index(errorItems, item)
		if index < 0 {
			return b.fail(sqlerr.NewUnsupported("the diagnostics item %s", item))
		}
		// The detail of a constraint's violation quotes the row or its key.
		b.effects.Merge(plan.Effects{ReadsRandomColumn: item == "pg_exception_detail"})
		statements = append(statements, b.compileCopy(syntax.targets[i], b.caught[index]))
	}
	return statements.run
}
