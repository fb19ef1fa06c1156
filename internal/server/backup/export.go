package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

const (
	targetSegmentBytes = 4 << 20
	scanPageBytes      = 256 << 10
	// readsPerLock bounds the time for which an export holds the executor's lock.
	readsPerLock = 32
)

var errSealNotReached = fmt.Errorf("this node has not executed and checkpointed through the backup's position within %v: a region may be cut off or slow",
	shard.MaxSnapshotAge)

var errVersionsCollected = errors.New("this node can no longer read at the backup's position: its versions for open snapshots have exceeded their memory or age limit, " +
	"as during a large erasure or update; take the backup again after that")

// IsChangeOverflow reports whether err, which may have passed through a connection, has ended an export because too much had changed meanwhile.
func IsChangeOverflow(err error) bool {
	return err != nil && (strings.Contains(err.Error(), errVersionsCollected.Error()) || strings.Contains(err.Error(), storage.ErrTooManyChanges.Error()))
}

// export writes this node's rows as of one seal, however long that takes. It opens a snapshot of the
// checkpoint before the seal is chosen. Once the seal is checkpointed too, it reads the rows that have changed
// since, at the seal, and from then on needs no old version in memory. The backup is the snapshot with those rows.
// It scans them twice: first for their holders (export_holders.go), and then to write them.
type export struct {
	*Agent
	job   *job
	homes txn.HomeSet
	// part numbers the nodes of the zone. The first also writes the home Global.
	part int
	// partCount is the Part.Count that the node has reported. The coordinator has started an export of each of those parts.
	partCount int
	watcher   *storage.Watcher
	// replaced keeps the personal values that checkpoints remove after the snapshot.
	replaced *storage.Watcher
	// erasedValues holds, by key, the values that have left old versions between the snapshot and captureChanges.
	// erasedMutex guards it until then.
	erasedValues    map[string]personal.Values
	erasedMutex     sync.Mutex
	releaseSnapshot func()
	minSeal, seal   txn.Seal

	backup  *archive.Backup
	global  *globallog.Snapshot
	catalog *catalog.Catalog
	// zone has the owners at the seal. During a move, the checkpoints also have rows of other owners.
	zone *placement.ZoneMap
	// repository and ledgerEntry are those of backup.
	repository  *repository.Repository
	ledgerEntry repository.Backup
	// changedRows holds, by key, each row at the seal that may differ from the snapshot's. A deleted one is nil.
	changedRows map[string]row.Row
	// segmentCount numbers the segments.
	segmentCount atomic.Int32

	// The remaining fields are guarded by segmentMutex.
	segments []archive.Segment
	// encrypters has one element for each goroutine that builds segments. It is nil until all nodes have registered their holders.
	encrypters []*exportEncrypter
	// The snapshot's rows through writtenThrough, and those at writtenKeys, need not be written any more.
	// writtenThrough is keyed by home and relation.
	writtenThrough map[string]txn.Key
	writtenKeys    map[string]bool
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
	response.Parts = listParts(agents)
	releaseAll := func() {
		for _, e := range exports {
			e.release()
		}
	}
	for i := 0; i < len(agents) && err == nil; i++ {
		exports = append(exports, agents[i].newExport(response.Parts[i]))
		err = exports[i].openSnapshot(request.Token)
		response.Seal = txn.MaxSeal(response.Seal, exports[i].minSeal)
	}
	if err == nil {
		err = a.jobs.startJob(request, func(ctx context.Context, j *job) error {
			defer releaseAll()
			go a.sendHeartbeats(j)
			var b *archive.Backup
			if err := j.callExportVolume(func() (err error) {
				b, err = a.directory.Open(request.Name, request.ID)
				return err
			}); err != nil {
				return err
			}
			err := runExports(ctx, j, b, exports)
			// If this call fails, the purge abandons the backup.
			_ = j.callExportVolume(func() error {
				defer b.Close()
				if err == nil {
					return nil
				}
				return a.openRepository(b.Lineage).AbandonBackup(b.ID)
			})
			return err
		})
	}
	if err != nil {
		releaseAll()
	}
	return response, err
}

