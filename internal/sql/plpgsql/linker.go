// Package plpgsql compiles routines and DO blocks into Go closures over the plans of package plan, and
// links the calls of a statement to them.
//
// A body is compiled whole and before it runs, because the gateway must know what a statement may
// write, and which values are personal, in advance. All state of a call is in the slots of its
// eval.Frame and in the State of the execution, so compiled code is immutable and goroutine-safe.
package plpgsql

import (
	"cmp"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// SystemRoutine is a function, procedure or view that Go code implements.
type SystemRoutine struct {
	// Definition gives the signature. A parameter of kind Unknown takes any shared value.
	Definition *catalog.Routine
	Effects    plan.Effects
	Run        SystemFunc
	// IsInternal reserves the routine for the server's own statements.
	IsInternal bool
	// Group is the role whose members may use a routine of schema domicile: catalog.PublicGrantee for
	// every role, or "" for superusers only.
	Group string
	// IsVariadic lets a CALL pass any number of further shared values.
	IsVariadic bool
	// ScanView is set instead of Run for a view, whose columns are the output parameters.
	ScanView ViewFunc
	// IsViewSinceVersion4 hides the view from earlier programs.
	IsViewSinceVersion4 bool
	// MinVersion hides a function or a procedure from the programs of earlier cluster versions.
	MinVersion clusterversion.Version
}

// RoutineName is the name in a call. Schema is "" if the name is not qualified.
type RoutineName struct{ Schema, Name string }

// Linker resolves the routine calls of one statement. It compiles each routine once, and records what
// the code depends on.
type Linker struct {
	// ProgramVersion is that of each plan.Scope. It may be set only before the first compilation.
	builtin.ProgramVersion
	// Tables, Routines and Objects list the definitions that the compiled code depends on.
	Tables   []*catalog.Table
	Routines []*catalog.Routine
	Objects  []*catalog.Object
	// MissingRoutines lists the calls that named no routine. A call such as date(x) is then a cast,
	// until a routine of that name is created.
	MissingRoutines []RoutineName
	// InternalCallError is 42501 if the code calls an internal system routine, and else nil.
	InternalCallError error
	// HasDeferredError means that a body holds a statement that did not compile, and fails when it is
	// reached. Any change of the catalog may repair it.
	HasDeferredError bool
	// UncheckedInputError is set if such a statement may receive a shared argument, which must then not be logged.
	UncheckedInputError error
	Expansion           plan.Expansion

	catalog  *catalog.Catalog
	system   []SystemRoutine
	compiled map[*catalog.Routine]*routine
	// knownEffects holds the effects that earlier passes of Link found.
	knownEffects map[*catalog.Routine]plan.Effects
	// knownTriggers holds what earlier passes found in the triggers that fire themselves.
	knownTriggers map[triggerKey]rowUsage
	// triggerFunctions holds a copy of the function of each trigger, which is its key in the other maps. All passes share it.
	triggerFunctions map[triggerKey]*catalog.Routine
	needsPass        bool
	depth            int
	// newDefinition is the routine that is being created, or the DO block. It is nil for other statements.
	newDefinition *catalog.Routine
	// literalCheck is set by CheckLiterals.
	literalCheck *literalCheck
	// current is the routine being compiled, or nil for the statement itself. It is the key of requirements.
	current      *catalog.Routine
	requirements map[*catalog.Routine][]catalog.Requirement
}

// Link calls compile with a new Linker for c, and returns that Linker. A recursive call is compiled
// before the effects of its callee are known, so Link repeats compile until they stop growing.
func Link(c *catalog.Catalog, system []SystemRoutine, compile func(*Linker) error) (*Linker, error) {
	knownEffects, triggerFunctions := map[*catalog.Routine]plan.Effects{}, map[triggerKey]*catalog.Routine{}
	knownTriggers := map[triggerKey]rowUsage{}
	for {
		l := &Linker{
			catalog: c, system: system, compiled: map[*catalog.Routine]*routine{},
			knownEffects: knownEffects, knownTriggers: knownTriggers, triggerFunctions: triggerFunctions,
		}
		if err := compile(l); err != nil || !l.needsPass {
			return l, err
		}
	}
}

// Validate compiles definition, a routine of c, as CREATE FUNCTION does. It reports syntax errors,
// unsupported features and personal type errors. A name that does not exist yet is an error only if
// the body has a literal.
func Validate(c *catalog.Catalog, system []SystemRoutine, definition *catalog.Routine, version builtin.ProgramVersion) error {
	_, err := Link(c, system, func(l *Linker) error {
		l.ProgramVersion = version
		l.newDefinition = definition
		r, err := l.compileRoutine(definition)
		if err != nil {
			return err
		}
		if definition.IsTrigger {
			return l.InternalCallError // its literals are checked against the table of each trigger
		}
		return cmp.Or(l.InternalCallError, l.refuseUncheckedLiterals(r))
	})
	return err
}

// IsReadOnlyRoutine reports whether c has a routine of that name which compiles, and writes in none of its branches.
func IsReadOnlyRoutine(c *catalog.Catalog, system []SystemRoutine, name RoutineName) (isReadOnly bool) {
	_, err := Link(c, system, func(l *Linker) error {
		l.ClusterVersion = c.ClusterVersion
		r, err := l.findRoutine(name.Schema, name.Name)
		isReadOnly = r != nil && !r.effects.HasWrites() && !l.HasDeferredError
		return err
	})
	return isReadOnly && err == nil
}

// NewScope returns a scope whose function calls l resolves.
func (l *Linker) NewScope() *plan.Scope {
	return &plan.Scope{
		Catalog: l.catalog, ProgramVersion: l.ProgramVersion, ResolveRoutine: l.resolveFunction, ResolveView: l.resolveView, ResolveTrigger: l.resolveTrigger,
		Require: l.addRequirement, UseObject: l.addObject, Expansion: &l.Expansion, IsLiteralCheck: l.literalCheck != nil,
	}
}

func (l *Linker) addObject(object *catalog.Object) {
	if !slices.Contains(l.Objects, object) {
		l.Objects = append(l.Objects, object)
	}
}

// AddTables records tables as dependencies.
func (l *Linker) AddTables(tables ...*catalog.Table) {
	l.Tables = plan.AppendTables(l.Tables, tables...)
}

func (l *Linker) compileRoutine(definition *catalog.Routine) (*routine, error) {
	return l.compileVariant(definition, nil)
}

// compileVariant compiles definition once, for t unless that is nil.
func (l *Linker) compileVariant(definition *catalog.Routine, t *trigger) (*routine, error) {
	if r := l.compiled[definition]; r != nil {
		r.isRecursive = r.isRecursive || r.body == nil
		return r, r.failure
	}
	if l.depth >= maxCallDepth {
		return nil, newCallDepthError()
	}
	r := newRoutine(definition)
	r.effects, r.trigger = l.knownEffects[definition], t
	l.compiled[definition] = r
	l.Routines = append(l.Routines, definition)

	caller := l.current
	l.current, l.depth = definition, l.depth+1
	effects, err := compileBody(l, r)
	l.current, l.depth = caller, l.depth-1
	if definition.IsSecurityDefiner && err == nil {
		r.body = wrapSecurityDefiner(r.body)
	}
	effects.Merge(r.effects)
	l.needsPass = l.needsPass || r.isRecursive && effects != r.effects
	r.effects, r.failure, l.knownEffects[definition] = effects, err, effects
	return r, err
}

// findRoutine returns the named routine, compiled, or nil.
func (l *Linker) findRoutine(schema, name string) (*routine, error) {
	for _, system := range l.system {
		if system.ScanView == nil && system.Definition.Schema == schema && system.Definition.Name == name && l.ClusterVersion >= system.MinVersion {
			if system.IsInternal {
				l.InternalCallError = sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for routine %s.%s", schema, name)
			}
			l.requireSystemRoutine(&system)
			return newSystemRoutine(system), nil
		}
	}
	definition := l.catalog.FindRoutine(schema, name)
	if definition == nil {
		if missing := (RoutineName{schema, name}); !slices.Contains(l.MissingRoutines, missing) {
			l.MissingRoutines = append(l.MissingRoutines, missing)
		}
		return nil, nil
	}
	if definition.IsTrigger {
		return nil, sqlerr.New(sqlerr.FeatureNotSupported, "trigger functions can only be called as triggers")
	}
	l.addRequirement(catalog.Requirement{Routine: definition})
	return l.compileRoutine(definition)
}

func (l *Linker) resolveFunction(call plan.RoutineCall) (*plan.Routine, error) {
	r, err := l.findRoutine(call.Schema, call.Name)
	if r == nil || err != nil {
		return nil, err
	}
	if r.definition.IsProcedure {
		return nil, sqlerr.New(sqlerr.WrongObjectType, "%s is a procedure", formatCall(call)).WithHint("To call a procedure, use CALL.")
	}
	slots, isMatch := r.matchArguments(call.Arguments)
	if !isMatch {
		return nil, nil
	}
	site := &callSite{routine: r, argumentSlots: slots}
	resolved := &plan.Routine{
		Parameters: site.listParameters(), Result: r.definition.ReturnType, Columns: r.columns,
		ReturnsSet: r.definition.ReturnsSet, Effects: r.effects, Rows: site.callForRows,
	}
	l.describeVolatility(r, resolved)
	if declaration := r.declaration; r.system == nil {
		declaration.ArgumentSlots, resolved.Declaration = slots, &declaration
	}
	if !resolved.ReturnsSet && len(r.columns) == 1 {
		resolved.Call = site.callForValue
	}
	return resolved, nil
}

// matchArguments returns the index of the parameter that each argument is for, which is also its slot.
// It returns false unless the arguments match the signature in number, names and known types.
func (r *routine) matchArguments(arguments []plan.Column) ([]int, bool) {
	parameters := r.definition.Parameters
	var open []int
	for i, parameter := range parameters {
		if parameter.Mode.IsInput() || r.definition.IsProcedure {
			open = append(open, i)
		}
	}
	if len(open) != len(arguments) {
		return nil, false
	}
	slots := make([]int, len(arguments))
	for i, argument := range arguments {
		index := slices.IndexFunc(open, func(slot int) bool { return argument.Name == "" || argument.Name == parameters[slot].Name })
		if index < 0 || argument.Name == "" && i > 0 && arguments[i-1].Name != "" {
			return nil, false
		}
		slots[i] = open[index]
		open = slices.Delete(open, index, index+1)
		if expected := parameters[slots[i]].Type; expected.Kind != value.Unknown && !builtin.CanCast(argument.Type, expected, builtin.Implicit) {
			return nil, false
		}
	}
	return slots, true
}

func formatCall(call plan.RoutineCall) string {
	types := make([]string, len(call.Arguments))
	for i, argument := range call.Arguments {
		types[i] = argument.Type.Kind.String()
	}
	return strings.TrimPrefix(call.Schema+"."+call.Name, ".") + "(" + strings.Join(types, ", ") + ")"
}
