package erasure

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Two tables are related if one may have replaced the other since a retained backup. That is evidence neither that they have
// the same subjects nor that they do not, so a holder in a related table makes an erasure ask, and only an answer selects it.

// ListRelatedSubjects returns request.Subject, and then its key in each related table. backups has the tables of each retained backup.
func ListRelatedSubjects(c *catalog.Catalog, request holder.Request, backups [][]catalog.BackupTable) []holder.Subject {
	subjects := append([]holder.Subject{request.Subject}, request.Related...)
	named, _ := c.FindLastSummary(catalog.TableSummary{TableIdentity: catalog.TableIdentity(request.Subject.Table), Name: request.TableName})
	return appendSubjects(c, subjects, listRelatedTables(c, named, backups), request)
}

// listRelatedTables may list a table twice, and may list named.
func listRelatedTables(c *catalog.Catalog, named catalog.TableSummary, backups [][]catalog.BackupTable) (related []catalog.TableSummary) {
	predecessors, names := c.FindPossiblePredecessors(named), append(c.ListFormerNames(named.TableIdentity), named.Name)
	for _, tables := range backups {
		for _, t := range tables {
			if t.TableIdentity == named.TableIdentity {
				names = append(append(names, t.Name), t.FormerNames...)
				for _, identity := range t.Predecessors {
					predecessors[identity] = true
				}
			}
		}
	}
	isPredecessor := func(identity catalog.TableIdentity) bool { return predecessors[identity] }
	isSharedName := func(name string) bool { return slices.Contains(names, name) }
	for _, tables := range backups {
		for _, t := range tables {
			if last, isLive := c.FindLastSummary(t.TableSummary); isLive && last.Name == t.Name {
				continue // the cluster keeps this table beside the named one, and so does a restore
			}
			// The history of c says nothing about the names that another cluster or an earlier release has given.
			hasSharedName := t.Name == named.Name || !c.IsNameRecorded(t.TableSummary) && (isSharedName(t.Name) || slices.ContainsFunc(t.FormerNames, isSharedName))
			if predecessors[t.TableIdentity] || hasSharedName || slices.ContainsFunc(t.Predecessors, isPredecessor) || c.MayBeReplacedBeforeHistory(tables, t, predecessors) {
				related = append(related, t.TableSummary)
			}
		}
	}
	// A table that no backup has may own backed-up rows through a later subject key.
	return append(related, c.ListDroppedTablesIn(predecessors)...)
}

// listLivePredecessors returns the live tables that named may have replaced since a growing one of backups. The ledger lists such
// a table only once its first value is archived.
func listLivePredecessors(c *catalog.Catalog, named catalog.TableSummary, backups []catalog.BackupSummary) (related []catalog.TableSummary) {
	if c.ClusterVersion < 5 || !slices.ContainsFunc(backups, catalog.BackupSummary.IsGrowing) {
		return nil
	}
	predecessors := c.FindPossiblePredecessors(named)
	for _, live := range c.ListTables() {
		if live.GetIdentity() == named.TableIdentity || !predecessors[live.GetIdentity()] {
			continue
		}
		summary := live.GetSummary()
		hasKeptName := func(t catalog.BackupTable) bool {
			return t.TableIdentity == summary.TableIdentity && t.Name == summary.Name && slices.Equal(t.FormerNames, c.ListFormerNames(t.TableIdentity))
		}
		if slices.ContainsFunc(backups, func(b catalog.BackupSummary) bool {
			return b.IsGrowing() && !slices.ContainsFunc(c.ListCachedTables(b), hasKeptName)
		}) {
			related = append(related, summary)
		}
	}
	return related
}

// appendSubjects appends the keys of request in each of tables, unless subjects has them already.
func appendSubjects(c *catalog.Catalog, subjects []holder.Subject, tables []catalog.TableSummary, request holder.Request) []holder.Subject {
	for _, t := range tables {
		for _, key := range listKeys(c, request, t) {
			if subject := newSubject(t, key); !slices.Contains(subjects, subject) {
				subjects = append(subjects, subject)
			}
		}
	}
	return subjects
}

func listBackupTables(c *catalog.Catalog, backups []catalog.BackupSummary) (tables [][]catalog.BackupTable) {
	for _, backup := range backups {
		// An earlier summary has no identities.
		if backup.StartedAt != 0 {
			tables = append(tables, c.ListCachedTables(backup))
		}
	}
	return tables
}

func decodeKey(request holder.Request) value.Value {
	r := codec.NewReader([]byte(request.KeyValue))
	return value.Decode(&r)
}

// convertKeyByLabel is ConvertKey, except that it finds an enum key by its label if c knows the labels of t.
func convertKeyByLabel(c *catalog.Catalog, id value.Value, t catalog.TableSummary) (value.Value, bool) {
	labels := c.ListKeyLabels(t)
	if labels == nil {
		return ConvertKey(id, t)
	}
	key, err := table.ConvertToLabel(id, labels)
	return key, err == nil
}

// ConvertKey returns false if no key of t equals id. A migration may have changed the type of the key, so id also
// matches by its text.
func ConvertKey(id value.Value, t catalog.TableSummary) (value.Value, bool) {
	if t.KeyKind == value.Unknown {
		return value.Null, false
	}
	env := &builtin.Environment{TimeZone: time.UTC}
	key, err := table.ConvertSubjectID(env, id, t.KeyKind)
	if err != nil {
		key, err = table.ConvertSubjectID(env, value.NewText(id.FormatText(time.UTC)), t.KeyKind)
	}
	return key, err == nil
}
