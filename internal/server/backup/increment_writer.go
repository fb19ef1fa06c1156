package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
)

const (
	// incrementInterval separates two increments, unless the first has reached maxIncrementBytes.
	incrementInterval = 2 * time.Second
	maxIncrementBytes = 32 << 20
	// maxReadLag is the distance from the clock at which a writer has read enough.
	maxReadLag = 200 * time.Millisecond
	// streamTimeout bounds the work on one increment, which may wait for other nodes.
	streamTimeout = time.Minute
)

// incrementWriter appends to one chain.
type incrementWriter struct {
	*archiver
	backup     *archive.Backup
	chain      archive.Chain
	repository *repository.Repository

	// reader is at the end of the last increment, or of next.
	reader    *changelog.Reader
	encrypter *changeEncrypter
	next      *archive.IncrementBuilder
	dropped   droppedRows
}

var errRecovered = errors.New("'domicile recover' has run")

// run returns nil once the chain has ended, or its home has made no progress for incrementInterval.
func (w *incrementWriter) run(ctx context.Context) error {
	defer w.dropped.close()
	for w.last.Load().EndReason == "" {
		// The read of a long chain may exceed streamTimeout.
		if err := w.dropped.loadRelations(ctx, w.Agent, w.backup, w.last.Load().Number); err != nil {
			return err
		}
		startedAt := time.Now()
		w.next = w.chain.NewIncrement(*w.last.Load())
		err := w.fillIncrement(ctx)
		// The changes may be those of another history, or be unavailable because of it.
		if historyErr := w.checkHistory(); historyErr != nil {
			err = historyErr
		}
		if errors.Is(err, errRelationNotLoaded) {
			w.reader = nil
			continue
		} else if errors.Is(err, errRecovered) || errors.Is(err, changelog.ErrNotRetained) {
			w.next = w.chain.NewIncrement(*w.last.Load())
			w.next.EndReason = err.Error()
		} else if err != nil || w.next.Through.Compare(w.next.After) == 0 || ctx.Err() != nil {
			return err
		}
		if err := w.next.Commit(); err != nil {
			return err
		} else if lostCount := w.next.Loss.ChangeCount - w.last.Load().Loss.ChangeCount; lostCount > 0 {
			w.Logger.Warn("a continuous backup lacks personal values that had left the nodes", "backup", w.name, "changes", lostCount)
		}
		w.repository.RecordChainEnd(w.repository.FindBackup(w.backupID), w.home, w.next.Number)
		if w.next.EndReason == "" {
			w.dropped.closeIfPassed(w.encrypter.graph.catalog)
		}
		if w.noteIncrement(w.next.Increment); w.next.CountBytes() < maxIncrementBytes && !clock.SleepUnlessDone(ctx, incrementInterval-time.Since(startedAt)) {
			break
		}
	}
	return nil
}

// checkHistory fails unless the cluster still continues the backup's history.
func (w *incrementWriter) checkHistory() error {
	erasures, err := w.repository.PreviewLedger()
	if err != nil {
		return err
	} else if w.encrypter != nil && w.encrypter.keyring != nil {
		w.encrypter.keyring.ApplyErasures(erasures)
	}
	if reason := findLedgerEndReason(w.repository, w.backupID); reason != "" {
		return errors.New(reason)
	} else if w.GetHistoryID() != w.backup.HistoryID {
		return errRecovered
	}
	return nil
}

// findLedgerEndReason returns why the ledger of r allows no further increment of the backup id, or "". The erasures of a later
// epoch destroy the keys of all its positions.
func findLedgerEndReason(r *repository.Repository, id string) string {
	if b := r.FindBackup(id); b.IsRemoved() {
		return "it was abandoned or deleted"
	} else if !r.IsInCurrentEpoch(b) {
		return "a take-over or 'domicile recover' has run"
	}
	return ""
}

func (w *incrementWriter) openStreams(ctx context.Context) (err error) {
	if err := w.repository.Refresh(); err != nil {
		return err
	} else if err := w.checkHistory(); err != nil {
		return err
	}
	w.reader = w.Changes.OpenReader(changelog.Request{Home: w.home, After: w.next.After, Buckets: placement.GetAllBuckets(), HasValues: w.home == w.region})
	w.encrypter, err = w.newChangeEncrypter(ctx, w.repository.FindBackup(w.backupID), w.next.After.Position.Era, &w.dropped)
	if err == nil && w.home == w.region {
		w.encrypter.keyring, err = w.repository.LoadChangeKeyring(w.repository.FindBackup(w.backupID))
	}
	return err
}

// fillIncrement adds the changes that the home has by now to next.
func (w *incrementWriter) fillIncrement(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	if w.reader == nil {
		if err := w.openStreams(ctx); err != nil {
			return err
		}
	}
	if keyring := w.encrypter.keyring; keyring != nil {
		keyring.ApplyLedger()
		keyring.PruneNextTree()
	}
	readCtx, cancelRead := context.WithTimeout(ctx, incrementInterval)
	defer cancelRead()
	for target := executor.ReadClock().Add(-maxReadLag); w.next.CountBytes() < maxIncrementBytes; {
		page, err := w.reader.Next(readCtx)
		if err != nil && readCtx.Err() != nil {
			break
		} else if err != nil {
			return fmt.Errorf("cannot read the changes of home %q after %s: %w", w.Topology.GetHomeName(w.home), FormatTime(w.next.Time), err)
		} else if err := w.addPage(ctx, &page); err != nil {
			return err
		} else if w.next.Time >= target {
			break
		}
	}
	if w.encrypter.newTables != nil {
		// An erasure finds the tables that its own may have replaced in that list.
		if err := w.repository.AddTables(w.backupID, w.encrypter.newTables); err != nil {
			return err
		}
		w.encrypter.newTables = nil
	}
	return w.addGlobalChanges(ctx)
}

func (w *incrementWriter) addPage(ctx context.Context, page *changelog.Page) error {
	rows, err := w.encrypter.encryptPage(ctx, page, &w.next.Increment)
	for i := range rows {
		w.next.AddChange(rows[i])
	}
	w.next.Through = page.Through.Clone()
	if seal := page.Through.GetCompleteSeal(); seal.Time != txn.NoDeadline {
		w.next.Time = seal.Time
	}
	return err
}

// addGlobalChanges adds those of the eras that next enters.
func (w *incrementWriter) addGlobalChanges(ctx context.Context) error {
	after, through := w.next.After.Position.Era, w.next.Through.Position.Era
	if w.home != w.region || after == through {
		return nil
	}
	request := changelog.Request{Home: txn.Global, After: changelog.NewSealCursor(changelog.GetEraEnd(after)), Buckets: placement.GetAllBuckets()}
	return w.visitChanges(ctx, request, changelog.GetEraEnd(through), func(change *changelog.Change) {
		w.next.AddChange(archive.Row{Key: change.Key, Row: change.Row, Position: change.Position})
	})
}

// visitChanges calls visit with each change of request that through covers.
func (a *Agent) visitChanges(ctx context.Context, request changelog.Request, through txn.Seal, visit func(*changelog.Change)) error {
	for reader, cursor := a.Changes.OpenReader(request), request.After; cursor.GetCompleteSeal().Less(through); {
		page, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		for i := 0; i < len(page.Changes) && through.Covers(page.Changes[i].Position); i++ {
			visit(&page.Changes[i])
		}
		cursor = page.Through
	}
	return nil
}
