package plpgsql

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// maxStatementDepth bounds the nesting of blocks, branches and loops.
const maxStatementDepth = 200

// bodyParser is a recursive-descent parser of PL/pgSQL's statement grammar. Tokens, expressions and
// SQL statements come from PostgreSQL's own scanner and parser.
type bodyParser struct {
	tokenStream
	depth int
}

// parseBody returns the outermost block of a routine.
func parseBody(text string) (*blockSyntax, error) {
	tokens, err := parser.ScanTokens(text)
	if err != nil {
		return nil, err
	}
	p := bodyParser{tokenStream: tokenStream{text: text, tokens: tokens}}
	if p.isNext("#") {
		return nil, sqlerr.NewUnsupported("the PL/pgSQL compiler option #%s", p.getWord(1))
	}
	block := p.parseBlock(p.parseLabel())
	if p.acceptWord(";"); !p.isAtEnd() {
		p.failSyntax()
	}
	return block, p.err
}

func (p *bodyParser) parseLabel() string {
	if !p.acceptWord("<<") {
		return ""
	}
	label := p.readName()
	p.expectWords(">>")
	return label
}

func (p *bodyParser) parseEndLabel(label string) {
	if !p.isName(p.next) {
		return
	}
	if endLabel := p.readName(); endLabel != label {
		p.fail(sqlerr.New(sqlerr.SyntaxError, `end label "%s" differs from the block's label "%s"`, endLabel, label))
	}
}

func (p *bodyParser) parseBlock(label string) *blockSyntax {
	block := &blockSyntax{label: label}
	if p.isNext("declare") {
		for !p.isAtEnd() && !p.isNext("begin") {
			if !p.acceptWord("declare") {
				block.declarations = append(block.declarations, p.parseDeclaration())
			}
		}
	}
	p.expectWords("begin")
	block.body = p.parseStatements()
	if p.acceptWord("exception") {
		block.handlers = p.parseHandlers()
	}
	p.expectWords("end")
	p.parseEndLabel(label)
	return block
}

func (p *bodyParser) parseDeclaration() declarationSyntax {
	declaration := declarationSyntax{name: p.readName()}
	if p.acceptWord("alias") {
		p.expectWords("for")
		declaration.aliasOf = p.readQualifiedName()
		p.expectWords(";")
		return declaration
	}
	if p.isNext("cursor", "scroll", "no") {
		p.fail(sqlerr.NewUnsupported("a cursor"))
	}
	declaration.isConstant = p.acceptWord("constant")
	switch separator, attribute := p.peekAfterName(); {
	case separator == "%" && attribute == "type":
		declaration.typeOf = p.readQualifiedName()
		p.expectWords("%", "type")
	case separator == "%":
		declaration.rowTypeOf = p.readQualifiedName()
		p.expectWords("%", "rowtype")
	default:
		cast := p.parseSQL("SELECT CAST(NULL AS " + p.readUntil("collate", "not", "default", ":=", "=") + ")")
		if declaration.typeName = extractBareExpression(cast.GetSelectStmt()).GetTypeCast().GetTypeName(); declaration.typeName == nil {
			p.failSyntax()
		}
	}
	if p.isNext("collate") {
		p.fail(sqlerr.NewUnsupported("COLLATE in a declaration"))
	}
	if declaration.isNotNull = p.acceptWord("not"); declaration.isNotNull {
		p.expectWords("null")
	}
	if p.acceptWord("default", ":=", "=") {
		declaration.initial = p.readExpression()
	}
	p.expectWords(";")
	return declaration
}

// parseStatements parses up to the keyword that ends the enclosing construct.
func (p *bodyParser) parseStatements() []syntaxStatement {
	if p.depth++; p.depth > maxStatementDepth {
		p.fail(sqlerr.New(sqlerr.ProgramLimitExceeded, "statements are nested more than %d levels deep", maxStatementDepth))
	}
	var statements []syntaxStatement
	for !p.isAtEnd() && !p.isNext("end", "else", "elsif", "elseif", "when", "exception") {
		if !p.acceptWord("null") {
			statements = append(statements, p.parseStatement())
		}
		p.expectWords(";")
	}
	p.depth--
	return statements
}

