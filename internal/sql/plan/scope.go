// Package plan compiles SELECT, INSERT, UPDATE, DELETE and expressions into immutable, goroutine-safe
// plans of Go closures.
//
// Compilation has two passes. Binding resolves names, assigns types and applies the personal type
// check. Building picks access paths and join orders, and generates the closures. Both depend only on
// the statement and the catalog, never on data, so every replica builds the same plan.
//
// A running statement keeps the current row of each of its relations in one array of registers,
// eval.Frame.Row. An operator sets its registers and calls the next operator, and a correlated
// subquery reads the registers of the query around it.
package plan

import (
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Scope is what a statement can refer to besides its own relations. Only Catalog is required. One
// compilation may call a hook several times with the same arguments.
type Scope struct {
	Catalog *catalog.Catalog
	// ProgramVersion is that of the executions of the compiled code.
	builtin.ProgramVersion
	// Parameters holds the types of a client statement's parameters; $n is in slot n-1. Compilation
	// updates it in place: an Unknown type is inferred, or becomes Text, and IsPersonal is set on each
	// parameter that flows into or meets a personal value. The slot of such a parameter must hold a
	// reference (eval.Oracle.Bind).
	Parameters []value.Type
	// DeclaredParameters is Parameters before the compilation.
	DeclaredParameters []value.Type
	// ConvertedKinds is an output, parallel to Parameters. The statement has the same meaning if the
	// caller casts a parameter to this kind and declares it so.
	ConvertedKinds []value.Kind
	// NumberCalls is an output, in binding order.
	NumberCalls []NumberCall
	// LiteralCount is the number of trailing Parameters that stand for literals of the client's text.
	LiteralCount int
	// LiteralKinds is an output: by slot, the kinds of each string literal that is used as several. Its parameter is Text.
	LiteralKinds map[int][]value.Kind
	// IsDefinition marks text that the catalog stores, such as a routine body. Its literals are
	// public, so one that meets a personal value is refused.
	IsDefinition bool
	// IsLiteralCheck means that the code never runs. It accepts a literal without a letter or a digit, which holds no personal data.
	IsLiteralCheck bool
	// IsStored marks the body of a routine that is in the catalog already. It may have the locking options
	// that an earlier release accepted.
	IsStored bool
	// IsLoopQuery marks the query of a FOR loop. See Plan.IsInterleaved.
	IsLoopQuery bool
	// IsReturnQuery marks the query of RETURN QUERY, whose columns are not rounded to their targets.
	// With RequiresExactTypes they are not converted at all.
	IsReturnQuery, RequiresExactTypes bool
	// DefersConversions marks the query of INTO or FOR, whose caller converts each column with Plan.ConvertColumn.
	DefersConversions bool
	// IsNullTest is set while ResolveVariable resolves the operand of IS NULL, which may be an unassigned record.
	IsNullTest bool
	// PrefersColumns resolves a name of both a column and a variable to the column, as LANGUAGE sql does.
	PrefersColumns bool
	// LiteralTimeZone names the time zone of the literals of a stored expression. With "" it is the session's.
	LiteralTimeZone string
	// DefinitionVersion, unless 0, is the cluster version at which the text was stored. It selects the functions and their results.
	DefinitionVersion clusterversion.Version
	// ResolveVariable returns the variable that a dotted name such as [v], [record, field] or
	// [label, v] refers to, or nil. If Parameters is nil, it receives $n as the name ["$n"].
	ResolveVariable func(names []string) (*Variable, error)
	// ResolveRoutine returns the function that call refers to, or nil if there is none. It sees every
	// function that is not built in. Of schema domicile, only disclose, ref and resolve are built in.
	ResolveRoutine func(call RoutineCall) (*Routine, error)
	// ResolveView returns a system view as a Routine without parameters, or nil. It sees the names
	// in FROM that are not tables.
	ResolveView func(schema, name string) (*Routine, error)
	// ResolveTrigger compiles a trigger of a table. If it is nil, no trigger fires.
	ResolveTrigger func(*catalog.Table, *catalog.Trigger) (*Trigger, error)

	// Expansion is nil if the compilation is not part of a larger one.
	Expansion *Expansion
	// explanation is set by Explain.
	explanation *Explanation
	// Require receives each privilege that the statement needs, apart from those of its routines.
	Require func(catalog.Requirement)
	// UseObject receives each view and enum type that the compiled code depends on.
	UseObject func(*catalog.Object)
	// view is set while the query of a view is being bound.
	view *catalog.View
}

// Variable is a PL/pgSQL variable or record field, in an element of eval.Frame.Slots.
type Variable struct {
	Name string
	Slot int
	Type value.Type
	// Fields is set instead of Slot if Type is Record.
	Fields []Variable
	// IsNullable marks a record that is NULL while Slot is.
	IsNullable bool
	// IsColumnValue lets the variable meet a personal value, as a shared column may.
	IsColumnValue bool
}

// Column is a result column, or the target of an assignment.
type Column struct {
	Name string
	Type value.Type
}

// RoutineCall is a call of a function that is not built in.
type RoutineCall struct {
	// Schema is "" for an unqualified name.
	Schema, Name string
	// Arguments has the type of each argument, and its name if the call uses named notation.
	Arguments []Column
}

// Routine is a resolved RoutineCall. Its functions must not retain arguments. They may change the
// Context's Frame, which the plan restores.
type Routine struct {
	// Parameters is parallel to RoutineCall.Arguments. The plan converts each argument to its
	// parameter's type, and applies the personal type check.
	Parameters []Column
	// Result is the type of Call's result.
	Result value.Type
	// Columns describes the rows of Rows.
	Columns    []Column
	ReturnsSet bool
	Effects    Effects
	Reads      RoutineReads
	// IsStable makes the statements of the routine read the snapshot of the calling statement.
	IsStable bool
	// IsDeclaredVolatile means that a call must be evaluated even if its result is not used.
	IsDeclaredVolatile bool
	// HasLazyEffects marks a set-returning routine with side effects that PostgreSQL, in a target list, causes row by row.
	HasLazyEffects bool
	// Declaration is nil for a built-in or system routine.
	Declaration *Declaration
	// Call evaluates a call in an expression. If it is nil, the plan uses Rows: a row of several
	// columns becomes a record.
	Call func(c *eval.Context, arguments []value.Value) (value.Value, error)
	// Rows evaluates a call in FROM. If it is nil, the plan uses Call as one row of one column.
	Rows func(c *eval.Context, arguments []value.Value) ([][]value.Value, error)
}

// Effects is what a statement may do, in the routines that it calls too.
type Effects struct {
	WritesHomed  bool
	WritesGlobal bool
	// UsesPersonal means that a personal value, and not only its nullness, may be needed.
	UsesPersonal bool
	// Discloses means a call of domicile.disclose, and Branches a condition on a personal value.
	Discloses bool
	Branches  bool
	Erases    bool
	// ResolvesPersonal means sorting, grouping or aggregating on personal values, which fails with
	// 0A000 unless the mode is eval.ReadOnly.
	ResolvesPersonal bool
	// LocksRows means a locking clause, such as FOR UPDATE, on a table.
	LocksRows bool
	// SkipsLockedRows means one with SKIP LOCKED.
	SkipsLockedRows bool
	// IsVolatile means that the number of evaluations is observable, as with nextval or random.
	IsVolatile bool
	// DrawsSharedRandom means a call of random() or the like whose result is not personal.
	DrawsSharedRandom bool
	// DrawsOutsideDefault means such a call other than as the default of a random column, and ReadsRandomColumn a read of such a column.
	DrawsOutsideDefault, ReadsRandomColumn bool
	// CallsSessionFunction means a call of nextval, set_config or the like, of which TakesAdvisoryLock is one case.
	CallsSessionFunction, TakesAdvisoryLock bool
	// ChangesSettings means a call of set_config.
	ChangesSettings bool
	CallsSetval     bool
	// ReadsStatementTime means a call of statement_timestamp.
	ReadsStatementTime bool
	// MixesShared means a personal computation with a shared input. TestsPersonal means a public outcome,
	// other than a branch or a disclosure, that depends on a personal value, as the nullness of NULLIF does.
	MixesShared, TestsPersonal bool
}

// Merge adds other to e.
func (e *Effects) Merge(other Effects) {
	e.WritesHomed = e.WritesHomed || other.WritesHomed
	e.WritesGlobal = e.WritesGlobal || other.WritesGlobal
	e.UsesPersonal = e.UsesPersonal || other.UsesPersonal
	e.Discloses = e.Discloses || other.Discloses
	e.Branches = e.Branches || other.Branches
	e.LocksRows = e.LocksRows || other.LocksRows
	e.SkipsLockedRows = e.SkipsLockedRows || other.SkipsLockedRows
	e.IsVolatile = e.IsVolatile || other.IsVolatile
	e.DrawsSharedRandom = e.DrawsSharedRandom || other.DrawsSharedRandom
	e.DrawsOutsideDefault = e.DrawsOutsideDefault || other.DrawsOutsideDefault
	e.ReadsRandomColumn = e.ReadsRandomColumn || other.ReadsRandomColumn
	e.CallsSessionFunction = e.CallsSessionFunction || other.CallsSessionFunction
	e.TakesAdvisoryLock = e.TakesAdvisoryLock || other.TakesAdvisoryLock
	e.ChangesSettings = e.ChangesSettings || other.ChangesSettings
	e.CallsSetval = e.CallsSetval || other.CallsSetval
	e.ReadsStatementTime = e.ReadsStatementTime || other.ReadsStatementTime
	e.MixesShared = e.MixesShared || other.MixesShared
	e.TestsPersonal = e.TestsPersonal || other.TestsPersonal
	e.Erases = e.Erases || other.Erases
	e.ResolvesPersonal = e.ResolvesPersonal || other.ResolvesPersonal
}

// HasWrites reports whether any row may be written.
func (e Effects) HasWrites() bool { return e.WritesHomed || e.WritesGlobal || e.Erases }

// Summary is what compilation learned about a statement or an expression.
type Summary struct {
	Effects
	// Tables lists the definitions that the compiled code depends on, in order of first use. The
	// caller tracks the routines that its hooks returned.
	Tables []*catalog.Table
	// RoutineReads covers the routines that the code calls.
	RoutineReads RoutineReads
}
