package gateway

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// maxOrphanCount bounds the holder rows that a sweep collects for one pass over the key store.
const maxOrphanCount = 1 << 16

// KeySelector returns those of keys, which are partition values, that no backup has or will have.
type KeySelector func(keys []string) ([]string, error)

// SweepHolderRows deletes the holder rows in this node's buckets whose key neither their table nor a backup has, until ctx
// ends. Like collectExpiredRows, each replica sweeps at its own random times.
func (g *Gateway) SweepHolderRows(ctx context.Context, selectUnused KeySelector) {
	for clock.SleepUnlessDone(ctx, rand.N(2*g.IdempotencyKeyLifetime/sweepsPerLifetime)) {
		if err := g.sweepHolderRowsOnce(ctx, selectUnused); err != nil && ctx.Err() == nil {
			g.Logger.Warn("a sweep of holder rows stopped early", "error", err)
		}
	}
}

// sweepHolderRowsOnce calls selectUnused only after it has found a subject deleted, so that no later backup can have it.
func (g *Gateway) sweepHolderRowsOnce(ctx context.Context, selectUnused KeySelector) error {
	var orphans []workspace.Write
	err := g.scanOwnBuckets(ctx, txn.NewPrefixSpan(txn.NewKey(g.region, catalog.HolderRelation)), func(rows []shard.KeyVersion) (err error) {
		startedAt := g.Now()
		if orphans, err = g.appendOrphans(orphans, rows); err == nil && len(orphans) >= maxOrphanCount {
			orphans, err = nil, g.deleteOrphans(orphans, selectUnused)
		}
		clock.SleepUnlessDone(ctx, passPauseFactor*g.measureSince(startedAt))
		return err
	})
	if err != nil || orphans == nil {
		return err
	}
	return g.deleteOrphans(orphans, selectUnused)
}

// appendOrphans appends those of rows whose subject is deleted, other than those of holders that only changes may have.
func (g *Gateway) appendOrphans(orphans []workspace.Write, rows []shard.KeyVersion) ([]workspace.Write, error) {
	s := g.startInternalSession()
	era, err := s.loadEra(g.getFrontier(g.region).Era)
	if err != nil {
		return nil, err
	}
	backups, err := catalog.ListBackups(workspace.NewBuffer(era.global))
	if err != nil {
		return nil, err
	}
	src, minChangeTime := &source{session: s}, catalog.FindMinChangeTime(backups)
	for _, found := range rows {
		if catalog.ListInsertions(found.Row, minChangeTime) != nil {
			continue
		}
		var subject shard.ReadResult
		if key := era.catalog.FindHeldKey(found.Key); key != nil {
			request := shard.ReadRequest{Span: txn.NewPrefixSpan(key), Mode: shard.ReadGuessing, Limit: 1}
			if subject, err = src.readPage(g.getOwner(&request), &request); err != nil {
				return nil, err
			}
		}
		if len(subject.Rows) == 0 {
			orphans = append(orphans, workspace.Write{Key: slices.Clone(found.Key), Row: slices.Clone(found.Row)})
		}
	}
	return orphans, nil
}

func (g *Gateway) deleteOrphans(orphans []workspace.Write, selectUnused KeySelector) error {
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
	for chunk := range slices.Chunk(orphans, localPageRowCount) {
		if err := g.writeInternal(sql.NewHolderSweep(chunk)); err != nil {
			return err
		}
		g.ExpiredRows.Add(float64(len(chunk)))
	}
	return nil
}
