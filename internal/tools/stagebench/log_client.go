package stagebench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

const (
	// submitInterval is that at which a busy gateway reads its clients' sockets.
	submitInterval = 2 * time.Millisecond
	// maxQueuedSliceCount bounds the messages that wait for a logClient. Further ones are dropped, and sent again.
	maxQueuedSliceCount = 1 << 14
)

var measuredStream = txn.Stream{Home: measuredRegion}

type logNodeStatus struct {
	// Seal and Leader are those of the last batch that the node has received.
	Seal   txn.Seal
	Leader txn.NodeID
	// TermCount counts the leaderships in all its batches.
	TermCount int
	// Records describes the committed records that the node has submitted, or in another region all of them.
	Records                                    rowSummary
	SubmittedCount, ResolvedCount, RecordBytes int64
	// IsSettled is set if each submitted record has committed or expired.
	IsSettled bool
	// Latencies is an encoded histogram, in microseconds. Only nodeSettings.IsFinished sets it.
	Latencies []byte
}

// logClient subscribes to the measured log like an executor, and submits records to it like a gateway. It never sends one again.
type logClient struct {
	*nodeProcess
	slices     chan message.Message
	subscriber *feed.Subscriber
	samples    []submission
	decoder    txn.RecordDecoder
	// dueTimes is indexed by serial. An element is 0 once its record has committed.
	dueTimes []txn.Time

	// mutex guards the other fields.
	mutex sync.Mutex
	// startedAt is 0 while the client does not submit.
	startedAt, submittedAt txn.Time
	isMeasuring            bool
	status                 logNodeStatus
	latencies              *hdrhistogram.Histogram
}

func newLatencyHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, phaseTimeout.Microseconds(), 3)
}

func newLogClient(p *nodeProcess) (*logClient, error) {
	location := p.topology.GetLocation(p.Self)
	replicas := p.topology.ListReplicas(location.Region, measuredStream)
	c := &logClient{nodeProcess: p, slices: make(chan message.Message, maxQueuedSliceCount), latencies: newLatencyHistogram(),
		subscriber: feed.NewSubscriber(feed.SubscriberConfig{Self: p.Self, Stream: measuredStream, IsSliced: true, Send: p.transport.Send,
			Sources: slices.Concat(replicas[location.Zone:], replicas[:location.Zone])})}
	if p.Log.Rate == 0 {
		return c, nil
	}
	var samples []submission
	if err := readFile(filepath.Join(p.InputDirectory, samplesFile), &samples); err != nil {
		return nil, err
	}
	if len(samples) < p.Log.SubmitterCount {
		return nil, fmt.Errorf("the input has %d records, too few for %d gateways", len(samples), p.Log.SubmitterCount)
	}
	for index := p.Log.SubmitterIndex; index < len(samples); index += p.Log.SubmitterCount {
		c.samples = append(c.samples, samples[index])
	}
	return c, nil
}

func (c *logClient) queueSlices(m message.Message) {
	select {
	case c.slices <- m:
	default:
	}
}

func (c *logClient) run(ctx context.Context) (err error) {
	ticker := time.NewTicker(txn.LoadedAppendInterval)
	if c.Log.Rate > 0 {
		ticker.Reset(submitInterval)
	}
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case m := <-c.slices:
			err = c.receiveSlices(clock.ReadProcessClock(), m)
		case <-ticker.C:
			now := clock.ReadProcessClock()
			c.subscriber.Tick(now)
			err = c.submitDueRecords(now)
		}
	}
	return err
}

func (c *logClient) submitDueRecords(now txn.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.startedAt != 0 && float64(len(c.dueTimes)) < now.Sub(c.startedAt).Seconds()*c.Log.Rate {
		serial := len(c.dueTimes)
		c.dueTimes = append(c.dueTimes, c.startedAt.Add(time.Duration(float64(serial)/c.Log.Rate*float64(time.Second))))
		sent, err := c.renewSample(c.samples[serial%len(c.samples)], txn.ID{Origin: c.Self, Serial: uint64(serial)}, now)
		if err != nil {
			return err
		}
		c.transport.Send(logserver.NewResolvableSubmit(c.status.Leader, measuredStream, sent.Record, sent.Section, sent.Resolution))
		c.status.SubmittedCount++
		c.submittedAt = now
	}
	return nil
}

