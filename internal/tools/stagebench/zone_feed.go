package stagebench

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

const (
	feedInterval = txn.BusyAppendInterval
	// maxQueuedRequestCount bounds the requests that wait for the feed. Further ones are dropped, and sent again.
	maxQueuedRequestCount = 4096
)

// zoneFeed stands in for the log replicas of a node. It publishes the generated logs that the topology places there.
type zoneFeed struct {
	*nodeProcess
	// The arrays are indexed by home. publishers is nil for the logs of other nodes.
	logs       [txn.Global + 1]*logReader
	publishers [txn.Global + 1]*feed.Publisher
	// sources holds the replica to which this node's executor has sent its last request.
	sources  [txn.Global + 1]atomic.Uint32
	requests chan message.Message
	workers  [txn.Global + 1]sliceWorker
}

// sliceWorker is a feed.Worker with its own goroutine. A log server also has one for each home.
type sliceWorker struct {
	tasks chan func() error
	meter stagetime.Meter
}

// ScheduleTask implements feed.Worker.
func (w *sliceWorker) ScheduleTask(_ int, task func() error) error {
	w.tasks <- task
	return nil
}

func (f *zoneFeed) runWorker(w *sliceWorker) (err error) {
	for err == nil {
		task := <-w.tasks
		w.meter.StartTurn()
		err = task()
		w.meter.EndTurn()
		f.transport.Flush()
	}
	return err
}

// findBusiestWorker returns the reading of the worker that has run the longest.
func (f *zoneFeed) findBusiestWorker() (busiest stagetime.Reading) {
	for home := range f.workers {
		if reading := f.workers[home].meter.GetReading("slicing", ""); reading.BusyTime >= busiest.BusyTime {
			busiest = reading
		}
	}
	return busiest
}

// getArrivalDelay returns the time from a seal of home until the log or mirror in measuredRegion has committed its batch.
func getArrivalDelay(home txn.Home) time.Duration {
	if home == txn.Global {
		return -eraLead / 2
	} else if int(home) >= len(regionNames) {
		return 0
	}
	return getOneWayDelay(home, measuredRegion) + txn.BusyAppendInterval
}

func openZoneFeed(p *nodeProcess) (_ *zoneFeed, err error) {
	f := &zoneFeed{nodeProcess: p, requests: make(chan message.Message, maxQueuedRequestCount)}
	for _, stream := range p.topology.ListStreams() {
		home, replica := stream.Home, p.topology.ListReplicas(measuredRegion, stream)[p.topology.GetLocation(p.Self).Zone]
		if f.logs[home], err = openLog(formatLogPath(p.InputDirectory, home), getArrivalDelay(home), replica); err != nil {
			return nil, err
		}
		if replica == p.Self {
			f.publishers[home] = feed.NewPublisher(p.topology, stream, f.logs[home], p.transport.Queue)
			worker := &f.workers[home]
			worker.tasks, f.publishers[home].SliceWorker = make(chan func() error, maxQueuedRequestCount), worker
			p.startGoroutine(func() error { return f.runWorker(worker) })
		}
	}
	return f, nil
}

// redirectRequest addresses a subscription to this zone's replica, which also answers for those of the other zones.
func (f *zoneFeed) redirectRequest(m message.Message) message.Message {
	request, _ := feed.DecodeRequest(m)
	f.sources[request.Stream.Home].Store(uint32(m.To))
	m.To = f.logs[request.Stream.Home].leader
	return m
}

func (f *zoneFeed) redirectResponse(m message.Message) message.Message {
	stream, _ := feed.PeekStream(m)
	m.From = txn.NodeID(f.sources[stream.Home].Load())
	return m
}

func (f *zoneFeed) queueRequest(m message.Message) {
	select {
	case f.requests <- m:
	default:
	}
}

func (f *zoneFeed) run(ctx context.Context, reads *readclient.Client) (err error) {
	timer := time.NewTimer(0)
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case m := <-f.requests:
			err = f.handleRequest(m, reads)
		case <-timer.C:
		}
		for range len(f.requests) {
			err = errors.Join(err, f.handleRequest(<-f.requests, reads))
		}
		now := clock.ReadProcessClock()
		deadline := now.Add(time.Second)
		for _, publisher := range f.publishers {
			if publisher != nil {
				err = errors.Join(err, publisher.Tick(now))
				deadline = min(deadline, publisher.GetNextDeadline(), now.GetNextMultiple(feedInterval))
			}
		}
		timer.Reset(deadline.Sub(clock.ReadProcessClock()))
	}
	return err
}

// handleRequest takes a subscription of any node, or this node's request for a read index.
func (f *zoneFeed) handleRequest(m message.Message, reads *readclient.Client) error {
	now := clock.ReadProcessClock()
	if m.Kind == message.Subscribe {
		request, err := feed.DecodeRequest(m)
		if err == nil {
			f.publishers[request.Stream.Home].Receive(now, request)
		}
		return err
	}
	var replicas []logserver.ReplicaProgress
	for _, stream := range f.topology.ListStreams() {
		log := f.logs[stream.Home]
		seal := log.seals[log.GetSourceState().LastSequence-1]
		replicas = append(replicas, logserver.ReplicaProgress{Stream: stream, Leader: log.leader, Appended: seal, Committed: seal, IsCommitKnown: true})
	}
	reply := logserver.NewReadIndexReply(f.Self, reads.TakeMark(), replicas)
	reply.From = m.To
	return reads.Step(now, reply)
}
