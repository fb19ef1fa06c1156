package storage

import (
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// iterateReadableRows yields the homed rows in all readable blocks of the tables in rowsDirectory, including replaced versions.
func iterateReadableRows(fs vfs.FS, rowsDirectory string) iter.Seq[personal.StoredRow] {
	return func(yield func(personal.StoredRow) bool) {
		proceed := true
		for _, path := range listTables(fs, rowsDirectory) {
			_ = lsm.ScanSurvivingTable(fs, path, func(key, value []byte) { // an error means that the table has no readable block
				if !proceed || value == nil || len(key) < txn.KeyPrefixLength || txn.Key(key).GetHome() >= txn.Global {
					return
				}
				if version, locator, err := decodeStoredVersion(key, value); err == nil {
					proceed = yield(personal.StoredRow{Key: key, Row: version.Row, Locator: locator})
				}
			})
		}
	}
}
