package catalog

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// BackupRelation is the relation of home txn.Global that lists the backups which the cluster purges. A row starts with the
// backup's name, and ends with a BackupSummary. Package backup defines the fields in between.
const BackupRelation txn.RelationID = 34

// restoreTimeField is the field that is 0 unless the backup is inherited.
const restoreTimeField = 3

// ContinuousBackupState is the value of the field stateField while the nodes append changes to the backup.
const ContinuousBackupState, stateField = 3, 4

// BackupSummaryField is the first field of the summary.
const BackupSummaryField = 5

// BackupSummary is what transactions know of a backup.
type BackupSummary struct {
	Name, ID string
	// IsInherited means that an earlier cluster took the backup.
	IsInherited bool
	// mayHaveChanges means that the backup is continuous, or is inherited and so may have been.
	mayHaveChanges bool
	// StartedAt is no later than the backup's position, and equals its time if the backup is inherited. It is 0 if the row predates program version 3.
	StartedAt txn.Time
	// tables is one field of JSON, or a field for each table's name if StartedAt is 0.
	tables row.Row
	// unfilledFields is the JSON of AppendUnfilledFields, or nil if they are unknown.
	unfilledFields []byte
}

// IsGrowing reports whether the cluster appends its changes to b.
func (b BackupSummary) IsGrowing() bool { return b.mayHaveChanges && !b.IsInherited }

// TableField is a Column.Field of a table.
type TableField struct {
	OriginalID txn.RelationID
	Number     int
}

// BackupTable is a table of a backup.
type BackupTable struct {
	TableSummary
	FieldCount        int
	HasPersonalColumn bool `json:",omitempty"`
	// HasSubjects means that its rows belong to no other table's, and that their erasure reaches a personal column.
	HasSubjects bool `json:",omitempty"`
	// DeclaredAt is the result of FindDeclarationTime.
	DeclaredAt txn.Time `json:",omitempty"`
	// TruncatedAt is the time of its last event TableTruncated, or 0.
	TruncatedAt txn.Time `json:",omitempty"`
	// OwnerColumn is the name of the column of its owner link, or "".
	OwnerColumn string `json:",omitempty"`
	// SharedFields maps the names of its shared columns to their fields, if HasSubjects is set.
	SharedFields map[string]int `json:",omitempty"`
	// Predecessors holds the other tables that FindPossiblePredecessors returns for it.
	Predecessors []TableIdentity `json:",omitempty"`
	// FormerNames is the result of ListFormerNames.
	FormerNames []string `json:",omitempty"`
}

// MayHaveValues reports whether t, or a table that belongs to it as a subject, has a personal column.
func (t BackupTable) MayHaveValues() bool { return t.HasPersonalColumn || t.HasSubjects }

// hasSubjects returns BackupTable.HasSubjects.
func (c *Catalog) hasSubjects(t *Table) bool {
	return c.appendLinks(nil, t) == nil && c.ErasesPersonalColumn(t)
}

// ListTablesReplacedDuring returns the tables with subjects that have lost their name while b was growing. Its changes may have
// their values, although its summary lacks them.
func (c *Catalog) ListTablesReplacedDuring(b BackupSummary) (tables []BackupTable) {
	for i := 0; i < len(c.history) && b.IsGrowing(); i++ {
		if event := &c.history[i]; (event.Kind == TableRenamed || event.Kind == TableDropped) && event.HasValues && event.Time >= b.StartedAt {
			tables = append(tables, BackupTable{TableSummary: event.Table, HasSubjects: true})
		}
	}
	return tables
}

