// Package backup is a node's part in backups and restores. Package coordinator drives the nodes through the
// commands of protocol.go, and package archive defines the files.
//
// The nodes of one zone of each region write that region's rows at one position (export.go). A restore writes
// them to a new cluster as transactions (import.go), so it does not depend on the number of nodes. The cluster
// lists its backups in home Global (registry.go). An erasure enters the ledger of package repository before it is
// acknowledged (erasure_record.go), and the nodes then destroy the secrets of its holders (purger.go). The nodes append
// the later changes to a continuous backup (archiver.go), and a restore merges those with its rows (change_merge.go).
package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/frontend/maintenance"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	pollInterval = 20 * time.Millisecond
	eraTimeout   = 30 * time.Second
	// listTimeout and changeTimeout end the wait for a stalled volume before the client gives up.
	listTimeout, changeTimeout = 20 * time.Second, 40 * time.Second
)

// Config is what an Agent needs from its node.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	// ListLocalAgents returns the agents of all virtual nodes of this process. Only one of them has a SQL port.
	ListLocalAgents func() []*Agent
	// GetClusterID returns an ID that survives the loss of commits, and that a restore does not copy.
	GetClusterID func() string
	// GetHistoryID returns an ID that changes before the logs of any region resume after a recovery.
	GetHistoryID func() string
	// DataDirectory is that of the virtual node.
	DataDirectory string
	// Path is the backup directory of the node's region, or "".
	Path string
	// MirrorPath is the directory of the second copy of the repository, or "" for Path.
	MirrorPath  string
	Deadline    purge.Deadline
	Store       *storage.ReplaceableStore
	Runner      *executor.Runner
	Gateway     *gateway.Gateway
	Maintenance *maintenance.Worker
	Changes     *changelog.Client
	Send        message.Sender
	Logger      *slog.Logger
}

// Agent runs one node's commands and its purge of backups. Its methods are safe for concurrent use.
type Agent struct {
	Config
	region    txn.Home
	directory archive.Directory
	jobs      jobRunner
	purger    purger
	// repositories holds the results of openRepository.
	repositories sync.Map
	// ownLineage is that of the repository which the cluster is known to own, or "". It outlives a lost row at lineageKey.
	ownLineage   atomic.Pointer[string]
	acknowledged acknowledgedErasures
	// stalledWriteCount counts the calls that writeRepository has left running.
	stalledWriteCount atomic.Int64
	lateLinks         lateLinkCache
	// segmentMutex is held from reading personal values until they are encrypted and written.
	segmentMutex sync.Mutex
	// runningExport is guarded by segmentMutex, and may be nil.
	runningExport  *export
	recordRequests errgroup.Group
	// awaitedReplies maps the ID of each unanswered ErasureRecordRequest to a channel for its question or nil.
	awaitedReplies sync.Map
	recovery       recoveryChecks
	// archivers is replaced by runArchivers.
	archivers atomic.Pointer[map[chainID]*archiver]
}

// NewAgent returns an Agent. The caller must call Run.
func NewAgent(config Config) *Agent {
	a := &Agent{Config: config, region: config.Topology.GetLocation(config.Self).Region}
	a.directory, a.purger.agent = archive.Directory{Path: config.Path, Region: config.Topology.GetHomeName(a.region)}, a
	a.purger.marks = map[string]observedMark{}
	a.ownLineage.Store(new(""))
	a.recordRequests.SetLimit(maxRecordRequestCount)
	a.resumeRecoveryChecks()
	a.loadKnownHistory()
	return a
}

// Run purges the backups until ctx ends, and then stops the job in progress.
func (a *Agent) Run(ctx context.Context) error {
	var repairer sync.WaitGroup
	defer repairer.Wait()
	if err := a.deleteTemporaryStores(); err != nil {
		a.Logger.Warn("cannot delete the temporary files of an earlier process", "error", err)
	}
	for name, run := range map[string]func(context.Context){
		"archivers": a.runArchivers, "rewrites": a.runRewrites, "registry repairs": a.runRegistryRepairs, "recovery checks": a.runRecoveryChecks,
		"history": a.followHistory, "directory marker": a.markDirectory, "holder sweep": func(ctx context.Context) { a.Maintenance.SweepHolderRows(ctx, a.selectUnusedKeys) },
	} {
		repairer.Go(func() { background.Supervise(ctx, a.Logger, "backup "+name, run) })
	}
	background.Supervise(ctx, a.Logger, "backup purge", a.purger.run)
	a.jobs.stop()
	return nil
}

// RunCommand implements domicile.backup_command.
func (a *Agent) RunCommand(encoded string) (string, error) {
	var request Request
	if json.Unmarshal([]byte(encoded), &request) != nil || !clusterversion.GetSupported().Contains(request.Version) {
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "the request is not one of version %v of 'domicile backup'", clusterversion.GetSupported())
	}
	response, err := a.dispatchCommand(&request)
	if _, isSQLError := errors.AsType[*sqlerr.Error](err); isSQLError {
		return "", err
	} else if err != nil {
		return "", sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "%v", err)
	}
	data, err := json.Marshal(response)
	return string(data), err
}

