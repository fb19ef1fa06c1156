package backup

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/storage"
)

// An erasure names rows by key, and a restored cluster may have given a sql.LostKey to another subject than a newer
// backup. It may also have entered the same subject again. The personal values tell which, so they are compared before
// the erasure removes them.

// loadLostKeys returns the lost keys of the backup backupID that have the partition value of one of prefixes.
func (a *Agent) loadLostKeys(backupID string, prefixes []txn.Key, position txn.Position) (lostKeys []sql.LostKey, err error) {
	isLoaded := map[string]bool{}
	for _, prefix := range prefixes {
		if isLoaded[string(prefix.PartitionValue())] {
			continue
		}
		isLoaded[string(prefix.PartitionValue())] = true
		rows, err := a.Gateway.ReadSystemRows(sql.NewLostKeySpan(prefix), position)
		if err != nil {
			return nil, err
		}
		for _, found := range rows {
			if lost := sql.DecodeLostKey(found.Row); lost.BackupID == backupID {
				lostKeys = append(lostKeys, lost)
			}
		}
	}
	return lostKeys, nil
}

// listReusedKeys returns the archive.Erasure.ReusedKeys of erasure in the backup of entry. position follows classifyLostKeys.
func (a *Agent) listReusedKeys(entry registration, erasure sql.Erasure, position txn.Position) (keys [][]byte, err error) {
	if !entry.isInherited() {
		return nil, nil
	}
	lostKeys, err := a.loadLostKeys(entry.id, erasure.ListClearedKeys(), position)
	for _, lost := range lostKeys {
		if lost.ReusedAt != 0 && lost.ReusedAt <= erasure.AcknowledgedAt {
			keys = append(keys, lost.Prefix)
		}
	}
	return keys, err
}

// classifyLostKeys updates ReusedAt of the lost keys of entry that erasure, which has yet to commit, would reach. It reads
// at position, and returns a position that covers its writes.
func (a *Agent) classifyLostKeys(entry registration, erasure sql.Erasure, position txn.Position) (txn.Position, error) {
	clearedKeys := erasure.ListClearedKeys()
	lostKeys, err := a.loadLostKeys(entry.id, clearedKeys, position)
	if len(lostKeys) == 0 {
		return position, err
	}
	var cleared []storage.KeyVersion
	for _, prefix := range clearedKeys {
		rows, err := a.Gateway.ReadRowsWithValues(txn.NewPrefixSpan(prefix), position)
		if err != nil {
			return position, err
		}
		cleared = append(cleared, rows...)
	}
	var changed []sql.LostKey
	err = a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) error {
		c, _, err := loadCatalog(b)
		if err != nil {
			return err
		}
		reached, _ := erasure.TranslateReach(c, a.region)
		lostKeys = slices.DeleteFunc(lostKeys, func(lost sql.LostKey) bool { return !containsKey(reached, lost.Prefix) })
		reentered, err := findReenteredKeys(b, lostKeys, cleared)
		for _, lost := range lostKeys {
			if reusedAt := computeReuseTime(lost, cleared, reentered, erasure.AcknowledgedAt); reusedAt != lost.ReusedAt {
				lost.ReusedAt = reusedAt
				changed = append(changed, lost)
			}
		}
		return err
	})
	for i := 0; i < len(changed) && err == nil; i++ {
		_, position, err = a.Gateway.WriteWithValues(position, changed[i].NewUpdate(), nil)
	}
	return position, err
}

// findReenteredKeys returns the partition values of those of lostKeys whose rows in b have a personal value of cleared.
func findReenteredKeys(b *archive.Backup, lostKeys []sql.LostKey, cleared []storage.KeyVersion) (map[string]bool, error) {
	manifest, err := b.ReadManifest()
	if err != nil {
		return nil, err
	}
	isCleared, reentered := map[string]bool{}, map[string]bool{}
	for _, found := range cleared {
		for _, value := range found.Personal.All() {
			isCleared[string(value)] = true
		}
	}
	for _, lost := range lostKeys {
		index := slices.IndexFunc(manifest.Segments, func(segment archive.Segment) bool { return segment.Name == lost.SegmentName })
		if index < 0 {
			return nil, fmt.Errorf("the manifest lacks the segment %s", lost.SegmentName)
		}
		rows, err := b.ReadSegment(manifest.Segments[index])
		if err != nil {
			return nil, err
		}
		for _, found := range rows {
			for _, value := range found.Values.All() {
				if bytes.HasPrefix(found.Key, lost.Prefix) && isCleared[string(value)] {
					reentered[string(lost.Prefix.PartitionValue())] = true
				}
			}
		}
	}
	return reentered, nil
}

// computeReuseTime returns the new ReusedAt of lost. A key that no row has names the subject of the backup. Rows without
// values, as an earlier erasure leaves them, keep the previous result.
func computeReuseTime(lost sql.LostKey, cleared []storage.KeyVersion, reentered map[string]bool, now txn.Time) (reusedAt txn.Time) {
	if reentered[string(lost.Prefix.PartitionValue())] {
		return 0
	}
	for _, found := range cleared {
		switch {
		case !bytes.Equal(found.Key.PartitionValue(), lost.Prefix.PartitionValue()):
		case lost.ReusedAt != 0:
			return min(lost.ReusedAt, now)
		case len(found.Personal) > 0:
			return now
		}
	}
	return 0
}

func containsKey[K ~[]byte](keys []K, key txn.Key) bool {
	return slices.ContainsFunc(keys, func(listed K) bool { return bytes.Equal(listed, key) })
}