func runExports(ctx context.Context, j *job, b *archive.Backup, exports []*export) error {
	seal, err := receiveUnlessDone(ctx, j.seals)
	if err != nil {
		return err
	}
	// runStep cancels the job after the first error, as does a flush that fails.
	runStep := func(step func(index int, e *export) error) error {
		var group sync.WaitGroup
		for i, e := range exports {
			group.Go(func() {
				if err := background.Call(func() error { return step(i, e) }); err != nil {
					j.cancel(err)
				}
			})
		}
		group.Wait()
		return context.Cause(ctx)
	}
	changed, subjectSegments := make([][]archive.Row, len(exports)), make([][]archive.Segment, len(exports))
	if err := runStep(func(i int, e *export) (err error) {
		e.job, e.backup, e.seal = j, b, seal
		if changed[i], err = e.captureChanges(ctx); err == nil {
			e.releaseSnapshot()
			subjectSegments[i], err = e.registerHolders(ctx, changed[i])
		}
		return err
	}); err != nil {
		return err
	}
	j.ownSubjectSegments.Store(new(slices.Concat(subjectSegments...)))
	allSubjectSegments, err := receiveUnlessDone(ctx, j.allSubjectSegments)
	if err != nil {
		return err
	}
	err = runStep(func(i int, e *export) error {
		defer e.stopFlushes()
		err := e.startWriting(allSubjectSegments, changed[i])
		if changed[i] = nil; err != nil {
			return err
		}
		return e.writeSnapshot(ctx)
	})
	for _, e := range exports {
		if j.segments = append(j.segments, e.segments...); err == nil {
			j.partBuckets = append(j.partBuckets, e.zone.CollectBuckets(e.Self))
		}
	}
	return err
}

func (a *Agent) newExport(part Part) *export {
	e := &export{Agent: a, homes: a.listOwnHomes(), part: part.Index, partCount: part.Count, writtenKeys: map[string]bool{}, writtenThrough: map[string]txn.Key{}}
	// A seal of a later era can have a slightly lower time.
	e.releaseSnapshot = a.Gateway.HoldSnapshot(executor.ReadClock().Add(-time.Second))
	return e
}

func (e *export) release() {
	e.releaseSnapshot()
	e.stopFlushes()
	for _, watcher := range []*storage.Watcher{e.watcher, e.replaced} {
		if watcher != nil {
			watcher.Close()
		}
	}
}

// stopFlushes keeps the purge from writing further segments for e.
func (e *export) stopFlushes() {
	e.segmentMutex.Lock()
	defer e.segmentMutex.Unlock()
	if e.runningExport == e {
		e.setErasureObserver(nil)
		e.runningExport = nil
	}
}