func (a *Agent) dispatchCommand(request *Request) (response Response, err error) {
	switch request.Command {
	case List:
		return a.listBackups()
	case Create:
		err = changeVolume(func() error { return a.createBackup(request) })
	case Register:
		response.Token, err = a.registerBackup(registration{name: request.Name, id: request.ID, isContinuous: request.IsContinuous})
	case TakeOver:
		response.Token, err = a.takeOverBackups(request.Inherited)
	case Unregister:
		response.Token, err = a.unregisterBackup(request.Name, request.ID)
	case Forget:
		response.Token, err = a.forgetBackup(request.Name, request.ID)
	case CheckRegion:
		_, _, err = a.loadFreshEra()
	case MarkDeleted:
		response.Token, err = a.markDeleted(request.Name, request.ID)
	case AdvanceSequences:
		err = a.advanceSequences(request.SequenceBounds)
	case FindSequenceBounds:
		err = a.jobs.startReadingJob(request, a.findSequenceBounds)
	case RepeatErasures:
		err = a.jobs.startReadingJob(request, a.repeatErasures)
	case CompleteTakeOver:
		err = a.jobs.startReadingJob(request, a.completeTakeOver)
	case Complete:
		err = changeVolume(func() error { return a.completeBackup(request) })
	case Delete:
		err = changeVolume(func() error { return a.deleteBackup(request) })
	case DeleteEmpty:
		err = changeVolume(func() error { return a.directory.DeleteIfEmpty(request.Name) })
	case BeginRestore:
		_, response.Token, err = a.Gateway.WriteWithValues(txn.Position{}, sql.NewRestoreBeginning(request.JobID), nil)
	case AwaitToken:
		err = a.awaitEra(request.Token.Era)
	case Export:
		return a.startExport(request)
	case ListParts:
		response.Parts = listParts(a.ListLocalAgents())
	case FindBoundary:
		response.Boundary, err = callWithTimeout(changeTimeout, func() (*Boundary, error) { return a.findBoundary(request) })
	case Verify:
		err = a.startJob(request, a.verifyBackup)
	case Import:
		err = a.startJob(request, a.importRows)
	case EndRestore:
		err = a.startJob(request, a.importGlobalRows)
	case SetSeal, WriteRows, GetStatus, Cancel:
		return a.jobs.controlJob(request)
	default:
		err = fmt.Errorf("unknown command %q", request.Command)
	}
	return response, err
}

func (a *Agent) useBackup(request *Request, use func(*archive.Backup) error) error {
	b, err := a.directory.Open(request.Name, request.ID)
	if err != nil {
		return err
	}
	defer b.Close()
	return use(b)
}

func (a *Agent) startJob(request *Request, run func(context.Context, *job, *archive.Backup) error) error {
	return a.jobs.startReadingJob(request, func(ctx context.Context, j *job) error {
		return a.useBackup(request, func(b *archive.Backup) error { return run(ctx, j, b) })
	})
}

// deleteBackup deletes a backup that is marked as deleted, or that this cluster has written and does not list.
func (a *Agent) deleteBackup(request *Request) error {
	if err := a.awaitEra(request.Token.Era); err != nil {
		return err
	}
	global, c, err := a.loadFreshEra()
	if err != nil {
		return err
	}
	entry := listRegistrations(global)[request.Name]
	var header archive.Header
	err = a.useBackup(&Request{Name: request.Name}, func(b *archive.Backup) error {
		header = b.Header
		return nil
	})
	isMarked := entry.isDeleted && entry.id == request.ID
	isUnlisted := entry.id != request.ID && header.WriterID == a.GetClusterID()
	r := a.newRepositoryView(global, c).Repository
	switch {
	case err == nil && header.ID != request.ID:
		return nil
	case isMarked || isUnlisted:
		return removeBackup(r, request.ID, func() error { return a.directory.Delete(request.Name, request.ID) })
	case errors.Is(err, archive.ErrNoBackup) || errors.Is(err, archive.ErrEmpty):
		return nil
	}
	return errors.Join(fmt.Errorf("backup %q is not marked as deleted in this cluster", request.Name), err)
}

