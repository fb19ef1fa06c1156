package legacy

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// ScanFunc visits the live rows of span.
type ScanFunc func(span txn.Span, visit func(txn.Key, row.Row)) error

// FindUncertainKeys returns a predicate on the subject keys of home in b, a backup of format 1 to 3 with the catalog backedUp and a position at
// backupTime. It reports whether the cluster, whose catalog is live, may have given the key to another subject before it wrote holder rows.
func FindUncertainKeys(live *catalog.Catalog, scan ScanFunc, home txn.Home, b catalog.BackupSummary, backedUp *catalog.Catalog, backupTime txn.Time) (func(subjectKey txn.Key) bool, error) {
	if !live.IsDescendantOf(backedUp, backupTime) {
		return func(txn.Key) bool { return true }, nil
	}
	deletedKeys, isEmptied, isLost := map[catalog.TableIdentity]DeletedKeySet{}, map[catalog.TableIdentity]bool{}, map[string]bool{}
	for _, t := range backedUp.ListTables() {
		deletedKeys[t.GetIdentity()] = DeletedKeySet{}
	}
	for _, event := range live.GetHistory()[min(len(backedUp.GetHistory()), len(live.GetHistory())):] {
		if event.Kind == catalog.TableTruncated {
			isEmptied[event.Table.TableIdentity] = true
		} else if event.Kind == catalog.LinkAdded && event.Link.OwnerField < 0 {
			// A table records no deletion while it belongs to another.
			isEmptied[event.Link.Child] = true
		}
	}
	err := scan(txn.NewPrefixSpan(txn.NewKey(home, KeyReleaseRelation)), func(key txn.Key, stored row.Row) {
		if IsKeyDeletion(key, stored) && MayFollowBackup(live, stored, b) {
			for identity, keys := range deletedKeys {
				keys.AddRow(identity, key, stored)
			}
		}
	})
	if err == nil {
		err = scan(txn.NewPrefixSpan(txn.NewKey(home, LostKeyRelation)), func(key txn.Key, _ row.Row) { isLost[string(key)] = true })
	}
	return func(subjectKey txn.Key) bool {
		identity := backedUp.GetTable(subjectKey.GetRelation()).GetIdentity()
		return isEmptied[identity] || deletedKeys[identity].ContainsKey(subjectKey) || isLost[string(BuildLostKey(identity, subjectKey))]
	}, err
}

// BuildOpenRequest returns the question that e leaves to a later erasure of its key, if IsUndecided is true or if
// another cluster repeats it.
func (e Erasure) BuildOpenRequest() holder.Request {
	reach := e.DecodeReach()
	var encodedKey codec.Writer
	reach.id.Encode(&encodedKey)
	request := holder.Request{TableName: e.SubjectTable, KeyText: e.SubjectID, KeyValue: string(encodedKey), Answer: holder.Unconfirmed}
	// An erasure of program version 1 may have no root.
	if len(reach.roots) > 0 {
		request.Subject = holder.Subject{Table: holder.Table(reach.roots[0].Table), Key: reach.roots[0].Value}
	}
	return request
}
