package catalog

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Change collects the edits of one DDL statement. It takes ownership of the definitions passed to it.
type Change struct {
	base   *Catalog
	nextID txn.RelationID
	// A nil element drops the object.
	tables    map[txn.RelationID]*Table
	routines  map[qualifiedName]*Routine
	sequences map[qualifiedName]*Sequence
	roles     map[string]*Role
	objects   map[string]*Object
	// events extends the history.
	events []HistoryEvent
	// validations extends those of base.
	validations []*DroppedValidation
}

// EstimatePassCost returns the work of copying or checking all of c, in tables. Each other object takes a fraction of that.
// Stored definitions hold a sum of these results, so one must count only the roles that its program sees.
func (c *Catalog) EstimatePassCost(isBeforeVersion4 bool) int {
	const objectsPerTable = 8
	roleCount := len(c.roles)
	if isBeforeVersion4 {
		roleCount = len(c.ListVisibleRoles(true))
	}
	return len(c.tables) + (len(c.indexOwners)+len(c.sequences)+len(c.routines)+roleCount+len(c.objects))/objectsPerTable
}

// NewChange starts a change to c. It never modifies c.
func (c *Catalog) NewChange() *Change {
	return &Change{base: c, nextID: c.nextID, roles: map[string]*Role{}, objects: map[string]*Object{}, sequences: map[qualifiedName]*Sequence{}, tables: map[txn.RelationID]*Table{}, routines: map[qualifiedName]*Routine{}}
}

// AllocateID returns an unused relation ID.
func (ch *Change) AllocateID() txn.RelationID {
	ch.nextID++
	return ch.nextID - 1
}

// PutTable adds or replaces a table.
func (ch *Change) PutTable(table *Table) { ch.tables[table.ID] = table }

// DropTable removes a table. The caller removes the foreign keys that reference it.
func (ch *Change) DropTable(id txn.RelationID) { ch.tables[id] = nil }

// PutRoutine adds or replaces a routine.
func (ch *Change) PutRoutine(routine *Routine) {
	ch.routines[qualifyName(routine.Schema, routine.Name)] = routine
}

// DropRoutine removes a routine.
func (ch *Change) DropRoutine(schema, name string) { ch.routines[qualifyName(schema, name)] = nil }

// Save writes the change to store, which holds the base catalog, and returns the new catalog.
func (ch *Change) Save(store kv.Store) (*Catalog, error) {
	if len(ch.roles)+len(ch.objects)+len(ch.tables)+len(ch.sequences)+len(ch.routines)+len(ch.events)+len(ch.validations) == 0 {
		return ch.base, nil
	}
	if err := ch.base.CheckUnstaged(); err != nil {
		return nil, err
	}
	next, writes := ch.build()
	if next.Version < ch.base.Version {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "the catalog has reached its limit of %d changes", ch.base.Version>>versionHashBits)
	}
	for _, write := range writes {
		var stored row.Row
		if write.definition != nil {
			stored = encodeRow(next.Version, write.definition)
		}
		if err := store.Put(write.key, stored); err != nil {
			return nil, err
		}
	}
	return next, nil
}

// Preview returns the catalog that Save would return, so that a definition can be validated first.
func (ch *Change) Preview() *Catalog {
	next, _ := ch.build()
	return next
}

// definitionWrite is a row to write, or to delete if definition is nil.
type definitionWrite struct {
	key        txn.Key
	definition []byte
}

func (ch *Change) build() (*Catalog, []definitionWrite) {
	for _, id := range slices.Sorted(maps.Keys(ch.tables)) {
		ch.touchParents(ch.base.tables[id])
		ch.touchParents(ch.tables[id])
	}
	writes := []definitionWrite{{headerKey, encodeDefinition(header{NextID: ch.nextID})}}
	for _, id := range slices.Sorted(maps.Keys(ch.tables)) {
		writes = append(writes, newWrite(newTableKey(id), ch.tables[id]))
	}
	for _, name := range slices.SortedFunc(maps.Keys(ch.routines), qualifiedName.compare) {
		writes = append(writes, newWrite(newRoutineKey(name), ch.routines[name]))
	}
	for _, name := range slices.SortedFunc(maps.Keys(ch.sequences), qualifiedName.compare) {
		writes = append(writes, newWrite(newSequenceKey(name), ch.sequences[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(ch.roles)) {
		writes = append(writes, newWrite(newRoleKey(name), ch.roles[name]))
	}
	for _, key := range slices.Sorted(maps.Keys(ch.objects)) {
		writes = append(writes, newWrite(txn.Key(key), ch.objects[key]))
	}
	for i, event := range ch.events {
		writes = append(writes, newWrite(newHistoryKey(len(ch.base.history)+i), &event))
	}
	for i, validation := range ch.validations {
		writes = append(writes, newWrite(newValidationKey(len(ch.base.validations)+i), validation))
	}
	version := computeNextVersion(ch.base.Version, writes)
	next := &Catalog{
		Version:   version,
		nextID:    ch.nextID,
		history:   append(slices.Clip(ch.base.history), ch.events...),
		roles:     applyRoleEdits(ch.base.roles, ch.roles),
		tables:    applyEdits(ch.base.tables, ch.tables, func(table *Table) { table.Version = version }),
		objects:   applyEdits(ch.base.objects, ch.objects, func(o *Object) { o.Version = version }),
		sequences: applyEdits(ch.base.sequences, ch.sequences, func(*Sequence) {}),
		routines:  applyEdits(ch.base.routines, ch.routines, func(routine *Routine) { routine.Version = version }),
	}
	next.ClusterVersion = ch.base.ClusterVersion
	next.validations = append(slices.Clip(ch.base.validations), ch.validations...)
	var changed []*Table
	for _, id := range slices.Sorted(maps.Keys(ch.tables)) {
		if previous := ch.base.tables[id]; ch.tables[id] == nil || previous != nil && previous != ch.tables[id] {
			next.rebuildLookupMaps() // a name or a key may be gone
			return next, writes
		}
		changed = append(changed, next.tables[id])
	}
	next.buildLookupMaps(ch.base, changed)
	return next, writes
}

// touchParents adds all tables that child references, transitively, to the change. child may be nil.
func (ch *Change) touchParents(child *Table) {
	if child == nil {
		return
	}
	for _, key := range child.ForeignKeys {
		if _, isChanged := ch.tables[key.Parent]; !isChanged {
			parent := ch.base.tables[key.Parent]
			ch.tables[key.Parent] = parent
			ch.touchParents(parent)
		}
	}
}

func newWrite[T any](key txn.Key, definition *T) definitionWrite {
	if definition == nil {
		return definitionWrite{key: key}
	}
	return definitionWrite{key, encodeDefinition(definition)}
}

func computeNextVersion(previous Version, writes []definitionWrite) Version {
	var w codec.Writer
	w.PutFixed64(uint64(previous))
	for _, write := range writes {
		w.PutBytes(write.key)
		w.PutBytes(write.definition)
	}
	return (previous>>versionHashBits+1)<<versionHashBits | Version(xxhash.Sum64(w))&(1<<versionHashBits-1)
}

// applyEdits returns base with edits applied. setVersion receives a copy of each edited definition.
func applyEdits[K comparable, T any](base, edits map[K]*T, setVersion func(*T)) map[K]*T {
	result := maps.Clone(base)
	for key, definition := range edits {
		if definition == nil {
			delete(result, key)
			continue
		}
		edited := *definition
		setVersion(&edited)
		result[key] = &edited
	}
	return result
}
