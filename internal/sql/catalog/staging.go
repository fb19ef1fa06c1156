package catalog

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// Stage is a schema change that is in the global log and not yet in effect, because it needs work on
// homed rows, which no global transaction can touch. It is later published or discarded as a whole.
// There is at most one, and no other change of the catalog commits meanwhile.
type Stage struct {
	ID int64
	// IsSinceVersion3 is false for a change that a program before version 3 has staged. Logged programs depend on the
	// versions of its locked tables.
	IsSinceVersion3 bool `json:",omitempty"`
	// StartedAt is now() of the change's transaction, or 0 before version 3.
	StartedAt txn.Time `json:",omitempty"`
	// Home is the region of the gateway that coordinates the change.
	Home txn.Home
	// Expiry is when the change may be discarded, unless its gateway has renewed it.
	Expiry txn.Time
	// HasHomedRecord means that a record of homed rows, and not the publication, decides the outcome.
	HasHomedRecord bool
	// BaseVersion is the version of the catalog that Writes apply to.
	BaseVersion Version
	Writes      []workspace.Write
	// LockedTables lists the tables that the homed record uses. It only reads the global ones.
	LockedTables []txn.RelationID

	// Base is the catalog without the change, and Next is Base with Writes.
	Base, Next *Catalog `json:"-"`
}

// GetDecisionHome returns the home of the row that says whether s is running, committed or failed. In world, the majority
// side of any cut can read it.
func (s *Stage) GetDecisionHome(world txn.Home) txn.Home {
	if s.IsSinceVersion3 {
		return world
	}
	return s.Home
}

// MayStageTransaction reports whether a transaction that started at startedAt, at a gateway of home, may be that of the
// staged change of c. Its position in the serial order is its publication, although its rows commit before.
func (c *Catalog) MayStageTransaction(home txn.Home, startedAt txn.Time) bool {
	stage := c.Stage
	return stage != nil && stage.HasHomedRecord && stage.Home == home && (!stage.IsSinceVersion3 || stage.StartedAt == startedAt)
}

// HasWritingStage reports whether c has a staged change that writes rows of tables, which are its locked and its new ones.
func (c *Catalog) HasWritingStage() bool {
	return c.Stage != nil && (c.Stage.HasHomedRecord || slices.ContainsFunc(c.sortedTables, func(t *Table) bool { return t.IsLocked }))
}

const stageConstraint = "domicile.schema_change"

// NewLockedError returns the 55P03 of a statement that needs object while a staged change holds it.
func NewLockedError(object string) error {
	err := sqlerr.New(sqlerr.LockNotAvailable, "%s is locked by a schema change in progress", object)
	err.Constraint = stageConstraint
	return err
}

// IsLockedError reports whether err is from NewLockedError.
func IsLockedError(err error) bool {
	return sqlerr.HasCode(err, sqlerr.LockNotAvailable) && IsStagedError(err)
}

// MarkStagedError returns a copy of failure for which IsStagedError is true.
func MarkStagedError(failure *sqlerr.Error) error {
	marked := *failure
	marked.Constraint = stageConstraint
	return &marked
}

// IsStagedError reports whether err is due to a staged change, and so may end with it.
func IsStagedError(err error) bool {
	failure, isSQL := errors.AsType[*sqlerr.Error](err)
	return isSQL && !failure.IsRaised && failure.Constraint == stageConstraint
}

// NewLockedError returns the error of a statement that must wait for a staged change of t.
func (t *Table) NewLockedError() error { return NewLockedError(`table "` + t.Name + `"`) }

// CheckUnlocked fails if a staged change has locked t.
func (t *Table) CheckUnlocked() error {
	if t.IsLocked {
		return t.NewLockedError()
	}
	return nil
}

// CheckWritable fails if a staged change excludes writes to t.
func (t *Table) CheckWritable() error {
	if t.IsWriteLocked {
		return t.NewLockedError()
	}
	return nil
}

// CheckUnstaged fails while c has a staged change or is being restored.
func (c *Catalog) CheckUnstaged() error {
	if c.RestoreID != "" {
		return newRestoringError()
	}
	if c.Stage != nil {
		return NewLockedError("the schema")
	}
	return nil
}

// SaveStage stages a change in store, which holds c.
func (c *Catalog) SaveStage(store kv.Store, stage *Stage) error {
	return saveHeader(store, c.Version, header{NextID: c.nextID, Stage: stage})
}

