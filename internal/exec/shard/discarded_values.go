package shard

import (
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// DiscardValues replaces the personal values of page, which has one span of the region's home, by txn.DiscardedValue, except
// in the rows for which isKept holds. It reports whether one of those has a value. found is the result of ScanNewestRows for page.
func (e *Engine) DiscardValues(page RowSelection, found []storage.KeyVersion, isKept func(txn.Key) bool) (hasKeptValue bool, _ error) {
	home := e.lockHome(e.region)
	defer home.mutex.Unlock()
	defer home.publishOutput(false)
	rows := home.rows
	for i := range found {
		key := found[i].Key
		if !found[i].Row.HasReference() {
			continue
		}
		hash := rows.log.ComputeHash(key)
		newest, err := rows.load(key, hash)
		if err != nil {
			return false, err
		}
		switch version := newest.GetVersion(); {
		case version.Personal.IsDiscarded(version.Row):
		case isKept(key):
			hasKeptValue = true
		default:
			version.Personal = personal.BuildDiscarded(version.Row)
			rows.write(key, hash, &version)
		}
	}
	rows.latch.beginWrite()
	defer rows.latch.endWrite()
	for cursor := rows.openCursor(page.Spans[0], false); cursor.current != nil; cursor.advance() {
		switch key := cursor.current.GetKey(); {
		case !page.Buckets.Contains(key.GetBucket()):
		case isKept(key):
			hasKeptValue = hasKeptValue || slices.ContainsFunc(rows.log.ListVersions(key, txn.Position{}), hasValue)
		default:
			rows.log.ErasePersonal(key, txn.Position{Era: math.MaxUint32})
		}
	}
	return hasKeptValue, nil
}

func hasValue(entry *versionlog.Entry) bool {
	version := entry.GetVersion()
	return len(version.Personal) > 0 && !version.Personal.IsDiscarded(version.Row)
}
