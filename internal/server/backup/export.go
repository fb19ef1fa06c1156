package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	targetSegmentBytes = 4 << 20
	scanPageBytes      = 256 << 10
	// readsPerLock bounds the time for which an export holds the executor's lock.
	readsPerLock = 32
)

var errSealNotReached = fmt.Errorf("this node has not executed and checkpointed through the backup's position within %v: a region may be cut off or slow",
	shard.MaxSnapshotAge)

// export writes this node's rows as of one seal, however long that takes. It opens a snapshot of the
// checkpoint before the seal is chosen. Once the seal is checkpointed too, it reads the rows that have changed
// since, at the seal, and from then on needs no old version in memory. The backup is the snapshot with those rows.
//
// Personal values come from the newest checkpoint. One that has left it would have to be purged from the backup anyway.
type export struct {
	*Agent
	job   *job
	homes txn.HomeSet
	// part numbers the nodes of the zone. The first also writes the home Global.
	part            int
	watcher         *storage.Watcher
	releaseSnapshot func()
	minSeal, seal   txn.Seal

	backup  *archive.Backup
	global  *globallog.Snapshot
	catalog *catalog.Catalog
	// changed is the rows at seal of the keys that may differ in the snapshot, in order. An absent one has a nil Row.
	changed []archive.Row
	// queued is the rows of the next segments, without their values.
	queued      []archive.Row
	queuedBytes int
	startedAt   time.Time
	segments    []archive.Segment
}

func listParts(agents []*Agent) (parts []Part) {
	for _, a := range agents {
		location := a.Topology.GetLocation(a.Self)
		parts = append(parts, Part{Index: location.Index, Count: len(a.Topology.ListZoneNodes(a.region, location.Zone))})
	}
	return parts
}

// startExport starts one export for each virtual node of the process.
func (a *Agent) startExport(request *Request) (response Response, err error) {
	agents := a.ListLocalAgents()
	var exports []*export
	releaseAll := func() {
		for _, e := range exports {
			e.release()
		}
	}
	for i := 0; i < len(agents) && err == nil; i++ {
		exports = append(exports, agents[i].newExport())
		err = exports[i].openSnapshot(request.Token)
		response.Seal = txn.MaxSeal(response.Seal, exports[i].minSeal)
	}
	if err == nil {
		err = a.jobs.startJob(request, func(ctx context.Context, j *job) error {
			defer releaseAll()
			return a.useBackup(request, func(b *archive.Backup) error { return runExports(ctx, j, b, exports) })
		})
	}
	if response.Parts = listParts(agents); err != nil {
		releaseAll()
	}
	return response, err
}

func runExports(ctx context.Context, j *job, b *archive.Backup, exports []*export) error {
	var seal txn.Seal
	select {
	case seal = <-j.seals:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, e := range exports {
		e.job, e.backup, e.seal = j, b, seal
		group.Go(func() error { return e.run(ctx) })
	}
	err := group.Wait()
	for _, e := range exports {
		j.segments = append(j.segments, e.segments...)
	}
	return err
}

func (a *Agent) newExport() *export {
	e := &export{Agent: a, homes: txn.NewHomeSet(a.region), part: a.Topology.GetLocation(a.Self).Index}
	if a.region == 0 {
		e.homes = e.homes.With(a.Topology.GetWorld())
	}
	// A seal of a later era can have a slightly lower time.
	e.releaseSnapshot = a.Gateway.HoldSnapshot(executor.ReadClock().Add(-time.Second))
	return e
}

func (e *export) release() {
	if e.releaseSnapshot(); e.watcher != nil {
		e.watcher.Close()
	}
}

func (e *export) openSnapshot(token txn.Position) (err error) {
	if e.watcher, err = e.Store.Watch(storage.WatchOptions{Homes: e.homes, KeepsSnapshot: true}); err != nil {
		return err
	}
	if !e.Runner.IsCaughtUp() {
		return errors.New("this node has not caught up")
	}
	index, err := e.Gateway.FetchReadIndex(e.Topology.GetHomes())
	if err != nil {
		return err
	}
	e.minSeal = token.GetSeal()
	e.Runner.View(func(x *executor.Executor) {
		for home := range e.Topology.GetHomes().All() {
			e.minSeal = txn.MaxSeal(e.minSeal, txn.MaxSeal(index[home], x.GetFrontier(home)))
		}
	})
	e.minSeal.Time = max(e.minSeal.Time, executor.ReadClock())
	return nil
}

func (e *export) run(ctx context.Context) error {
	if err := e.captureChanges(ctx); err != nil {
		return err
	}
	e.releaseSnapshot()
	e.startedAt = time.Now()
	for home := range e.homes.All() {
		if err := e.exportHome(ctx, home); err != nil {
			return err
		}
	}
	if e.part > 0 {
		return nil
	}
	err := e.global.Scan(getHomeSpan(txn.Global), 0, func(key txn.Key, stored row.Row) (bool, error) {
		return true, e.addRow(ctx, archive.Row{Key: key, Row: stored})
	})
	if err != nil {
		return err
	}
	return e.writeQueuedRows()
}

func getHomeSpan(home txn.Home) txn.Span {
	return txn.Span{Start: txn.NewKey(home, 0), End: txn.NewKey(home+1, 0)}
}

// captureChanges waits until the seal is checkpointed, and sets everything that depends on it.
func (e *export) captureChanges(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, shard.MaxSnapshotAge, errSealNotReached)
	defer cancel()
	if e.seal.Less(e.minSeal) {
		return fmt.Errorf("seal %v is below this node's %v", e.seal, e.minSeal)
	}
	if e.global, e.catalog, err = e.Gateway.LoadEra(e.seal.Era); err != nil {
		return err
	}
	switch request := e.job.request; {
	case e.catalog.Stage != nil || e.catalog.RestoreID != "":
		return errors.New("a schema change or a restore is in progress; take the backup after it")
	case listRegistrations(e.global)[request.Name].id != e.backup.ID:
		return fmt.Errorf("backup %q is not registered, so it would not be purged", request.Name)
	}
	if err := e.awaitCheckpoint(ctx, e.watcher, e.homes, e.seal); err != nil {
		return err
	}
	e.watcher.StopCollecting()
	keys, err := e.watcher.TakeKeys()
	for len(keys) > 0 && err == nil {
		count := min(len(keys), readsPerLock)
		e.Runner.View(func(x *executor.Executor) { err = e.readChangedRows(x, keys[:count]) })
		keys = keys[count:]
	}
	return err
}