// ListBackupTables returns the tables of a backup that has the catalog c.
func (c *Catalog) ListBackupTables() (tables []BackupTable) {
	for _, t := range c.sortedTables {
		backedUp := BackupTable{
			TableSummary: c.SummarizeTable(t), FieldCount: t.FieldCount, HasPersonalColumn: t.HasPersonalColumn(),
			HasSubjects: c.hasSubjects(t), DeclaredAt: c.FindDeclarationTime(t.GetIdentity()),
			FormerNames: c.ListFormerNames(t.GetIdentity()),
		}
		if owner, ownerColumn := c.FindOwner(t); owner != nil {
			backedUp.OwnerColumn = t.Columns[ownerColumn].Name
		}
		if backedUp.HasSubjects {
			backedUp.SharedFields = map[string]int{}
			for _, column := range t.Columns {
				if column.Field >= 0 && !column.Type.IsPersonal {
					backedUp.SharedFields[column.Name] = column.Field
				}
			}
		}
		backedUp.TruncatedAt = slices.Max(append(c.ListEventTimes(TableTruncated, t.GetIdentity()), 0))
		predecessors := c.FindPossiblePredecessors(backedUp.TableSummary)
		delete(predecessors, backedUp.TableIdentity)
		backedUp.Predecessors = slices.SortedFunc(maps.Keys(predecessors), func(a, b TableIdentity) int { return cmp.Compare(a.OriginalID, b.OriginalID) })
		tables = append(tables, backedUp)
	}
	return tables
}

// AppendBackupSummary completes a row of BackupRelation.
func AppendBackupSummary(stored row.Row, startedAt txn.Time, tables []BackupTable) row.Row {
	return stored.AppendInt(int64(startedAt)).AppendString(string(encodeDefinition(tables)))
}

// AppendUnfilledFields adds to stored, a row of BackupRelation, the fields that are NULL or absent in some row of its backup.
// It returns stored if that has no summary, or has them already.
func AppendUnfilledFields(stored row.Row, fields []TableField) row.Row {
	if summary := DecodeBackupSummary(stored); summary.StartedAt == 0 || summary.unfilledFields != nil {
		return stored
	}
	return slices.Clip(stored).AppendString(string(encodeDefinition(fields)))
}

// ListBackups returns the summaries in store.
func ListBackups(store kv.Store) (backups []BackupSummary, err error) {
	err = store.Scan(txn.NewPrefixSpan(txn.NewKey(txn.Global, BackupRelation)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		backups = append(backups, DecodeBackupSummary(stored))
		return true, nil
	})
	return backups, err
}

