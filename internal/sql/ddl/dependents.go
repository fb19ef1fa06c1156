package ddl

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
)

// Views and WHEN clauses are stored as text, and are bound again at each use. From cluster version 5 on, this file makes each DDL
// statement keep their meaning: it edits the text, drops the dependent, or fails.

// The work on a view's text, in bytes for one visit of a table.
const searchedBytesPerVisit, compiledBytesPerVisit = 64, 2

// nameFilter finds the texts that may use one of a set of names, much faster than a parser. It has false positives.
type nameFilter struct {
	// words has the first word of each name.
	words      map[string]bool
	matchesAll bool
}

// listWords returns the runs of text that can be part of an unquoted identifier, with ASCII letters in lower case.
func listWords(text string) []string {
	return strings.FieldsFunc(strings.Map(func(r rune) rune {
		if r >= 'A' && r <= 'Z' {
			return r - 'A' + 'a'
		}
		return r
	}, text), func(r rune) bool { return r < 0x80 && r != '_' && (r < 'a' || r > 'z') && (r < '0' || r > '9') })
}

func (f *nameFilter) add(name string) {
	const minTruncatedLength = 60 // a longer identifier may stand for such a name
	if words := listWords(name); len(words) == 0 || len(name) >= minTruncatedLength {
		f.matchesAll = true
	} else if f.words == nil {
		f.words = map[string]bool{words[0]: true}
	} else {
		f.words[words[0]] = true
	}
}

func (f *nameFilter) isEmpty() bool { return len(f.words) == 0 && !f.matchesAll }

// mayUse is true for any text with a Unicode escape or a backslash, which can spell each name.
func (e *execution) mayUse(text string, f *nameFilter) bool {
	if text == "" {
		return false
	}
	e.ctx.DefinitionCount += len(text) / searchedBytesPerVisit
	return f.matchesAll || strings.ContainsAny(text, `\&`) || slices.ContainsFunc(listWords(text), func(word string) bool { return f.words[word] })
}

// listChangedNames returns the names in before whose definitions after has changed or dropped.
func listChangedNames(before, after *catalog.Catalog) *nameFilter {
	f := &nameFilter{}
	for _, t := range before.ListTables() {
		if after.GetTable(t.ID) != t {
			f.add(t.Name)
			f.add(cmp.Or(t.PrimaryKeyName, t.Name))
			for _, index := range t.Indexes {
				f.add(index.Name)
			}
		}
	}
	for _, routine := range before.ListRoutines() {
		if after.FindRoutine(routine.Schema, routine.Name) != routine {
			f.add(routine.Name)
		}
	}
	for _, sequence := range before.ListSequences() {
		if after.FindSequence(sequence.Schema, sequence.Name) == nil {
			f.add(sequence.Name)
		}
	}
	for _, object := range slices.Concat(before.ListObjects(catalog.ViewObject), before.ListObjects(catalog.EnumObject)) {
		if after.FindObject(object.Kind, object.Schema, object.Name) != object {
			f.add(object.Name)
		}
	}
	return f
}

// checkDependents handles the views and the triggers that use what the statement has changed since before.
func (e *execution) checkDependents(before *catalog.Catalog, change viewChange, rename *pg_query.RenameStmt) error {
	for previous := before; previous != e.Catalog; {
		names := listChangedNames(previous, e.Catalog)
		if previous = e.Catalog; names.isEmpty() {
			break
		}
		for _, object := range e.Catalog.ListObjects(catalog.ViewObject) {
			isChanged := before.FindObject(object.Kind, object.Schema, object.Name) != object
			if (isChanged || e.mayUse(object.View.Query, names)) && !e.keepsMeaning(before, object.View) {
				if err := cmp.Or(e.checkDefinitionCount(), e.removeView(object, change)); err != nil {
					return err
				}
			}
			if err := e.checkDefinitionCount(); err != nil {
				return err
			}
		}
		if err := e.followRelations(before, names, change.cascades, rename); err != nil {
			return err
		}
	}
	return nil
}

// keepsMeaning reports whether the query of view has the same inputs, routines and result types in e.Catalog as in before.
func (e *execution) keepsMeaning(before *catalog.Catalog, view *catalog.View) bool {
	// An error beside a description is in the body of a routine, which depends on nothing.
	current, _ := e.bindView(e.Catalog, view)
	query := parseStoredQuery(view.Query)
	if current.View == nil || !hasSameInterface(current.View, view) || len(e.listLostRelations(before, query)) > 0 {
		return false
	}
	// A built-in function takes over the calls of a dropped routine.
	return !slices.ContainsFunc(listCalls(query), func(call *pg_query.FuncCall) bool {
		schema, name, _ := splitName(call.Funcname)
		routine := before.FindRoutine(schema, name)
		return routine != nil && e.Catalog.FindRoutine(schema, name) == nil && e.callsRoutine(before, view, routine)
	})
}

func listCalls(s storedText) (calls []*pg_query.FuncCall) {
	parser.Walk(s.tree, func(message proto.Message) bool {
		if call, isCall := message.(*pg_query.FuncCall); isCall {
			calls = append(calls, call)
		}
		return true
	})
	return calls
}

// callsRoutine reports whether the query of view is bound to routine in c.
func (e *execution) callsRoutine(c *catalog.Catalog, view *catalog.View, routine *catalog.Routine) bool {
	description, _ := e.bindView(c, view) // it has the calls up to an error
	return slices.ContainsFunc(description.Calls, func(call plan.RoutineCall) bool { return c.FindRoutine(call.Schema, call.Name) == routine })
}

