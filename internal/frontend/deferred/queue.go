package deferred

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/takeover"
	"github.com/domicile-db/domicile/internal/sql"
)

const (
	// queuePollInterval is the interval of the passes over a queue. A pass reads only this node's
	// memory and disk, so an idle cluster sends and logs nothing for it.
	queuePollInterval = 200 * time.Millisecond
	// maxRunningCallCount bounds the calls that one callQueue runs.
	maxRunningCallCount = 128
	// retryDelay is how long a call waits after a transient error.
	retryDelay = time.Second
	// backlogAge is the age at the start of a complete pass from which a call belongs to the backlog without a
	// callRecord. It exceeds the time for which an entry normally stays pending, or waits for a takeover.
	backlogAge = 10 * time.Second
)

var errHomeNotCurrent = errors.New("a home of the queue is not current")

// homeCalls is the calls of a region that await one home. Those that were blocked, or have outlasted a pass, form its
// backlog. That has a callQueue of its own, so that no new call waits for their retries.
type homeCalls struct {
	config  *Config
	pacer   *callPacer
	awaited txn.Home
	// running holds the keys of the running calls.
	running sync.Map
	// backlogEnd is the txn.Time below which every entry belongs to the backlog.
	backlogEnd atomic.Int64
	// hasBacklog is set if a pass has seen an entry of the backlog since the backlog's own last pass started.
	hasBacklog atomic.Bool
}

func (c *homeCalls) isInBacklog(entry Entry) bool {
	return int64(entry.Position.Time) < c.backlogEnd.Load() || c.pacer.wasBlocked(entry.Key)
}

// callQueue is one node's part in running either the backlog of a homeCalls or its other calls. Each node sees
// the entries in its own buckets, and the three zones divide those by a hash of the key. Correctness
// does not depend on either division.
type callQueue struct {
	*homeCalls
	isBacklog bool
	// heads is indexed by the zone whose share it describes.
	heads   [placement.ZonesPerRegion]shareHead
	monitor *takeover.Monitor

	// slots has an element for each running call.
	slots   chan struct{}
	workers sync.WaitGroup
}

// shareHead is the oldest entry of a share. While it changes, some node is working on the share.
type shareHead struct {
	key       txn.Key
	writtenAt txn.Time
	// idleDuration is the time from since to the last pass that found key.
	since        time.Time
	idleDuration time.Duration
}

// runCallQueue runs one part of calls, whenever their home is reachable, until ctx ends.
func runCallQueue(ctx context.Context, calls *homeCalls, isBacklog bool) {
	q := &callQueue{homeCalls: calls, isBacklog: isBacklog, monitor: takeover.NewMonitor(calls.config.Gateway), slots: make(chan struct{}, maxRunningCallCount)}
	defer q.workers.Wait()
	for q.config.WaitForTick(ctx, queuePollInterval) {
		if isBacklog && !q.hasBacklog.Swap(false) {
			continue
		}
		startedAt := q.config.Gateway.GetFrontierTime()
		if !q.isRunnable() || q.runPass(ctx) != nil {
			// The other zones could probably not work either, so their time starts again.
			clear(q.heads[:])
		} else if !isBacklog {
			q.backlogEnd.Store(int64(startedAt.Add(-backlogAge)))
		}
	}
}

func (q *callQueue) isRunnable() bool {
	g := q.config.Gateway
	return g.IsCaughtUp() && g.IsHomeCurrent(q.config.Region) && g.IsHomeCurrent(q.awaited)
}

// runPass starts every call of this zone's share, and of the shares that it takes over.
func (q *callQueue) runPass(ctx context.Context) error {
	var isSeen [placement.ZonesPerRegion]bool
	return q.config.Gateway.ScanOwnBuckets(ctx, sql.NewCallQueueSpan(q.config.Region, q.awaited), func(entries []Entry) error {
		// A pass may outlast the slowness of a node, so each page decides again.
		var isDecided, isTaken [placement.ZonesPerRegion]bool
		for _, entry := range entries {
			isInBacklog := q.isInBacklog(entry)
			if isInBacklog {
				q.hasBacklog.Store(true)
			}
			if isInBacklog != q.isBacklog {
				continue
			}
			share := takeover.ComputeShare(entry.Key)
			if !isSeen[share] {
				isSeen[share] = true
				q.observeHead(share, entry)
			}
			if !isDecided[share] {
				isDecided[share], isTaken[share] = true, q.isShareDue(share)
			}
			if isTaken[share] {
				if err := q.startCall(ctx, entry); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// observeHead notes the oldest entry of a share.
func (q *callQueue) observeHead(share int, entry Entry) {
	head := &q.heads[share]
	if !bytes.Equal(head.key, entry.Key) {
		*head = shareHead{key: bytes.Clone(entry.Key), writtenAt: entry.Position.Time, since: time.Now()}
	}
	head.idleDuration = time.Since(head.since)
}

// isShareDue reports whether this node runs share now.
func (q *callQueue) isShareDue(share int) bool {
	var predecessors []txn.NodeID
	for zone := share; zone != q.config.Zone; zone = (zone + 1) % placement.ZonesPerRegion {
		predecessors = append(predecessors, q.config.Gateway.GetReplica(zone))
	}
	head := &q.heads[share]
	return q.monitor.IsDue(predecessors, q.config.Gateway.GetFrontierTime().Sub(head.writtenAt), head.idleDuration)
}

// startCall waits for a free slot, and runs the call of entry in it unless it is running or postponed.
func (q *callQueue) startCall(ctx context.Context, entry Entry) error {
	if _, isRunning := q.running.Load(string(entry.Key)); isRunning || q.pacer.isPostponed(entry.Key) {
		return nil
	}
	select {
	case q.slots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if !q.isRunnable() || q.config.Gateway.IsRestoring() {
		<-q.slots
		return errHomeNotCurrent
	}
	q.running.Store(string(entry.Key), struct{}{})
	q.workers.Go(func() {
		step := q.advanceCall(ctx, entry)
		q.config.Steps.WithLabelValues(string(step)).Inc()
		if step == stepRetried && q.isInBacklog(entry) == q.isBacklog {
			clock.SleepUnlessDone(ctx, retryDelay)
		}
		q.running.Delete(string(entry.Key))
		<-q.slots
	})
	return nil
}