func saveHeader(store kv.Store, previous Version, state header) error {
	definition := encodeDefinition(state)
	return store.Put(headerKey, encodeRow(computeNextVersion(previous, []definitionWrite{{headerKey, definition}}), definition))
}

// FinishStage publishes or discards the staged change of c, which store holds.
func (c *Catalog) FinishStage(store kv.Store, publishes bool) error {
	result, next := c.Stage.Base, c.Stage.Next
	if publishes {
		result = next
		if err := applyWrites(store, c.Stage.Writes); err != nil {
			return err
		}
		for index := range next.validations {
			if err := store.Put(newValidationKey(index), nil); err != nil {
				return err
			}
		}
	}
	// The IDs and fields of a discarded change may be in rows, so they stay allocated.
	change, stagedTables := result.NewChange(), maps.Clone(next.tables)
	for _, validation := range next.validations {
		// The steps of a table that the change truncates or drops have used the fields of its last validation.
		if id := validation.Table.ID; next.tables[id] == nil && c.ClusterVersion >= 5 {
			stagedTables[id] = validation.Table
		}
	}
	for _, t := range result.sortedTables {
		if staged := stagedTables[t.ID]; t.HasPendingWork() {
			change.PutTable(t.Publish())
		} else if staged != nil && staged.FieldCount > t.FieldCount {
			t = t.Clone()
			t.FieldCount = staged.FieldCount
			change.PutTable(t)
		}
	}
	result, err := change.Save(store)
	if err != nil {
		return err
	}
	return saveHeader(store, max(c.Version, result.Version), header{NextID: next.nextID})
}

func applyWrites(store kv.Store, writes []workspace.Write) error {
	for _, write := range writes {
		if err := store.Put(write.Key, write.Row); err != nil {
			return err
		}
	}
	return nil
}

// loadStage returns the catalog that other transactions see while stage is in store: base, in which
// each table with pending work enforces it or is locked.
func loadStage(store kv.Store, base *Catalog, stage *Stage) (*Catalog, error) {
	buffer := workspace.NewBuffer(store)
	err := applyWrites(buffer, stage.Writes)
	if err == nil {
		stage.Next, err = Load(buffer)
	}
	if err != nil {
		return nil, err
	}
	change, locked := base.NewChange(), slices.Clone(stage.LockedTables)
	for index, next := range stage.Next.ListPendingWork() {
		staged := stage.Next
		if index < len(staged.validations) {
			staged = staged.BuildValidationCatalog(staged.validations[index])
		}
		if current := cmp.Or(change.tables[next.ID], base.tables[next.ID]); current != nil {
			if enforcing := buildEnforcingTable(base, staged, current, next); enforcing != nil {
				change.PutTable(enforcing)
				continue
			}
		}
		locked = slices.Concat(locked, []txn.RelationID{next.ID, next.CopiedFrom}, next.ListValidatingParents())
	}
	// A change feed sends the truncations of locked tables at the start of the stage, and the others at its end. A consumer with
	// foreign keys needs them in one message.
	if truncated := listTruncatedTables(base, stage.Next); base.ClusterVersion >= 5 &&
		slices.ContainsFunc(truncated, func(id txn.RelationID) bool { return slices.Contains(locked, id) }) {
		locked = append(locked, truncated...)
	}
	for _, id := range locked {
		t := base.tables[id]
		if t == nil {
			continue
		}
		if stage.IsSinceVersion3 {
			// The staged foreign keys stay, so that a write to a table that they reference meets the lock.
			t = cmp.Or(change.tables[id], t)
		}
		t = t.Clone()
		t.IsWriteLocked = stage.IsSinceVersion3 && t.Kind == Global
		t.IsLocked = !t.IsWriteLocked
		change.PutTable(t)
	}
	visible := change.Preview()
	visible.Version, visible.Stage = base.Version, stage
	base.Version, stage.Base = stage.BaseVersion, base
	return visible, nil
}

// listTruncatedTables returns the tables of base that have another ID in next.
func listTruncatedTables(base, next *Catalog) (ids []txn.RelationID) {
	for _, t := range base.sortedTables {
		if replacement := next.FindTableByIdentity(t.GetIdentity()); replacement != nil && replacement.ID != t.ID {
			ids = append(ids, t.ID)
		}
	}
	return ids
}

// ListValidatingParents returns the tables that the pending work of t reads.
func (t *Table) ListValidatingParents() (parents []txn.RelationID) {
	for _, key := range t.ForeignKeys {
		if key.IsValidating {
			parents = append(parents, key.Parent)
		}
	}
	return parents
}
