package node

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

const (
	// writeHistoryPercent is the share of a node's memory that bounds its purge.WriteHistory.
	writeHistoryPercent = 2
	// writeHistorySaveInterval is the time between appends to the file writeHistoryFileName.
	writeHistorySaveInterval = 100 * time.Millisecond
	writeHistoryFileName     = "write-reports"
)

// logScrub is the state with which a node removes dead values from personal log files that it cannot delete.
type logScrub struct {
	writes  *purge.WriteHistory
	file    purge.WriteHistoryFile
	queries *purge.CheckpointQueries
	// scrubbedThrough is purge.LocalState.LogsScrubbedThrough.
	scrubbedThrough atomic.Int64
}

// findFrontierZoneMap implements purge.LogScrubber.GetZoneMap.
func (n *node) findFrontierZoneMap() *placement.ZoneMap {
	era := n.readHomeFrontier().Era
	if maps, newestEra := n.executor.GetKnownOwners(); era <= newestEra {
		return maps.GetZoneMap(n.self, era)
	}
	return nil
}

func (n *node) initializeScrub() {
	n.scrub.writes = purge.NewWriteHistory(n.self, n.topology, int(n.memory.getShare(writeHistoryPercent)))
	n.scrub.file = purge.WriteHistoryFile{History: n.scrub.writes, FS: vfs.Default, Path: filepath.Join(n.directory, raftlog.PublicDirectory, writeHistoryFileName)}
	if err := n.scrub.file.LoadReports(); err != nil {
		n.logger.Warn("failed to read the write reports", "error", err)
	}
	n.scrub.queries = purge.NewCheckpointQueries(purge.QueryConfig{
		Topology: n.topology, Send: n.router.Send, Timeout: n.getPurgeDeadline().GetMaxAbsence(), ScanCheckpoint: n.scanCheckpoint,
		IsSilent: func(node txn.NodeID) bool { return n.purge.IsSilent(executor.ReadClock(), node) }, ReadFrontier: n.readHomeFrontier,
	})
}

// listWriteReportReceivers returns the nodes of this zone with a replica of the home's log.
func (n *node) listWriteReportReceivers() (logNodes []txn.NodeID) {
	location := n.topology.GetLocation(n.self)
	for _, stream := range n.topology.ListStreams() {
		if replica := n.topology.ListReplicas(location.Region, stream)[location.Zone]; stream.Home == location.Region && !slices.Contains(logNodes, replica) {
			logNodes = append(logNodes, replica)
		}
	}
	return logNodes
}

// newWriteReportSender returns executor.Config.ReportWrites.
func (n *node) newWriteReportSender() func([]byte) {
	logNodes := n.listWriteReportReceivers()
	return func(report []byte) {
		for _, logNode := range logNodes {
			n.transport.Send(message.Message{To: logNode, Kind: message.WriteReport, Public: report})
		}
	}
}

// saveWriteReports runs until ctx ends.
func (n *node) saveWriteReports(ctx context.Context) error {
	if !slices.Contains(n.listWriteReportReceivers(), n.self) {
		return nil
	}
	for interval := writeHistorySaveInterval; clock.SleepUnlessDone(ctx, interval); {
		interval = writeHistorySaveInterval
		if err := n.scrub.file.SaveReports(); err != nil {
			n.logger.Warn("failed to store the write reports", "error", err)
			interval = n.getPurgeDeadline().GetMaxCheckpointInterval()
		}
	}
	return n.scrub.file.Close()
}

// scrubOverdueLogs runs until ctx ends. It scrubs the personal log files while the oldest has outlived the
// retention for a node that is down, as it has when this node returns from such an absence.
func (n *node) scrubOverdueLogs(ctx context.Context) error {
	deadline, oldestSince := n.getPurgeDeadline(), time.Now()
	var oldestSegment uint32
	for clock.SleepUnlessDone(ctx, deadline.GetMaxCheckpointInterval()) {
		files := n.logs.GetPurgeStatus()
		n.scrub.writes.SetPurgedThrough(files.PurgedThrough)
		if files.Oldest != oldestSegment || files.Newest == 0 {
			oldestSegment, oldestSince = files.Oldest, time.Now()
		}
		isReturning := n.purge.IsPurgingAfterAbsence() && n.executor.IsCaughtUp()
		if isReturning || time.Since(oldestSince) >= deadline.GetMaxAbsence()+deadline.GetSegmentAge() {
			n.scrubLogs(ctx)
		}
	}
	return nil
}

// scrubLogs takes the live values of each node of the zone from the first source that it can reach: a read of its
// personal tables, a checkpoint of its buckets, or its earlier reports.
func (n *node) scrubLogs(ctx context.Context) {
	frontier := n.readHomeFrontier()
	scrubber := purge.LogScrubber{GetZoneMap: n.findFrontierZoneMap, ScrubSections: n.logs.ScrubSections}
	mayRead := n.executor.IsCaughtUp()
	releaseSnapshot := sync.OnceFunc(n.gateway.HoldSnapshot(frontier.Time))
	defer releaseSnapshot()
	scrubbedThrough, err := scrubber.RemoveDeadValues(frontier, func(owner txn.NodeID, seal txn.Seal, dead purge.ReferenceSet) purge.SealRange {
		if mayRead && len(n.scrub.queries.ListReachableReplicas(owner)) > 0 {
			if n.gateway.VisitReferences(ctx, owner, seal, func(reference txn.Reference) { delete(dead, reference) }) == nil {
				return purge.SealRange{Through: seal}
			}
		}
		// Each further read could wait for its timeout too.
		mayRead = false
		releaseSnapshot()
		if marked := n.scrub.queries.MarkReferences(ctx, owner, seal, dead); marked != (purge.SealRange{}) {
			return marked
		}
		return n.scrub.writes.MarkReferences(owner, seal, dead)
	})
	if err != nil {
		n.logger.Warn("failed to remove dead values from the personal log", "error", err)
		return
	}
	n.scrub.scrubbedThrough.Store(int64(scrubbedThrough.Time))
}
