package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A conversion rewrites a backup of a format version before 4 as one of version 4. The ledger takes no erasure until the
// conversion has committed, so the backup's own ledger is complete for as long as its manifest lists plaintext.

// legacyHistory is what the owner of a backup before format version 4 knows in addition to that backup's files.
type legacyHistory struct {
	// pendingErasures holds the owner's erasures before program version 4, which the backup's own ledger may lack.
	pendingErasures []archive.Erasure
	// restoredAt is the owner's archive.Erasure.WriterRestoredAt. Its tentative erasures are committed ones by now, or have failed.
	restoredAt txn.Time
	// isUncertain reports whether the subject at a key of the backup may differ from the one that has holder zero in the owner.
	isUncertain func(subjectKey txn.Key) bool
}

// conversion converts one backup. Any number of nodes may run it at once, and each may stop at any point.
type conversion struct {
	backup      *archive.Backup
	repository  *repository.Repository
	region      txn.Home
	loadHistory func(context.Context, *catalog.Catalog, txn.Seal) (legacyHistory, error)
}

// isConversionPending reports whether conversion.run has work left on b.
func isConversionPending(b *archive.Backup, r *repository.Repository) bool {
	return !b.IsEncrypted && (r.FindBackup(b.ID).Phase < repository.Complete || b.IsLegacy())
}

func (v conversion) run(ctx context.Context) error {
	b, r := v.backup, v.repository
	manifest, err := b.ReadManifest()
	if errors.Is(err, archive.ErrIncomplete) {
		return v.abandonBackup()
	}
	if err == nil && manifest.IsPlaintext {
		manifest, err = v.encryptSegments(ctx, manifest)
	}
	if err == nil {
		err = r.MarkRegistered(b.ID)
	}
	if err == nil {
		err = r.CompleteBackup(b.ID)
	}
	if err != nil {
		return err
	}
	return b.DeleteReplacedSegments(manifest)
}

func (v conversion) startConversion(seal txn.Seal, tables []catalog.BackupTable) (repository.Backup, error) {
	if err := v.repository.Claim(); err != nil {
		return repository.Backup{}, err
	}
	return v.repository.StartConversion(v.backup.Name, v.backup.ID, seal, tables)
}

// abandonBackup removes the values of a backup that was interrupted, and so can never be restored.
func (v conversion) abandonBackup() error {
	if err := v.backup.DeleteIncompleteSegments(); err != nil || v.repository.FindBackup(v.backup.ID).IsRemoved() {
		return err
	}
	if _, err := v.startConversion(txn.Seal{}, nil); err != nil {
		return err
	}
	return v.repository.AbandonBackup(v.backup.ID)
}

// encryptSegments returns the manifest that it has committed.
func (v conversion) encryptSegments(ctx context.Context, manifest archive.Manifest) (archive.Manifest, error) {
	b := v.backup
	c, _, err := loadCatalog(b)
	if err != nil {
		return manifest, err
	}
	history, err := v.loadHistory(ctx, c, manifest.Seal)
	if err != nil {
		return manifest, err
	}
	subjects := newErasedSubjects(b, c, manifest)
	entries, err := subjects.readLedger()
	if err != nil {
		return manifest, err
	}
	entries = slices.DeleteFunc(entries, func(entry archive.Erasure) bool {
		return entry.Kind == archive.Tentative && entry.WriterRestoredAt == history.restoredAt
	})
	if err := subjects.applyErasures(append(entries, slices.DeleteFunc(history.pendingErasures, subjects.precedesBackup)...)); err != nil {
		return manifest, err
	}
	w := &rewriter{Rewrite: b.NewRewrite(manifest), backup: b, repository: v.repository}
	if w.ledgerEntry, err = v.startConversion(manifest.Seal, c.ListBackupTables()); err != nil {
		return manifest, err
	}
	w.bindRows = (&plaintextBinder{w, v.region, newLinkGraph(c), subjects, history.isUncertain}).bindRows
	err = w.replaceSegments(ctx, manifest.Segments)
	return w.Manifest, err
}

// plaintextBinder gives holders to the rows of a backup before format version 4.
type plaintextBinder struct {
	writer      *rewriter
	region      txn.Home
	graph       linkGraph
	subjects    *erasedSubjects
	isUncertain func(subjectKey txn.Key) bool
}

// bindRows implements rewriter.bindRows. It also writes the holder rows that a restore needs for rows.
func (p *plaintextBinder) bindRows(_ context.Context, rows []archive.Row) ([][]plannedPart, error) {
	parts := make([][]plannedPart, len(rows))
	var holderRows []archive.Row
	for i := range rows {
		found := &rows[i]
		if t := p.graph.catalog.GetTable(found.Key.GetRelation()); t != nil && found.Key.GetHome() == p.region && p.graph.recordsHolders[t.ID] {
			if insertion := p.buildTarget(found.Key).Holder.Insertion; insertion != (holder.Insertion{}) {
				key := p.graph.catalog.GetHolderSource(t).BuildKey(p.region, found.Key.PartitionValue())
				holderRows = append(holderRows, archive.Row{Key: key, Row: catalog.EncodeHolderRow(insertion)})
			}
		}
		if !p.graph.hasPersonalValues(p.region, found) {
			continue
		}
		if isErased, err := p.subjects.dropErasedValues(found); err != nil {
			return nil, err
		} else if isErased {
			continue
		}
		subjectKeys, err := p.graph.followLinks(found.Key, prependRow(found, p.subjects.findRow))
		if parts[i] = make([]plannedPart, 1); err != nil {
			return nil, err
		}
		for _, subjectKey := range subjectKeys {
			parts[i][0].binding.Targets = append(parts[i][0].binding.Targets, p.buildTarget(subjectKey))
		}
	}
	if holderRows == nil {
		return parts, nil
	}
	slices.SortFunc(holderRows, func(first, second archive.Row) int { return bytes.Compare(first.Key, second.Key) })
	segment, err := p.writer.writeSegment(holderRows)
	p.writer.Segments = append(p.writer.Segments, segment)
	return parts, err
}

// buildTarget gives subjectKey holder zero, as in a cluster without its holder row. If that may be another subject, it gets a
// holder that only this backup has, so that an erasure asks.
func (p *plaintextBinder) buildTarget(subjectKey txn.Key) holder.Target {
	c := p.graph.catalog
	t := c.GetTable(subjectKey.GetRelation())
	source := c.GetHolderSource(t)
	target := newZeroTarget(source, holder.Subject{Table: holder.Table(t.GetIdentity()), Key: string(subjectKey.PartitionValue())})
	if id := c.FindTableByIdentity(source.Table).ID; p.graph.recordsHolders[id] && p.isUncertain(append(txn.NewKey(p.region, id), target.Holder.Key...)) {
		target.Holder.Insertion = p.writer.getOwnInsertion()
	}
	return target
}
