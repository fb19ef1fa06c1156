package gateway

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// queuePollInterval is the interval of the passes over a queue. A pass reads only this node's
	// memory and disk, so an idle cluster sends and logs nothing for it.
	queuePollInterval = 200 * time.Millisecond
	// maxRunningCallCount bounds the calls that one node runs from one queue.
	maxRunningCallCount = 128
	// takeoverDelay is how long the oldest call of a zone's share may wait before the next zone runs that
	// share. The third zone waits twice as long.
	takeoverDelay = 2 * time.Second
	// retryDelay is how long a call waits after a transient error.
	retryDelay = time.Second
)

var errHomeNotCurrent = errors.New("a home of the queue is not current")

// callQueue is one node's part in running the calls of its region that await one home. Each node sees
// the entries in its own buckets, and the three zones divide those by a hash of the key. Correctness
// does not depend on that division.
type callQueue struct {
	gateway *Gateway
	pacer   *callPacer
	awaited txn.Home
	// heads is indexed by the zone whose share it describes.
	heads [placement.ZonesPerRegion]shareHead

	// slots has an element for each running call, and running holds their keys.
	slots   chan struct{}
	running sync.Map
	workers sync.WaitGroup
}

// shareHead is the oldest entry of a share. While it changes, some node is working on the share.
type shareHead struct {
	key   txn.Key
	since time.Time
}

// runCallQueue runs the calls that await a home, whenever that home is reachable, until ctx ends.
func (g *Gateway) runCallQueue(ctx context.Context, pacer *callPacer, awaited txn.Home) {
	q := &callQueue{gateway: g, pacer: pacer, awaited: awaited, slots: make(chan struct{}, maxRunningCallCount)}
	defer q.workers.Wait()
	for clock.WaitForTick(ctx, queuePollInterval) {
		if !q.isRunnable() || q.runPass(ctx) != nil {
			// The other zones could probably not work either, so their time starts again.
			clear(q.heads[:])
		}
	}
}

func (q *callQueue) isRunnable() bool {
	g := q.gateway
	return g.Runner.IsCaughtUp() && g.IsHomeCurrent(g.region) && g.IsHomeCurrent(q.awaited)
}

// runPass starts every call of this zone's share, and of the shares that have stalled.
func (q *callQueue) runPass(ctx context.Context) error {
	g := q.gateway
	var isSeen, isTaken [placement.ZonesPerRegion]bool
	return g.scanOwnBuckets(ctx, sql.NewCallQueueSpan(g.region, q.awaited), func(entries []storage.KeyVersion) error {
		for _, entry := range entries {
			share := int(xxhash.Sum64(entry.Key) % placement.ZonesPerRegion)
			if !isSeen[share] {
				isSeen[share], isTaken[share] = true, q.observeHead(share, entry.Key)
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

// observeHead notes the oldest entry of a share, and reports whether this node runs the share now.
func (q *callQueue) observeHead(share int, key txn.Key) bool {
	head := &q.heads[share]
	if !bytes.Equal(head.key, key) {
		*head = shareHead{key: bytes.Clone(key), since: time.Now()}
	}
	rank := (q.gateway.Topology.GetLocation(q.gateway.Self).Zone - share + placement.ZonesPerRegion) % placement.ZonesPerRegion
	return time.Since(head.since) >= time.Duration(rank)*takeoverDelay
}

// startCall waits for a free slot, and runs the call of entry in it unless it is running or postponed.
func (q *callQueue) startCall(ctx context.Context, entry storage.KeyVersion) error {
	if _, isRunning := q.running.Load(string(entry.Key)); isRunning || q.pacer.isPostponed(entry.Key) {
		return nil
	}
	select {
	case q.slots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if !q.isRunnable() || q.gateway.isRestoring() {
		<-q.slots
		return errHomeNotCurrent
	}
	q.running.Store(string(entry.Key), struct{}{})
	q.workers.Go(func() {
		step := q.advanceCall(ctx, entry)
		if q.gateway.DeferredSteps.WithLabelValues(string(step)).Inc(); step == stepRetried {
			sleep(ctx, retryDelay)
		}
		q.running.Delete(string(entry.Key))
		<-q.slots
	})
	return nil
}