func (p *bodyParser) parseStatement() syntaxStatement {
	label := p.parseLabel()
	switch {
	case p.isNext("declare", "begin"):
		return p.parseBlock(label)
	case p.isNext("loop", "while", "for"):
		return p.parseLoop(label)
	case p.isNext("foreach"):
		p.fail(sqlerr.NewUnsupported("FOREACH"))
	case label != "":
		p.failSyntax()
	}
	if operator, _ := p.peekAfterName(); operator == "[" {
		p.fail(sqlerr.NewUnsupported("assigning to a subscript"))
	} else if operator == ":=" || operator == "=" {
		target := p.readQualifiedName()
		p.next++
		return &assignmentSyntax{target: target, source: p.readExpression()}
	}
	keyword := p.getWord(p.next)
	p.next++
	switch keyword {
	case "if":
		return p.parseIf()
	case "case":
		return p.parseCase()
	case "exit", "continue":
		return p.parseJump(keyword == "continue")
	case "return":
		return p.parseReturn()
	case "raise":
		if p.isNext(";") {
			return &reraiseSyntax{}
		}
		return p.parseRaise()
	case "assert":
		return p.parseAssert()
	case "get":
		if p.acceptWord("stacked") {
			return p.parseStackedDiagnostics()
		}
		return p.parseDiagnostics()
	case "perform":
		return &sqlSyntax{statement: p.parseSQL("SELECT " + p.readUntil()), isPerform: true}
	case "execute":
		p.fail(sqlerr.NewUnsupported("EXECUTE"))
	case "open", "fetch", "move", "close":
		p.fail(sqlerr.NewUnsupported("a cursor"))
	case "commit", "rollback":
		p.fail(sqlerr.NewUnsupported("transaction control in a routine"))
	default:
		p.next--
		return p.parseSQLStatement()
	}
	return nil
}

func (p *bodyParser) parseIf() *branchSyntax {
	branch := &branchSyntax{}
	for hasArm := true; hasArm; hasArm = p.acceptWord("elsif", "elseif") {
		condition := p.readExpression("then")
		p.expectWords("then")
		branch.arms = append(branch.arms, armSyntax{tests: []*pg_query.Node{condition}, body: p.parseStatements()})
	}
	if p.acceptWord("else") {
		branch.otherwise = p.parseStatements()
	}
	p.expectWords("end", "if")
	return branch
}

func (p *bodyParser) parseCase() *branchSyntax {
	branch := &branchSyntax{}
	if !p.isNext("when") {
		branch.subject = p.readExpression("when")
	}
	p.expectWords("when")
	for hasArm := true; hasArm; hasArm = p.acceptWord("when") {
		tests := []*pg_query.Node{p.readExpression("then", ",")}
		for branch.subject != nil && p.acceptWord(",") {
			tests = append(tests, p.readExpression("then", ","))
		}
		p.expectWords("then")
		branch.arms = append(branch.arms, armSyntax{tests: tests, body: p.parseStatements()})
	}
	if branch.requiresMatch = !p.acceptWord("else"); !branch.requiresMatch {
		branch.otherwise = p.parseStatements()
	}
	p.expectWords("end", "case")
	return branch
}

func (p *bodyParser) parseLoop(label string) *loopSyntax {
	loop := &loopSyntax{label: label}
	if p.acceptWord("while") {
		loop.condition = p.readExpression("loop")
	} else if p.acceptWord("for") {
		p.parseForClause(loop)
	}
	p.expectWords("loop")
	loop.body = p.parseStatements()
	p.expectWords("end", "loop")
	p.parseEndLabel(label)
	return loop
}

