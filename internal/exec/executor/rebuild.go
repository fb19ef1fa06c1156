package executor

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/storage/personal"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

// All nodes of a region start a snapshot.Rebuild together, and submit nothing from then on. Each first reads the personal
// sections in the region's log, until the last record has expired. It then needs a checkpoint that has finished all those records,
// because the source has no personal section for a pending one.

// rebuildStartSkew is how much later than this node the others may start their transfers, and so make their sources keep inputs.
// Beyond it, a node may find that it has lost inputs, and need another rebuild.
const rebuildStartSkew = 2 * time.Second

var errRebuildRequested = errors.New("an operator has requested a rebuild from another region")

// RebuildRequest holds the parameters of Runner.StartRebuild.
type RebuildRequest struct {
	Source txn.NodeID
	// Logs has at least one replica of each partition of the region's home.
	Logs []LogSuffix
}

// LogSuffix is the batches whose personal sections a replica holds.
type LogSuffix struct {
	Partition     uint8
	Replica       txn.NodeID
	FirstSequence uint64
}

// StartRebuild replaces the checkpoint by one of another region. During a rebuild, it only changes the source.
func (r *Runner) StartRebuild(request RebuildRequest) (err error) {
	r.Update(func(x *Executor, _ txn.Time) {
		topology := x.config.Topology
		hasLogs, partitions := true, map[uint8]bool{}
		for _, log := range request.Logs {
			f := x.followers.find(txn.Stream{Home: x.location.Region, Partition: log.Partition})
			hasLogs, partitions[log.Partition] = hasLogs && f != nil && slices.Contains(topology.ListSequencers(f.stream), log.Replica), true
		}
		if !hasLogs || len(partitions) < topology.GetPartitionCount(x.location.Region) || !snapshot.IsRebuildPeer(topology, x.config.Self, request.Source) {
			err = fmt.Errorf("node %d cannot be rebuilt from node %d and the logs %v", x.config.Self, request.Source, request.Logs)
			return
		}
		r.rebuildRequest.Store(&request)
	})
	return err
}

// IsRebuilding reports whether a call of StartRebuild has neither finished nor failed.
func (r *Runner) IsRebuilding() bool { return r.rebuildRequest.Load() != nil }

// rebuildProgress belongs to the checkpointWorker.
type rebuildProgress struct {
	logs []LogSuffix
	// subscribers is parallel to logs. An element is nil once it has reached endTime.
	subscribers []*feed.Subscriber
	endTime     txn.Time
	values      personal.Index
	// source is 0 until the transfer starts.
	source txn.NodeID
}

// isReadingLog reports whether a rebuild has yet to start its transfer. Any other transfer would delete the old values.
func (c *checkpointWorker) isReadingLog() bool {
	return c.runner.IsRebuilding() && c.rebuild.source == 0
}

func (c *checkpointWorker) tickRebuild(now txn.Time) (err error) {
	request, p := c.runner.rebuildRequest.Load(), &c.rebuild
	if request == nil {
		return nil
	}
	if p.subscribers == nil {
		p.logs, p.endTime = request.Logs, now.Add(txn.MaxRecordLifetime)
		c.runner.Update(func(x *Executor, _ txn.Time) {
			err = x.RequireSnapshot(errRebuildRequested)
			for _, log := range p.logs {
				p.subscribers = append(p.subscribers, feed.NewSubscriber(feed.SubscriberConfig{
					Self: x.config.Self, Stream: txn.Stream{Home: x.location.Region, Partition: log.Partition}, IsSliced: true,
					Sources: []txn.NodeID{log.Replica}, NextSequence: log.FirstSequence, Send: x.config.Send,
					// A replica that has caught up holds, after FirstSequence, the batches that its leader had already purged.
					AllowsPurgedBatches: true,
				}))
			}
		})
	}
	isLogRead := true
	for _, subscriber := range p.subscribers {
		if subscriber != nil {
			subscriber.Tick(now)
			isLogRead = false
		}
	}
	if isLogRead && p.source != request.Source {
		p.source = request.Source
		c.endpoint.StartRebuild(snapshot.Rebuild{Source: p.source, LoggedValues: &p.values, ConvertState: func(state, personalState []byte) ([]byte, error) {
			var config Config
			c.runner.View(func(x *Executor) { config = x.config })
			return convertForeignState(ReadClock(), config, p.source, p.endTime.Add(rebuildStartSkew), state, personalState)
		}})
	}
	return err
}

func (c *checkpointWorker) receiveLoggedValues(now txn.Time, m message.Message) {
	p := &c.rebuild
	stream, err := feed.PeekStream(m)
	index := slices.IndexFunc(p.logs, func(log LogSuffix) bool { return log.Partition == stream.Partition && log.Replica == m.From })
	if err != nil || index < 0 || p.subscribers[index] == nil {
		return
	}
	// The subscriber refuses the other streams, whose earlier subscriptions have yet to expire.
	deliveries, err := p.subscribers[index].Receive(now, m)
	if errors.Is(err, feed.ErrTruncated) {
		c.runner.logger.Error("the rebuild has failed, and has changed no file", "error", err)
		c.endRebuild()
	}
	for _, delivery := range deliveries {
		for _, section := range delivery.Personal {
			p.values.Add(slices.Clone(personal.Values(section).RemoveLost()))
		}
		if delivery.Batch.Seal.Time > p.endTime {
			p.subscribers[index] = nil
		}
	}
}

func (c *checkpointWorker) endRebuild() {
	c.rebuild = rebuildProgress{}
	c.runner.rebuildRequest.Store(nil)
}

// convertForeignState returns the state of another region's checkpoint, whose rows are in config.Storage, as that of config.Self. It
// fails unless the checkpoint has finished every record of this node's home, and has its log through minTime.
func convertForeignState(now txn.Time, config Config, source txn.NodeID, minTime txn.Time, state, personalState []byte) ([]byte, error) {
	config.State, config.PersonalState, config.Changes, config.Send = nil, nil, nil, func(message.Message) {}
	x, err := New(now, config)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(state)
	converted := codec.Writer{r.GetByte()}
	r.GetString()
	converted.PutString(x.describeLayout(x.location.Index))
	converted = append(converted, r.GetRemaining()...)
	if err := x.Reload(now, converted, personalState); err != nil {
		return nil, err
	}
	home := x.location.Region
	if slices.ContainsFunc(x.followers.byHome[home], func(f *follower) bool { return f.seal.Time < minTime }) {
		return nil, fmt.Errorf("it has not reached seal time %d of this region's log", minTime)
	}
	if !x.hasSameBuckets(source) {
		return nil, errors.New("it does not store the same buckets as this node, or one of the two regions is moving buckets")
	}
	if x.GetAwaitedHomes() != 0 || x.shards.IsImporting(home) {
		return nil, errors.New("its region is copying the rows of other homes")
	}
	if taken := x.shards.TakeSnapshot(); taken == nil || taken.HasPendingRecord(home) {
		return nil, errors.New("it has unfinished transactions of this region's home")
	}
	return converted, nil
}