// isCallingInCondition reports whether the WHEN clause of trigger, a trigger of t, calls routine.
func (e *execution) isCallingInCondition(t *catalog.Table, trigger catalog.Trigger, routine *catalog.Routine) bool {
	names := &nameFilter{}
	if names.add(routine.Name); e.ctx.ClusterVersion < 5 || !e.mayUse(trigger.Condition, names) {
		return false
	}
	relation := parser.FormatName(t.Schema) + "." + parser.FormatName(t.Name)
	query := "SELECT " + trigger.Condition + "\nFROM " + relation + ` AS "old", ` + relation + ` AS "new"`
	return e.callsRoutine(e.Catalog, &catalog.View{Query: query, TimeZone: trigger.TimeZone, ClusterVersion: trigger.ClusterVersion}, routine)
}

// listLostRelations returns the literals of s that name a relation in before, and none in e.Catalog.
func (e *execution) listLostRelations(before *catalog.Catalog, s storedText) []*pg_query.A_Const {
	return slices.DeleteFunc(s.listRelationLiterals(), func(literal *pg_query.A_Const) bool {
		schema, name := parser.SplitQualifiedName(literal.GetSval().Sval)
		return !before.HasRelation(schema, name) || e.Catalog.HasRelation(schema, name)
	})
}

// followRelations applies rename to the literals of the WHEN clauses. If it is nil, the relations that they have lost were dropped.
func (e *execution) followRelations(before *catalog.Catalog, names *nameFilter, cascades bool, rename *pg_query.RenameStmt) error {
	for _, t := range e.Catalog.ListTables() {
		for _, trigger := range t.Triggers {
			if !e.mayUse(trigger.Condition, names) {
				continue
			}
			condition := parseStoredExpression(trigger.Condition)
			lost := e.listLostRelations(before, condition)
			if len(lost) == 0 {
				continue
			}
			edited, edits := e.Catalog.GetTable(t.ID).Clone(), map[int32]textEdit{}
			if rename != nil {
				for _, literal := range lost {
					schema, _ := parser.SplitQualifiedName(literal.GetSval().Sval)
					name := strings.TrimPrefix(parser.FormatName(cmp.Or(schema, catalog.PublicSchema))+"."+parser.FormatName(rename.Newname), catalog.PublicSchema+".")
					edits[literal.Location] = textEdit{1, parser.QuoteString(name)}
				}
				edited.Triggers[edited.FindTrigger(trigger.Name)].Condition = condition.applyEdits(edits)
			} else if err := e.dropDependentTriggers(edited, cascades, "relation "+lost[0].GetSval().Sval,
				func(other catalog.Trigger) bool { return other.Name == trigger.Name }); err != nil {
				return err
			}
			if err := e.saveTable(edited); err != nil {
				return err
			}
		}
	}
	return nil
}

// qualifyBuiltinCalls precedes the creation of routine. It adds pg_catalog to the stored calls that routine would take over.
func (e *execution) qualifyBuiltinCalls(routine *catalog.Routine) {
	if e.ctx.ClusterVersion < 5 || routine.Schema != catalog.PublicSchema || !plan.IsOverridableFunction(routine.Name) {
		return
	}
	names := &nameFilter{}
	names.add(routine.Name)
	qualify := func(text string, parse func(string) storedText) string {
		if !e.mayUse(text, names) {
			return text
		}
		e.ctx.DefinitionCount += len(text) / compiledBytesPerVisit
		stored, edits := parse(text), map[int32]textEdit{}
		for _, call := range listCalls(stored) {
			if schema, name, _ := splitName(call.Funcname); name == routine.Name && cmp.Or(schema, catalog.PublicSchema) == catalog.PublicSchema {
				edits[call.Location] = textEdit{len(call.Funcname), "pg_catalog." + parser.FormatName(name)}
			}
		}
		return stored.applyEdits(edits)
	}
	for _, object := range e.Catalog.ListObjects(catalog.ViewObject) {
		if query := qualify(object.View.Query, parseStoredQuery); query != object.View.Query {
			e.editView(object).Query = query
		}
	}
	for _, t := range e.Catalog.ListTables() {
		edited := t.Clone()
		for i, trigger := range t.Triggers {
			if edited.Triggers[i].Condition = qualify(trigger.Condition, parseStoredExpression); edited.Triggers[i].Condition != trigger.Condition {
				e.change.PutTable(edited)
			}
		}
	}
}

// hideAppendedColumns precedes the replacement of object, a view, by one with more columns. The views that read it do not see those.
func (e *execution) hideAppendedColumns(object *catalog.Object) {
	for _, reader := range e.Catalog.ListObjects(catalog.ViewObject) {
		if _, isHidden := reader.View.InputColumnCounts[object.OID]; !isHidden && slices.Contains(reader.View.InputViewOIDs, object.OID) {
			counts := map[uint32]int{object.OID: len(object.View.Columns)}
			maps.Copy(counts, reader.View.InputColumnCounts)
			e.editView(reader).InputColumnCounts = counts
		}
	}
}

// editView adds a copy of object to the change, and returns its view.
func (e *execution) editView(object *catalog.Object) *catalog.View {
	edited := *object
	edited.View = new(*object.View)
	e.change.PutObject(&edited)
	return edited.View
}
