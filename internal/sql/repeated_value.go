package sql

import (
	"cmp"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/equality"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxOptionalArgumentCount bounds the statements in which coincidences are concealed, since each argument
// costs a compilation.
const maxOptionalArgumentCount = 256

// ConcealRepeatedValues must precede EncodeProgram. The type check classifies each literal and parameter on
// its own, so a value may be personal in one position of a transaction and shared in another. This makes the
// shared ones personal too, and returns true if calls changed and need a new dry run. It fails with 42501 if
// calls must not be logged.
func (t *Transaction) ConcealRepeatedValues(calls []*Call) (isChanged bool, err error) {
	for _, call := range calls {
		if err := cmp.Or(call.Prepared.source.uncheckedInputError, t.checkRoutineLiterals(call)); err != nil {
			return false, err
		} else if hashed := call.Prepared.source.hashedForm; hashed != nil && hashed.err != nil {
			return false, hashed.err
		}
	}
	// A dry run that failed before its first write has not reported this.
	if err = t.oracle.GetComparisonError(); err != nil || len(t.personalValues) == 0 {
		return false, err
	}
	if err := cmp.Or(t.checkIdempotencyKey(), t.checkSettingValues()); err != nil {
		return false, err
	}
	statements := make([]equality.Statement, len(calls), len(calls)+1)
	personalCount, restoringCalls := 0, t.findRestoringCalls(calls)
	for i, call := range calls {
		if t.engine.revealsInteger(call.Prepared) {
			return false, sqlerr.New(sqlerr.InsufficientPrivilege, "the statement would show other regions that a personal number is an integer").
				WithHint("Give the number a type, as in 2::bigint or 2::numeric.")
		}
		statements[i] = equality.Statement{Personal: call.personalArguments, Shared: call.listPublicValues(), AllowsSingleWords: !call.Prepared.source.keepsLiterals()}
		if personalCount += len(call.personalArguments); restoringCalls[call] {
			statements[i].Personal = nil
		}
	}
	if personalCount < len(t.personalValues) {
		statements = append(statements, equality.Statement{Personal: t.personalValues})
	}
	matches := equality.FindMatches(statements)
	if len(restoringCalls) == 0 { // their arguments were not compared
		t.engine.recordIndependence(calls, matches, personalCount < len(t.personalValues))
	}
	if len(matches) > 0 && !t.isLoadingUnmarkedDump(calls) {
		t.engine.markRepeatedWords(calls, matches)
	}
	for len(matches) > 0 {
		statementIndex := matches[0].StatementIndex
		call, indexes := calls[statementIndex], []int(nil)
		for ; len(matches) > 0 && matches[0].StatementIndex == statementIndex; matches = matches[1:] {
			if t.engine.needsConcealment(call, matches[0]) {
				indexes = append(indexes, matches[0].ArgumentIndex)
			}
		}
		if len(indexes) == 0 {
			continue
		}
		if err := t.concealArguments(call, indexes); err != nil {
			return false, sqlerr.New(sqlerr.InsufficientPrivilege, "a value that is personal elsewhere in the transaction cannot be used as a shared one").
				WithDetail("Cause: %s.", sqlerr.Convert(err).Message).WithHint("Wrap the shared expression in domicile.disclose(), or pass only the part that is not personal.")
		}
		isChanged = true
	}
	for _, call := range calls {
		if isChanged {
			call.omitDigestArguments()
		}
		if isChanged && call.hasDigest {
			call.invalidateDigest()
		}
	}
	return isChanged, nil
}

func (c *code) keepsLiterals() bool { return c.isDefinition() || c.command == "DO" }

// listPublicValues returns the arguments of call, or the parts of a text that keeps its literals.
func (call *Call) listPublicValues() []value.Value {
	if !call.Prepared.source.keepsLiterals() {
		return call.listSourceArguments()
	}
	var parts []value.Value
	for part := range strings.SplitSeq(call.Prepared.Statement.Text, "'") {
		parts = append(parts, value.NewText(part))
	}
	return parts
}

// needsConcealment reports whether the argument of match becomes personal. A short value may be a repetition
// too, so a coincidence does if that changes neither the plan nor the privileges.
func (e *Engine) needsConcealment(call *Call, match equality.Match) bool {
	source, index := call.Prepared.source, match.ArgumentIndex
	switch {
	case source.keepsLiterals():
		return !match.IsCoincidence
	case source.parameterTypes[index].Kind == value.Region, e.isReferenceText(call.listSourceArguments()[index]):
		return false
	case !match.IsCoincidence:
		return true
	case len(source.parameterTypes) > maxOptionalArgumentCount:
		return false
	}
	if isFree, isCached := source.isConcealmentFree.Load(index); isCached {
		return isFree.(bool)
	}
	concealed, err := e.concealParameters(call.Prepared, []int{index})
	isFree := err == nil
	if isFree {
		effects := concealed.source.effects
		effects.UsesPersonal = source.effects.UsesPersonal
		isFree = effects == source.effects && !effects.MixesShared && !e.revealsInteger(concealed)
	}
	source.isConcealmentFree.Store(index, isFree)
	return isFree
}

func (e *Engine) isReferenceText(v value.Value) bool {
	if !v.GetKind().IsText() {
		return false
	}
	_, err := (&eval.Context{RegionNames: e.regionNames}).ParseReference(v.GetText())
	return err == nil
}

// concealParameters returns p with the parameters at indexes declared personal.
func (e *Engine) concealParameters(p *Prepared, indexes []int) (*Prepared, error) {
	source, err := e.findOrCompile(p.catalog, p.source.descriptor.withTypes(func(types []value.Type) []value.Type {
		for _, index := range indexes {
			types[index].IsPersonal = true
		}
		return types
	}))
	if err != nil {
		return nil, err
	}
	return e.newPrepared(p.catalog, p.Statement, p.ParameterTypes, source), nil
}

// concealArguments binds call again, with the arguments at indexes and those that meet them as personal ones.
func (t *Transaction) concealArguments(call *Call, indexes []int) error {
	source := call.Prepared.source
	if source.keepsLiterals() {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "every region stores the text of DDL and DO blocks")
	}
	concealed, err := t.engine.concealParameters(call.Prepared, indexes)
	if err != nil {
		return err
	}
	plain, personal := slices.Clone(call.listSourceArguments()[:len(source.parameterTypes)]), call.personalArguments
	for i, parameterType := range source.parameterTypes {
		if parameterType.IsPersonal {
			plain[i], personal = personal[0], personal[1:]
		}
	}
	previous, previousArguments := call.Prepared, call.arguments
	call.Prepared = concealed
	if err := t.bindArguments(call, plain); err != nil {
		return err
	}
	// The client may have seen a reference, so each argument whose value is unchanged keeps its own.
	for i, publicType := range previous.compiled.parameterTypes[:min(len(previousArguments), len(call.arguments))] {
		isOperationKinds := publicType == plan.OperationKindsType
		if publicType.IsPersonal && publicType == concealed.compiled.parameterTypes[i] && (!isOperationKinds || source.listOperationKinds() == concealed.source.listOperationKinds()) {
			call.arguments[i] = previousArguments[i]
		}
	}
	return nil
}