// ListBackupNames returns the distinct names of backups, sorted.
func ListBackupNames(backups []BackupSummary) (names []string) {
	for _, backup := range backups {
		names = append(names, backup.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// FindMaxBackupStart returns the greatest of minimum and the StartedAt of backups.
func FindMaxBackupStart(backups []BackupSummary, minimum txn.Time) txn.Time {
	for _, backup := range backups {
		minimum = max(minimum, backup.StartedAt)
	}
	return minimum
}

// FindMinChangeTime returns the lowest holder.Insertion.Time of a holder that only the changes of one of backups may have. It
// returns txn.NoDeadline if none has changes.
func FindMinChangeTime(backups []BackupSummary) txn.Time {
	minTime := txn.NoDeadline
	for _, backup := range backups {
		if backup.mayHaveChanges {
			minTime = min(minTime, backup.StartedAt)
		}
	}
	return minTime
}

// SelectBackups returns the inherited backups whose positions are at times.
func SelectBackups(backups []BackupSummary, times []txn.Time) (selected []BackupSummary) {
	for _, backup := range backups {
		if slices.Contains(times, backup.StartedAt) {
			selected = append(selected, backup)
		}
	}
	return selected
}

// DecodeBackupSummary decodes a row of BackupRelation.
func DecodeBackupSummary(stored row.Row) BackupSummary {
	var name, field row.Field
	stored.DecodeNext(&name).DecodeNext(&field)
	summary := BackupSummary{Name: string(name.Bytes), ID: string(field.Bytes), tables: stored}
	for number := range BackupSummaryField {
		if summary.tables = summary.tables.DecodeNext(&field); number == restoreTimeField {
			summary.IsInherited = field.Int != 0
		} else if number == stateField {
			summary.mayHaveChanges = summary.IsInherited || field.Int == ContinuousBackupState
		}
	}
	if rest := summary.tables.DecodeNext(&field); field.Tag == row.TagInt {
		summary.StartedAt, summary.tables = txn.Time(field.Int), rest
		if last := rest.DecodeNext(&field); len(last) > 0 {
			last.DecodeNext(&field)
			summary.tables, summary.unfilledFields = rest[:len(rest)-len(last)], field.Bytes
		}
	}
	return summary
}

// ListTables returns the tables of b. They have only a Name if b.StartedAt is 0.
func (b BackupSummary) ListTables() (tables []BackupTable) {
	var field row.Field
	for rest := b.tables; len(rest) > 0; {
		if rest = rest.DecodeNext(&field); b.StartedAt == 0 {
			tables = append(tables, BackupTable{TableSummary: TableSummary{Name: string(field.Bytes)}})
		} else {
			_ = json.Unmarshal(field.Bytes, &tables) // AppendBackupSummary has encoded it
		}
	}
	return tables
}

// backupTableCache holds the results of BackupSummary.ListTables by their encoding, which backups share until DDL runs.
type backupTableCache struct {
	mutex  sync.Mutex
	tables map[string][]BackupTable
}

// ListCachedTables is b.ListTables for a caller that runs once for each row. The caller must not modify the list.
func (c *Catalog) ListCachedTables(b BackupSummary) []BackupTable {
	cache := &c.backupTables
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	tables, isCached := cache.tables[string(b.tables)]
	if !isCached {
		if cache.tables == nil {
			cache.tables = map[string][]BackupTable{}
		}
		tables = b.ListTables()
		cache.tables[string(b.tables)] = tables
	}
	return tables
}

// HasBackedUpValues reports whether b may have personal values in t, in a table that belongs to it, or in a dropped
// table without a link that t may have replaced.
func (c *Catalog) HasBackedUpValues(b BackupSummary, t *Table) bool {
	erased := c.ListErasedTables(t)
	return slices.ContainsFunc(c.ListCachedTables(b), func(found BackupTable) bool {
		if found.HasSubjects && c.identities[found.TableIdentity] == nil {
			return c.FindPossiblePredecessors(t.GetSummary())[found.TableIdentity]
		}
		return found.HasPersonalColumn && slices.ContainsFunc(erased, func(other *Table) bool { return other.GetIdentity() == found.TableIdentity })
	})
}

// LacksOwnerColumn reports whether t has an owner link, and b may have values of its rows without the column of that link.
func (c *Catalog) LacksOwnerColumn(b BackupSummary, t *Table) bool {
	owner, ownerColumn := c.FindOwner(t)
	if owner == nil {
		return false
	}
	link := DroppedLink{Child: t.GetIdentity(), OwnerField: t.Columns[ownerColumn].Field}
	earlier := c.ListEarlierRestores(link)
	isDiverged := slices.ContainsFunc(earlier, func(p RestorePoint) bool { return p.BackupTime < b.StartedAt && b.StartedAt < p.RestoredAt })
	needsName := b.IsInherited && c.PredatesHistory(link.Child) && !slices.Contains(c.ListRestoredTimes(), b.StartedAt)
	hasField := slices.ContainsFunc(c.ListCachedTables(b), func(found BackupTable) bool {
		return found.TableIdentity == link.Child && found.FieldCount > link.OwnerField &&
			(!needsName || found.OwnerColumn == t.Columns[ownerColumn].Name)
	})
	return (isDiverged || !hasField) && c.HasBackedUpValues(b, t)
}

// PrecedesOwnerLink reports whether b may have values of the rows of t from before the last declaration of its link.
func (c *Catalog) PrecedesOwnerLink(b BackupSummary, t *Table) bool {
	return c.HasBackedUpValues(b, t) && slices.ContainsFunc(c.ListCachedTables(b), func(found BackupTable) bool {
		return found.TableIdentity == t.GetIdentity() && found.DeclaredAt != c.FindDeclarationTime(found.TableIdentity)
	})
}

// IsFilled reports whether every row of t in b is known to have a value in column.
func (b BackupSummary) IsFilled(t *Table, column *Column) bool {
	var unfilled []TableField
	return json.Unmarshal(b.unfilledFields, &unfilled) == nil && !slices.Contains(unfilled, TableField{t.GetIdentity().OriginalID, column.Field})
}
