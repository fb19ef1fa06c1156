package backup

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
)

// After the restore of a backup from before format version 4, its cluster may still add erasures to that backup's own ledger, or
// may be upgraded and convert it.

func buildLegacyOffsetsKey(region string) txn.Key {
	return txn.NewKey(txn.Global, catalog.LineageRelation).AppendInt(8).AppendString(region)
}

func buildLegacyOffsetsRow(request *Request, region string) workspace.Write {
	encoded, _ := json.Marshal(request.LegacyOffsets[region]) // it has only numbers and strings
	return workspace.Write{Key: buildLegacyOffsetsKey(region), Row: row.Row{}.AppendString(string(encoded))}
}

// followLegacyBackup gives the cluster the holder rows that a conversion has added to its restored backup, and returns the erasures
// that the backup's own ledger has gained since the restore.
func (a *Agent) followLegacyBackup(ctx context.Context, j *job, global *globallog.Snapshot, c *catalog.Catalog) (erasures []repository.Erasure, err error) {
	backups, err := catalog.ListBackups(workspace.NewBuffer(global))
	if err != nil {
		return nil, err
	}
	for _, restored := range catalog.SelectBackups(backups, []txn.Time{findRestoredTime(global, c)}) {
		err := a.useBackup(&Request{Name: restored.Name, ID: restored.ID}, func(b *archive.Backup) error {
			if b.IsEncrypted {
				return nil
			}
			manifest, err := b.ReadManifest()
			if err != nil {
				return err
			}
			listed, err := listLateLegacyErasures(b, manifest, global)
			if erasures = append(erasures, listed...); err != nil {
				return err
			}
			return a.importConvertedHolders(ctx, j, b, manifest)
		})
		if err != nil && !errors.Is(err, archive.ErrNoBackup) {
			return nil, err
		}
	}
	return erasures, nil
}

// importConvertedHolders writes the holder rows of b that the cluster lacks. Without its row, a restored subject would have holder
// zero, which in the repository is a later subject with that key.
func (a *Agent) importConvertedHolders(ctx context.Context, j *job, b *archive.Backup, manifest archive.Manifest) error {
	m, _ := a.newImporter(ctx, j)
	for _, segment := range manifest.Segments {
		if segment.FirstRelation != catalog.HolderRelation {
			continue
		}
		rows, err := b.ReadSegment(segment)
		if err != nil {
			return err
		}
		for chunk := range slices.Chunk(rows, maxBatchRowCount) {
			writes, err := a.selectAbsentRows(ctx, chunk)
			if len(writes) > 0 && err == nil {
				// The empty ID requires that no restore is in progress.
				err = m.write(ctx, sql.NewRowRestore("", writes), nil)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// selectAbsentRows returns those of rows, which are in key order, whose keys the cluster lacks.
func (a *Agent) selectAbsentRows(ctx context.Context, rows []archive.Row) (absent []workspace.Write, _ error) {
	isLive := map[string]bool{}
	err := a.useLiveSnapshot(func(live liveSnapshot) error {
		return live.scanSpan(ctx, txn.Span{Start: rows[0].Key, End: rows[len(rows)-1].Key.GetSuccessor()}, func(key txn.Key, _ row.Row) { isLive[string(key)] = true })
	})
	for _, next := range rows {
		if !isLive[string(next.Key)] {
			absent = append(absent, workspace.Write{Key: next.Key, Row: next.Row})
		}
	}
	return absent, err
}

// legacyLedgerDelay exceeds the time from the commit of an erasure to its acknowledgement by a release before format version 4.
const legacyLedgerDelay = time.Minute

// listLateLegacyErasures returns the erasures in the own ledger of b that its restore may not have applied. One that it may have
// applied, or that may not have committed, selects no holder.
func listLateLegacyErasures(b *archive.Backup, manifest archive.Manifest, global *globallog.Snapshot) (erasures []repository.Erasure, _ error) {
	c, _, err := loadCatalog(b)
	if err != nil {
		return nil, err
	}
	s := newErasedSubjects(b, c, manifest)
	var restoredAt txn.Time
	if offsets := readID(global, buildLegacyOffsetsKey(b.Region)); offsets == "" {
		// A restore before protocol version 4 has recorded only its time.
		restoredAt = readRestoreSeal(global).Time
	} else if err := json.Unmarshal([]byte(offsets), &s.offsets); err != nil {
		return nil, err
	}
	entries, err := s.readLedger()
	for i := 0; i < len(entries) && err == nil; i++ {
		if entries[i].Position.Time.Add(legacyLedgerDelay) < restoredAt {
			continue
		}
		decoded := legacy.DecodeErasure(entries[i].Row)
		reach := decoded.DecodeReach()
		var roots []legacy.Partition
		if roots, _, err = reach.SelectHolderRoots(b.ID, c, manifest.Seal.Time, reach.ListRoots(c), s.hasRow); len(roots) == 0 {
			continue
		}
		next := repository.Erasure{Request: decoded.BuildOpenRequest()}
		for _, root := range roots {
			if t := c.FindTableByIdentity(root.Table); t != nil && entries[i].Kind == archive.Committed && entries[i].Position.Time > restoredAt {
				next.Selected = append(next.Selected, newZeroTarget(c.GetHolderSource(t), holder.Subject{Table: holder.Table(root.Table), Key: root.Value}))
			}
		}
		erasures = append(erasures, next)
	}
	return erasures, err
}

// reopenLegacyErasures turns the pending erasures that the drill has made before its upgrade into questions. They name no holder,
// so only this cluster's own conversion could apply them, and another cluster has written or converted a backup.
func (a *Agent) reopenLegacyErasures(ctx context.Context, j *job, restoredAt txn.Time) error {
	var writes []workspace.Write
	err := a.useLiveSnapshot(func(live liveSnapshot) error {
		return live.scanSpan(ctx, erasure.NewPendingSpan(a.region), func(key txn.Key, stored row.Row) {
			if question := buildLegacyQuestion(stored, restoredAt); question != nil {
				writes = append(writes, workspace.Write{Key: key, Row: question})
			}
		})
	})
	m, _ := a.newImporter(ctx, j)
	// The purge tracks erasures by position, so each gets its own transaction.
	for i := 0; i < len(writes) && err == nil; i++ {
		err = m.write(ctx, sql.NewRowRestore("", writes[i:i+1]), nil)
	}
	return err
}

// buildLegacyQuestion returns nil unless stored is the pending row of an erasure before program version 4 and after restoredAt.
func buildLegacyQuestion(stored row.Row, restoredAt txn.Time) row.Row {
	decoded := erasure.DecodeRow(stored)
	if decoded.Requests != nil || decoded.AcknowledgedAt <= restoredAt {
		return nil
	}
	decoded.Requests = []holder.Request{legacy.DecodeErasure(stored).BuildOpenRequest()}
	decoded.Requests[0].IsFromDrill = true
	return decoded.Encode()
}