func (e *export) openSnapshot(token txn.Position) (err error) {
	e.segmentMutex.Lock()
	e.runningExport = cmp.Or(e.runningExport, e)
	isRunning := e.runningExport == e
	e.segmentMutex.Unlock()
	if !isRunning {
		return errors.New("this node is writing another backup")
	}
	e.erasedValues = map[string]personal.Values{}
	e.setErasureObserver(e.keepErasedValues)
	e.replaced, err = e.Store.Watch(storage.WatchOptions{KeepsReplacedValues: true})
	if err != nil {
		return err
	}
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

// startWriting follows the registration of all nodes. It writes changed, the result of captureChanges.
func (e *export) startWriting(subjectSegments []archive.Segment, changed []archive.Row) error {
	if err := e.job.callExportVolume(func() error { return e.repository.MarkRegistered(e.backup.ID) }); err != nil {
		return err
	}
	e.segmentMutex.Lock()
	defer e.segmentMutex.Unlock()
	e.encrypters = e.newEncrypters(subjectSegments)
	for key := range e.changedRows {
		e.writtenKeys[key] = true
	}
	e.job.rowCount.Add(int64(len(changed)))
	return e.writeRowsLocked(changed)
}

func getHomeSpan(home txn.Home) txn.Span {
	return txn.Span{Start: txn.NewKey(home, 0), End: txn.NewKey(home+1, 0)}
}

// captureChanges waits until the seal is checkpointed, and sets everything that depends on it. It returns the rows of
// changedRows that exist, in key order, with the values that no checkpoint may have.
func (e *export) captureChanges(ctx context.Context) (changed []archive.Row, err error) {
	sealCtx, cancel := context.WithTimeoutCause(ctx, shard.MaxSnapshotAge, errSealNotReached)
	defer cancel()
	if e.seal.Less(e.minSeal) {
		return nil, fmt.Errorf("seal %v is below this node's %v", e.seal, e.minSeal)
	}
	if e.global, e.catalog, err = e.Gateway.LoadEra(e.seal.Era); err != nil {
		return nil, err
	}
	e.zone = e.Runner.GetBucketMaps().GetZoneMap(e.Self, e.seal.Era)
	switch request := e.job.request; {
	case slices.ContainsFunc(e.zone.Members, func(owner txn.NodeID) bool { return e.Topology.GetLocation(owner).Index >= e.partCount }):
		return nil, errors.New("rows have moved to a node that was added during the backup's start; take the backup again")
	case e.catalog.Stage != nil || e.catalog.RestoreID != "":
		return nil, errors.New("a schema change or a restore is in progress; take the backup after it")
	case listRegistrations(e.global)[request.Name].id != e.backup.ID:
		return nil, fmt.Errorf("backup %q is not registered, so it would not be purged", request.Name)
	}
	if e.repository, e.ledgerEntry, err = e.beginBackup(ctx, e.backup, e.seal, e.catalog); err != nil {
		return nil, err
	}
	if err := e.awaitCheckpoint(sealCtx, e.watcher, e.homes, e.seal); err != nil {
		return nil, err
	}
	e.watcher.StopCollecting()
	keys, err := e.watcher.TakeKeys()
	if err != nil {
		return nil, err
	}
	keys = slices.DeleteFunc(keys, func(key txn.Key) bool { return !e.ownsKey(key) || !sql.IsBackedUp(e.catalog, key.GetRelation()) })
	for chunk := range slices.Chunk(keys, readsPerLock) {
		e.Runner.View(func(x *executor.Executor) { changed, err = e.appendRowsAtSeal(changed, x, chunk) })
		if err != nil {
			return nil, err
		}
	}
	e.setErasureObserver(nil)
	e.erasedValues, e.changedRows = nil, map[string]row.Row{}
	for _, key := range keys {
		e.changedRows[string(key)] = nil
	}
	for _, found := range changed {
		e.changedRows[string(found.Key)] = found.Row
	}
	return changed, e.writeCatalog()
}

func (e *export) appendRowsAtSeal(rows []archive.Row, x *executor.Executor, keys []txn.Key) ([]archive.Row, error) {
	for _, key := range keys {
		result, _ := x.TryRead(&shard.ReadRequest{Span: txn.Span{Start: key}, Position: e.seal.GetLastPosition(), WithPersonal: key.GetHome() == e.region, Limit: 1})
		if result.Status == shard.ReadTooOld {
			return nil, errVersionsCollected
		} else if result.Status != shard.ReadServed {
			return nil, errors.New("this node can no longer read at the backup's position")
		}
		if len(result.Rows) > 0 && len(result.Rows[0].Row) > 0 {
			// A value is kept before it becomes unreadable, so this order misses none.
			values := slices.Concat(result.Rows[0].Personal, e.getErasedValues(key))
			rows = append(rows, archive.Row{Key: key, Row: bytes.Clone(result.Rows[0].Row), Values: values})
		}
	}
	return rows, nil
}

// writeCatalog writes the same bytes on every node.
func (e *export) writeCatalog() error {
	builder := e.backup.NewCatalog(e.seal)
	err := e.global.Scan(txn.NewPrefixSpan(txn.NewKey(txn.Global, catalog.RelationID)), 0, func(key txn.Key, stored row.Row) (bool, error) {
		builder.Add(archive.Row{Key: key, Row: stored})
		return true, nil
	})
	if err == nil {
		_, err = e.writeSegment(builder)
	}
	return err
}

func (e *export) ownsKey(key txn.Key) bool { return e.zone.GetKeyOwner(key) == e.Self }

// scanSnapshot calls visit with each own row of span in the snapshot. Another goroutine reads the next page meanwhile.
func (e *export) scanSnapshot(ctx context.Context, span txn.Span, visit func(archive.Row) error) error {
	return runPipeline(ctx, func(emit func([]storage.KeyVersion) error) error {
		for {
			page, err := e.watcher.ScanSnapshot(span, scanPageBytes)
			if err != nil || len(page) == 0 {
				return err
			} else if err := emit(page); err != nil {
				return err
			}
			span.Start = page[len(page)-1].Key.GetSuccessor()
		}
	}, func(page []storage.KeyVersion) (err error) {
		for i := 0; i < len(page) && err == nil; i++ {
			if page[i].Row != nil && e.ownsKey(page[i].Key) {
				err = visit(archive.Row{Key: page[i].Key, Row: page[i].Row})
			}
		}
		return err
	})
}

// readRowAtSeal returns this node's row at key, or nil.
func (e *export) readRowAtSeal(key txn.Key) (row.Row, error) {
	if stored, isChanged := e.changedRows[string(key)]; isChanged {
		return stored, nil
	}
	page, err := e.watcher.ScanSnapshot(txn.Span{Start: key, End: key.GetSuccessor()}, 1)
	if len(page) == 0 {
		return nil, err
	}
	return page[0].Row, err
}