func (e *export) readChangedRows(x *executor.Executor, keys []txn.Key) error {
	for _, key := range keys {
		if !sql.IsBackedUp(e.catalog, key.GetRelation()) {
			continue
		}
		result, _ := x.TryRead(&shard.ReadRequest{Span: txn.Span{Start: key}, Position: e.seal.GetLastPosition(), Limit: 1})
		if result.Status != shard.ReadServed {
			return errors.New("this node can no longer read at the backup's position")
		}
		found := archive.Row{Key: key}
		if len(result.Rows) > 0 {
			found.Row = bytes.Clone(result.Rows[0].Row)
		}
		e.changed = append(e.changed, found)
	}
	return nil
}

// exportHome merges the snapshot with the changed rows.
func (e *export) exportHome(ctx context.Context, home txn.Home) error {
	for span := getHomeSpan(home); !span.IsEmpty(); {
		page, err := e.watcher.ScanSnapshot(span, scanPageBytes)
		if err != nil {
			return err
		}
		if span.Start = span.End; len(page) > 0 {
			span.Start = page[len(page)-1].Key.GetSuccessor()
		}
		for len(page) > 0 || len(e.changed) > 0 && bytes.Compare(e.changed[0].Key, span.Start) < 0 {
			var next archive.Row
			if len(e.changed) == 0 || len(page) > 0 && bytes.Compare(page[0].Key, e.changed[0].Key) < 0 {
				next, page = archive.Row{Key: page[0].Key, Row: page[0].Row}, page[1:]
			} else if next, e.changed = e.changed[0], e.changed[1:]; len(page) > 0 && bytes.Equal(page[0].Key, next.Key) {
				page = page[1:]
			}
			if err := e.addRow(ctx, next); err != nil {
				return err
			}
		}
	}
	return e.writeQueuedRows()
}

func (e *export) addRow(ctx context.Context, added archive.Row) error {
	if added.Row == nil || !sql.IsBackedUp(e.catalog, added.Key.GetRelation()) {
		return context.Cause(ctx)
	}
	e.queued, e.queuedBytes = append(e.queued, added), e.queuedBytes+len(added.Key)+len(added.Row)
	rowCount, maxRate := e.job.rowCount.Add(1), e.job.request.MaxRowsPerSecond
	if maxRate > 0 {
		if lead := time.Duration(float64(rowCount)/float64(maxRate)*float64(time.Second)) - time.Since(e.startedAt); lead > pollInterval {
			if err := sleep(ctx, lead); err != nil {
				return err
			}
		}
	}
	// Under a rate limit, a segment is written at least every 10 s.
	if e.queuedBytes >= targetSegmentBytes/2 || maxRate > 0 && len(e.queued)/10 >= maxRate {
		return e.writeQueuedRows()
	}
	return context.Cause(ctx)
}

func (e *export) writeQueuedRows() (err error) {
	for rows := e.queued; len(rows) > 0 && err == nil; {
		rows, err = e.writeSegment(rows)
	}
	e.queued, e.queuedBytes = e.queued[:0], 0
	return err
}

// writeSegment returns the rows that did not fit.
func (e *export) writeSegment(rows []archive.Row) ([]archive.Row, error) {
	e.segmentMutex.Lock()
	defer e.segmentMutex.Unlock()
	builder := e.backup.NewSegment(e.part, len(e.segments), e.seal)
	for ; len(rows) > 0 && builder.CountBytes() < targetSegmentBytes; rows = rows[1:] {
		next := rows[0]
		if next.Key.GetHome() == e.region && next.Row.HasReference() {
			current, err := e.watcher.Get(next.Key)
			if err != nil {
				return nil, err
			}
			for reference, value := range current.Personal.All() {
				if next.Row.RefersTo(reference) {
					next.Values = next.Values.Append(reference, value)
				}
			}
		}
		builder.Add(next)
	}
	segment, err := builder.Write(e.Self)
	e.segments = append(e.segments, segment)
	return rows, err
}
