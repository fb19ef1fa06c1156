package plpgsql

import pg_query "github.com/pganalyze/pg_query_go/v6"

// syntaxStatement is one of the *Syntax statement types below. Expressions and SQL statements are
// trees of PostgreSQL's parser; an absent one is nil.
type syntaxStatement any

// qualifiedName is a variable or a record field, optionally preceded by a label.
type qualifiedName []string

type blockSyntax struct {
	label        string
	declarations []declarationSyntax
	body         []syntaxStatement
	handlers     []handlerSyntax
}

// declarationSyntax has exactly one of aliasOf, typeOf, rowTypeOf and typeName.
type declarationSyntax struct {
	name                       string
	aliasOf, typeOf, rowTypeOf qualifiedName
	typeName                   *pg_query.TypeName
	isConstant, isNotNull      bool
	initial                    *pg_query.Node
}

type assignmentSyntax struct {
	target qualifiedName
	source *pg_query.Node
}

// branchSyntax is IF or CASE. With a subject, each arm's tests are values to compare it with;
// without, an arm has one test, its condition.
type branchSyntax struct {
	subject *pg_query.Node
	arms    []armSyntax
	// requiresMatch marks a CASE without ELSE.
	requiresMatch bool
	otherwise     []syntaxStatement
}

type armSyntax struct {
	tests []*pg_query.Node
	body  []syntaxStatement
}

// loopSyntax is LOOP, WHILE (condition), FOR over integers (first, last, step) or FOR over a query.
type loopSyntax struct {
	label             string
	condition         *pg_query.Node
	targets           []qualifiedName
	first, last, step *pg_query.Node
	isReverse         bool
	query             *pg_query.Node
	body              []syntaxStatement
}

// jumpSyntax is EXIT or CONTINUE.
type jumpSyntax struct {
	isContinue bool
	label      string
	condition  *pg_query.Node
}

type returnSyntax struct{ result *pg_query.Node }

type returnNextSyntax struct{ result *pg_query.Node }

type returnQuerySyntax struct{ query *pg_query.Node }

type raiseSyntax struct {
	level string
	// condition is a condition name or a SQLSTATE, or "".
	condition string
	format    *string
	arguments []*pg_query.Node
	options   []raiseOptionSyntax
}

type raiseOptionSyntax struct {
	name    string
	content *pg_query.Node
}

type assertSyntax struct{ condition, message *pg_query.Node }

// diagnosticsSyntax is GET DIAGNOSTICS, whose only supported item is ROW_COUNT.
type diagnosticsSyntax struct{ targets []qualifiedName }

// sqlSyntax is a SQL statement or PERFORM.
type sqlSyntax struct {
	statement *pg_query.Node
	isPerform bool
	targets   []qualifiedName
	isStrict  bool
}