func (a *Agent) listBackups() (Response, error) {
	response := Response{Region: a.directory.Region, Regions: a.Topology.GetRegionNames(), Registered: map[string]string{}, Era: a.Runner.GetHomeEra()}
	global, c, err := a.loadFreshEra()
	if err != nil {
		return response, err
	}
	if err := cmp.Or(c.CheckEmpty(), catalog.CheckUnobserved(workspace.NewBuffer(global))); err != nil {
		response.CatalogError = sqlerr.Convert(err).Message
	}
	for name, entry := range listRegistrations(global) {
		response.Registered[name] = entry.id
		if entry.isReadOnly {
			response.ReadOnly = append(response.ReadOnly, name)
		} else if entry.isDeleted {
			response.Deleted = append(response.Deleted, name)
		}
	}
	response.Lineage, response.WriterID, response.RestoredTime = readID(global, lineageKey), a.GetClusterID(), findRestoredTime(global, c)
	response.IsRestored = readRestoreSeal(global) != txn.Seal{}
	backlogCount := a.countBacklogBatches()
	if response.Backups, err = callWithTimeout(listTimeout, a.readSummaries); err != nil {
		response.DirectoryError, response.IsReadingLedger = err.Error(), errors.Is(err, errVolumeStalled) && a.countBacklogBatches() != backlogCount
		return response, nil
	}
	names, ids, r := slices.Clone(response.ReadOnly), response.Registered, a.openRepository(response.Lineage)
	response.IsSuperseded = r.GetOwnership().IsSuperseded
	// After a timeout, no backup counts as deleted.
	response.DeletedByOwner, _ = callWithTimeout(listTimeout, func() ([]string, error) {
		return slices.DeleteFunc(names, func(name string) bool {
			return r.FindBackup(ids[name]).Phase != repository.Deleted && !a.directory.HasDeletionMarker(ids[name])
		}), nil
	})
	return response, nil
}

func (a *Agent) readSummaries() (summaries []Summary, err error) {
	names, err := a.directory.ListNames()
	for _, name := range names {
		summary := Summary{Header: archive.Header{Name: name}}
		if err := a.useBackup(&Request{Name: name}, func(b *archive.Backup) (err error) {
			if err = summary.load(b, a.openRepository(b.Lineage)); err == nil && b.IsContinuous {
				summary.End, err = a.readArchiveEnd(b)
			}
			return err
		}); errors.Is(err, archive.ErrNoBackup) {
			continue
		} else if err != nil {
			summary.Error, summary.IsEmpty = err.Error(), errors.Is(err, archive.ErrEmpty)
		}
		summaries = append(summaries, summary)
	}
	return summaries, err
}

func (s *Summary) load(b *archive.Backup, r *repository.Repository) error {
	manifest, err := b.ReadManifest()
	s.Header, s.Seal, s.ForeignFile = b.Header, manifest.Seal, b.FindForeignFile()
	for _, segment := range manifest.Segments {
		s.RowCount, s.ByteCount = s.RowCount+segment.RowCount, s.ByteCount+segment.ByteCount
	}
	ledgerErr := r.Refresh()
	if b.IsLegacy() && errors.Is(ledgerErr, repository.ErrAbsent) {
		ledgerErr = nil
	}
	phase := r.FindBackup(b.ID).Phase
	s.LedgerNumber, s.IsDeleted, s.IsUnconverted = r.GetLastNumber(), phase == repository.Deleted, !b.IsEncrypted && phase == repository.Unknown
	switch {
	case err != nil || ledgerErr != nil:
		return cmp.Or(err, ledgerErr)
	case s.IsDeleted:
		return errors.New("the backup was deleted, and only its files remain")
	case b.IsLegacy() || phase == repository.Complete:
		return nil
	case phase == repository.Unknown:
		return errors.New("the repository's ledger does not list the backup")
	}
	return archive.ErrIncomplete
}

// awaitEra returns once every fresh read in this region sees era.
func (a *Agent) awaitEra(era txn.Era) error {
	for startedAt := time.Now(); a.Runner.GetHomeEra() < era; time.Sleep(pollInterval) {
		if time.Since(startedAt) > eraTimeout {
			return fmt.Errorf("region %q has not entered era %d within %v", a.directory.Region, era, eraTimeout)
		}
	}
	return nil
}

// awaitCheckpoint returns once the store of watcher has every write to homes at or below seal.
func (a *Agent) awaitCheckpoint(ctx context.Context, watcher *storage.Watcher, homes txn.HomeSet, seal txn.Seal) error {
	for isFinished := false; !isFinished; {
		if !clock.SleepUnlessDone(ctx, pollInterval) {
			return context.Cause(ctx)
		}
		a.Runner.View(func(x *executor.Executor) { isFinished = x.CheckFinishedThrough(homes, seal) })
	}
	// The next checkpoint may have been taken already.
	for count, target := -1, watcher.GetCheckpointCount()+2; watcher.GetCheckpointCount() < target; {
		if current := watcher.GetCheckpointCount(); current != count {
			count = current
			a.Runner.Update(func(x *executor.Executor, _ txn.Time) { x.RequestCheckpoint() })
		}
		if !watcher.IsCurrent(a.Store) {
			return errors.New("this node has replaced its checkpoint with a snapshot")
		}
		if !clock.SleepUnlessDone(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}