func (p *bodyParser) parseForClause(loop *loopSyntax) {
	loop.targets = p.readTargets()
	p.expectWords("in")
	if p.isNext("execute") {
		p.fail(sqlerr.NewUnsupported("EXECUTE"))
	}
	loop.isReverse = p.acceptWord("reverse")
	start := p.next
	text := p.readUntil("..", "loop")
	if !p.isNext("..") && !loop.isReverse {
		loop.query = p.parseSQL(text)
		return
	}
	if len(loop.targets) != 1 || len(loop.targets[0]) != 1 {
		p.fail(sqlerr.New(sqlerr.SyntaxError, "integer FOR loop must have only one target variable"))
		return
	}
	p.next = start
	loop.first = p.readExpression("..", "loop")
	p.expectWords("..")
	loop.last = p.readExpression("by", "loop")
	if p.acceptWord("by") {
		loop.step = p.readExpression("loop")
	}
}

func (p *bodyParser) parseJump(isContinue bool) *jumpSyntax {
	jump := &jumpSyntax{isContinue: isContinue}
	if !p.isNext("when", ";") {
		jump.label = p.readName()
	}
	if p.acceptWord("when") {
		jump.condition = p.readExpression()
	}
	return jump
}

func (p *bodyParser) parseReturn() syntaxStatement {
	if p.acceptWord("query") {
		if p.isNext("execute") {
			p.fail(sqlerr.NewUnsupported("EXECUTE"))
		}
		return &returnQuerySyntax{query: p.parseSQL(p.readUntil())}
	}
	isNext := p.acceptWord("next")
	var result *pg_query.Node
	if !p.isNext(";") {
		result = p.readExpression()
	}
	if isNext {
		return &returnNextSyntax{result: result}
	}
	return &returnSyntax{result: result}
}

func (p *bodyParser) parseRaise() *raiseSyntax {
	raise := &raiseSyntax{level: levelException}
	if p.acceptWord("debug", "log", "info", "notice", "warning", levelException) {
		raise.level = p.getWord(p.next - 1)
	}
	switch {
	case p.isKind(p.next, pg_query.Token_SCONST):
		raise.format = new(p.readString())
		for p.acceptWord(",") {
			raise.arguments = append(raise.arguments, p.readExpression(",", "using"))
		}
	case p.acceptWord("sqlstate"):
		if raise.condition = p.readString(); !isSQLState(raise.condition) {
			p.fail(sqlerr.New(sqlerr.SyntaxError, `invalid SQLSTATE code "%s"`, raise.condition))
		}
	case !p.isNext("using"):
		raise.condition = p.readName()
	}
	for hasOption := p.acceptWord("using"); hasOption; hasOption = p.acceptWord(",") {
		name := p.readName()
		if !p.acceptWord(":=", "=") {
			p.failSyntax()
		}
		raise.options = append(raise.options, raiseOptionSyntax{name: name, content: p.readExpression(",")})
	}
	return raise
}

func (p *bodyParser) parseAssert() *assertSyntax {
	assert := &assertSyntax{condition: p.readExpression(",")}
	if p.acceptWord(",") {
		assert.message = p.readExpression()
	}
	return assert
}

func (p *bodyParser) parseDiagnostics() *diagnosticsSyntax {
	p.acceptWord("current")
	p.expectWords("diagnostics")
	diagnostics := &diagnosticsSyntax{}
	for hasItem := true; hasItem; hasItem = p.acceptWord(",") {
		diagnostics.targets = append(diagnostics.targets, p.readQualifiedName())
		if !p.acceptWord(":=", "=") {
			p.failSyntax()
		}
		if item := p.readName(); item != "row_count" {
			p.fail(sqlerr.NewUnsupported("the diagnostics item %s", item))
		}
	}
	return diagnostics
}

// parseSQLStatement parses a SQL statement, and removes its INTO clause wherever it is.
func (p *bodyParser) parseSQLStatement() *sqlSyntax {
	statement, start := &sqlSyntax{}, p.next
	for !p.isAtEnd() && !p.isNext(";") {
		if previous := p.getWord(p.next - 1); p.isNext("into") && previous != "insert" && previous != "merge" {
			break
		}
		p.next++
	}
	text := p.sliceText(start, p.next)
	if p.acceptWord("into") {
		statement.isStrict = p.acceptWord("strict")
		statement.targets = p.readTargets()
		text += " " + p.readUntil()
	}
	statement.statement = p.parseSQL(text)
	return statement
}