// renewSample returns sample as if its dry run had just read the rows of the last batch.
func (c *logClient) renewSample(sample submission, id txn.ID, now txn.Time) (_ submission, err error) {
	isCrossBorder := false
	renewRecord := func(encoded []byte) []byte {
		var record txn.Record
		err = errors.Join(err, c.decoder.Decode(encoded, &record))
		record.ID, record.Expiry, record.Reported = id, now.Add(recordLifetime), txn.SerialRange{End: uint64(c.status.Records.Count)}
		if isCrossBorder = record.IsCrossBorder(); isCrossBorder {
			record.Position = txn.NewCrossBorderPosition(txn.Seal{Era: c.status.Seal.Era, Time: now.Add(c.Log.RoundTrip/2 + positionMargin)}, id)
		} else if !record.IsResolved {
			record.Position = txn.Position{Era: c.status.Seal.Era, Time: c.status.Seal.Time}
		}
		return record.Encode()
	}
	if sample.Record = renewRecord(sample.Record); sample.Resolution.ReadSet == nil {
		return sample, err
	}
	reads, readsError := c.decoder.DecodeReadSet(sample.Resolution.ReadSet)
	reads.Era, reads.Frontier = c.status.Seal.Era, c.status.Seal
	if isCrossBorder {
		reads.Frontier.Time = reads.Frontier.Time.Add(-c.Log.RoundTrip / 2)
	} else {
		sample.Resolution.Record = renewRecord(sample.Resolution.Record)
	}
	sample.Resolution.ReadSet = reads.Encode()
	return sample, errors.Join(err, readsError)
}

func (c *logClient) receiveSlices(now txn.Time, m message.Message) error {
	deliveries, err := c.subscriber.Receive(now, m)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isMirror := c.topology.GetLocation(c.Self).Region != measuredRegion
	for i := range deliveries {
		batch := &deliveries[i].Batch
		c.status.Seal, c.status.Leader = batch.Seal, batch.Leader
		if batch.StartsTerm {
			c.status.TermCount++
		}
		var position codec.Writer
		for _, entry := range batch.Entries {
			r := codec.NewReader(entry.Record)
			if id := txn.DecodeID(&r); id.Origin == c.Self {
				err = errors.Join(err, c.recordCommit(now, id, entry.Record))
			} else if !isMirror {
				continue
			}
			position = position[:0]
			txn.NewLocalPosition(batch.Seal, measuredStream, entry.Index).Encode(&position)
			c.status.Records.addRow(position, entry.Record)
		}
	}
	return err
}

func (c *logClient) recordCommit(now txn.Time, id txn.ID, record []byte) error {
	if id.Serial >= uint64(len(c.dueTimes)) || c.dueTimes[id.Serial] == 0 {
		return fmt.Errorf("the log has record %v twice, or without its submission", id)
	}
	if c.isMeasuring {
		_ = c.latencies.RecordValue(now.Sub(c.dueTimes[id.Serial]).Microseconds()) // The run is shorter than the histogram's range.
	}
	if txn.IsResolvedRecord(record) {
		c.status.ResolvedCount++
	}
	c.dueTimes[id.Serial] = 0
	c.status.RecordBytes += int64(len(record))
	return nil
}

func (c *logClient) exchangeStatus(settings nodeSettings) (status logNodeStatus, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isMeasuring = settings.IsMeasuring; !settings.IsSubmitting {
		c.startedAt = 0
	} else if c.startedAt == 0 {
		c.startedAt = clock.ReadProcessClock()
	}
	status = c.status
	status.IsSettled = status.Records.Count >= status.SubmittedCount || status.Seal.Time > c.submittedAt.Add(recordLifetime)
	if settings.IsFinished {
		status.Latencies, err = c.latencies.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	}
	return status, err
}
