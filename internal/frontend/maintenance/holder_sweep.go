package maintenance

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// maxOrphanCount bounds the holder rows that a sweep collects for one pass over the key store.
const maxOrphanCount = 1 << 16

// deletionRowCount is the number of holder rows that one transaction deletes.
const deletionRowCount = 256

// KeySelector returns those of keys, which are partition values, that no backup has or will have.
type KeySelector func(keys []string) ([]string, error)

// SweepHolderRows deletes the holder rows in this node's buckets whose key neither their table nor a backup has, until ctx
// ends. Like collectExpiredRows, each replica sweeps at its own random times.
func (w *Worker) SweepHolderRows(ctx context.Context, selectUnused KeySelector) {
	for clock.SleepUnlessDone(ctx, rand.N(2*w.IdempotencyKeyLifetime/sweepsPerLifetime)) {
		if err := w.sweepHolderRowsOnce(ctx, selectUnused); err != nil && ctx.Err() == nil {
			w.Logger.Warn("a sweep of holder rows stopped early", "error", err)
		}
	}
}

// sweepHolderRowsOnce calls selectUnused only after it has found a subject deleted, so that no later backup can have it.
func (w *Worker) sweepHolderRowsOnce(ctx context.Context, selectUnused KeySelector) error {
	var orphans []workspace.Write
	err := w.Gateway.ScanOwnBuckets(ctx, txn.NewPrefixSpan(txn.NewKey(w.Region, catalog.HolderRelation)), func(rows []shard.KeyVersion) (err error) {
		startedAt := time.Now()
		if orphans, err = w.appendOrphans(orphans, rows); err == nil && len(orphans) >= maxOrphanCount {
			orphans, err = nil, w.deleteOrphans(orphans, selectUnused)
		}
		clock.SleepUnlessDone(ctx, passPauseFactor*time.Since(startedAt))
		return err
	})
	if err != nil || orphans == nil {
		return err
	}
	return w.deleteOrphans(orphans, selectUnused)
}

// appendOrphans appends those of rows whose subject is deleted, other than those of holders that only changes may have.
func (w *Worker) appendOrphans(orphans []workspace.Write, rows []shard.KeyVersion) ([]workspace.Write, error) {
	global, c, err := w.Gateway.LoadEra(w.Executor.GetFrontier(w.Region).Era)
	if err != nil {
		return nil, err
	}
	backups, err := catalog.ListBackups(workspace.NewBuffer(global))
	if err != nil {
		return nil, err
	}
	minChangeTime := catalog.FindMinChangeTime(backups)
	for _, found := range rows {
		if catalog.ListInsertions(found.Row, minChangeTime) != nil {
			continue
		}
		var subject shard.ReadResult
		if key := c.FindHeldKey(found.Key); key != nil {
			if subject, err = w.Gateway.GuessFirstRow(txn.NewPrefixSpan(key)); err != nil {
				return nil, err
			}
		}
		if len(subject.Rows) == 0 {
			orphans = append(orphans, workspace.Write{Key: slices.Clone(found.Key), Row: slices.Clone(found.Row)})
		}
	}
	return orphans, nil
}

func (w *Worker) deleteOrphans(orphans []workspace.Write, selectUnused KeySelector) error {
	keys := make([]string, len(orphans))
	for i, orphan := range orphans {
		keys[i] = string(orphan.Key.PartitionValue())
	}
	unused, err := selectUnused(keys)
	if err != nil {
		return err
	}
	slices.Sort(unused)
	orphans = slices.DeleteFunc(orphans, func(orphan workspace.Write) bool {
		_, isUnused := slices.BinarySearch(unused, string(orphan.Key.PartitionValue()))
		return !isUnused
	})
	for chunk := range slices.Chunk(orphans, deletionRowCount) {
		if err := w.writeInternal(sql.NewHolderSweep(chunk)); err != nil {
			return err
		}
		w.ExpiredRows.Add(float64(len(chunk)))
	}
	return nil
}
