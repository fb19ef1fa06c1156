package batchlog

import (
	"slices"
	"sort"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// A log that outgrows its bound drops batches that some region has not mirrored. It keeps an excerpt for
// that region: the first batches that it lacks, which settle the transactions that were in flight when it
// was cut off. Its mirror then skips to a recent batch, and package hometransfer supplies the rows.

const (
	// ExcerptDuration is the span of seal times that an excerpt covers, not counting pauses of the log.
	ExcerptDuration = 10 * time.Second
	// maxSealInterval is the time between consecutive seals beyond which the log counts as paused.
	maxSealInterval = time.Second
	// GapMargin is how far a copy of a home's rows must lie above the batch that ends a gap. A record is
	// logged up to txn.MaxRecordLifetime before its position, and none above the copy may be in the gap.
	GapMargin = txn.MaxRecordLifetime + 5*time.Second
	// EntryCostBytes is what an entry counts toward a log's bound beyond its size.
	EntryCostBytes = 2 << 10
	// maxEntryCount bounds the index in memory, which has 56 bytes for each entry. A busy log reaches it in about six hours.
	maxEntryCount = 4 << 20
)

// excerptBatch is the public section of a batch that the log has otherwise dropped.
type excerptBatch struct {
	sequence uint64
	// previousTime and sealTime are the seal times of the batch before it and of itself.
	previousTime, sealTime txn.Time
	public                 []byte
}

// gap says that a mirror has no batch between two sequences.
type gap struct{ afterSequence, resumeSequence uint64 }

// KeepExcerpts makes the log serve a mirror however far behind that is. Only a sequencer's log may, and
// the call must precede the first Truncate.
func (l *Log) KeepExcerpts() { l.keepsExcerpts = true }

// FindExcessSequence returns the batch through which the log must be truncated to cost at most maxBytes, and to hold no entry
// through excessIndex. It leaves the last ExcerptDuration, so that a mirror can serve as a relay under any bound.
func (l *Log) FindExcessSequence(maxBytes, excessIndex uint64) uint64 {
	if len(l.positions) == 0 {
		return 0
	}
	total := l.positions[len(l.positions)-1].totalCost
	count := sort.Search(len(l.positions), func(i int) bool {
		isWithinBounds := total-l.positions[i].totalCost < maxBytes && l.positions[i].index > excessIndex && len(l.positions)-i <= maxEntryCount
		return isWithinBounds || l.tail.Seal.Time.Sub(l.positions[i].sealTime) < ExcerptDuration
	})
	if count == 0 {
		return 0
	}
	return l.positions[count-1].lastSequence
}

// excerptRange is the seal times (start, end] that one region's excerpt covers.
type excerptRange struct{ start, end txn.Time }

// excerptSelector selects the batches of all regions' excerpts.
type excerptSelector []excerptRange

func newExcerptSelector(mirroredTimes ...txn.Time) excerptSelector {
	selector := make(excerptSelector, len(mirroredTimes))
	for region, mirrored := range mirroredTimes {
		selector[region] = excerptRange{start: mirrored, end: mirrored.Add(ExcerptDuration)}
	}
	return selector
}

// selectBatch reports whether some region needs the batch that covers (previousTime, sealTime]. The caller
// must pass batches in log order.
//
// A pause of the log, such as the time before its first batch, extends each range that contains it. A range
// starts at the region's last report, and the region may have mirrored beyond the pause since then.
func (s excerptSelector) selectBatch(previousTime, sealTime txn.Time) (isNeeded bool) {
	for region, r := range s {
		if r.start < sealTime && previousTime <= r.end {
			s[region].end, isNeeded = r.end.Add(measurePause(previousTime, sealTime)), true
		}
	}
	return isNeeded
}

func measurePause(previousTime, sealTime txn.Time) time.Duration {
	return max(sealTime.Sub(previousTime)-maxSealInterval, 0)
}

// ExcerptEnds holds, by region, a seal time through which a log keeps the batches that the region lacks, as far
// as a reader of the log can tell. The zero value guarantees nothing.
type ExcerptEnds [txn.MaxRegionCount]txn.Time

// ObserveBatch takes the next batch of the log. previousTime is the seal time of the batch before it.
func (ends *ExcerptEnds) ObserveBatch(previousTime txn.Time, batch *txn.Batch) {
	for region, mirrored := range batch.MirroredTimes[:min(len(batch.MirroredTimes), len(ends))] {
		end := max(ends[region], mirrored.Add(ExcerptDuration))
		if previousTime <= end {
			end = end.Add(measurePause(previousTime, batch.Seal.Time))
		}
		ends[region] = end
	}
}

// excludeTrailingExcerpt lowers count, the number of entries to drop, until the last of them is in no excerpt. Such
// batches are kept either way, and an excerpt that grew with each truncation would be stored again each time.
func (l *Log) excludeTrailingExcerpt(count int) (remainingCount int) {
	if !l.keepsExcerpts {
		return count
	}
	selector := newExcerptSelector(l.tail.MirroredTimes...)
	for _, b := range l.excerpts {
		selector.selectBatch(b.previousTime, b.sealTime)
	}
	previousTime := l.truncatedTime
	for i, position := range l.positions[:count] {
		if !selector.selectBatch(previousTime, position.sealTime) {
			remainingCount = i + 1
		}
		previousTime = position.sealTime
	}
	return remainingCount
}

// collectExcerpts returns the excerpts that the log needs once it has dropped the first count entries.
func (l *Log) collectExcerpts(count int) ([]excerptBatch, error) {
	if !l.keepsExcerpts {
		return nil, nil
	}
	selector, excerpts := newExcerptSelector(l.tail.MirroredTimes...), make([]excerptBatch, 0, len(l.excerpts))
	for _, b := range l.excerpts {
		if selector.selectBatch(b.previousTime, b.sealTime) {
			excerpts = append(excerpts, b)
		}
	}
	previousTime := l.truncatedTime
	for _, position := range l.positions[:count] {
		if selector.selectBatch(previousTime, position.sealTime) {
			// A sequencer's entry has one batch.
			batches, err := l.readEntry(position.index)
			if err != nil {
				return nil, err
			}
			excerpts = append(excerpts, excerptBatch{
				sequence: position.lastSequence, previousTime: previousTime, sealTime: position.sealTime,
				// The copy keeps the personal section, which shares the entry's memory, from being retained.
				public: slices.Clone(batches[0].Public),
			})
		}
		previousTime = position.sealTime
	}
	return excerpts, nil
}

// version3Marker starts the data of a snapshot, where one of log format version 2 has the count of its excerpts.
const version3Marker = 1 << 32

// snapshotState is a decoded snapshot.
type snapshotState struct {
	tail     Tail
	excerpts []excerptBatch
	outages  outageList
}

// encodeSnapshot returns the parts of a Raft snapshot. Excerpts are its attachment, so they reach a replica that has
// lost its disk.
func (l *Log) encodeSnapshot(tail Tail, excerpts []excerptBatch) (data, attachment []byte) {
	if len(l.attachment) > 0 && slices.EqualFunc(excerpts, l.excerpts, func(a, b excerptBatch) bool { return a.sequence == b.sequence }) {
		attachment = l.attachment
	} else if len(excerpts) > 0 {
		attachment = encodeExcerpts(excerpts)
	}
	var w codec.Writer
	w.PutUint(version3Marker)
	codec.PutList(&w, l.outages.selectThrough(tail.Seal.Time), outage.encode)
	return append(w, tail.encode()...), attachment
}

func encodeExcerpts(excerpts []excerptBatch) []byte {
	var w codec.Writer
	codec.PutList(&w, excerpts, func(b excerptBatch, w *codec.Writer) {
		w.PutUint(b.sequence)
		w.PutInt(int64(b.previousTime))
		w.PutInt(int64(b.sealTime))
		w.PutBytes(b.public)
	})
	return w
}

func decodeExcerpts(r *codec.Reader) []excerptBatch {
	return codec.GetList(r, func(r *codec.Reader) excerptBatch {
		return excerptBatch{sequence: r.GetUint(), previousTime: txn.Time(r.GetInt()), sealTime: txn.Time(r.GetInt()), public: r.GetBytes()}
	})
}

func decodeSnapshot(data, attachment []byte) (state snapshotState, err error) {
	r := codec.NewReader(data)
	if r.GetUint() == version3Marker {
		state.outages = codec.GetList(&r, decodeOutage)
	} else {
		r = codec.NewReader(data)
		state.excerpts = decodeExcerpts(&r)
	}
	state.tail, err = decodeTail(r.GetRemaining())
	if err == nil && len(attachment) > 0 {
		r = codec.NewReader(attachment)
		state.excerpts = decodeExcerpts(&r)
		err = r.Finish()
	}
	return state, err
}

// readExcerpt returns the dropped batches from sequence on, or a recent batch if no excerpt has them.
func (l *Log) readExcerpt(sequence uint64, maxBytes int) ([]feed.EncodedBatch, error) {
	var result []feed.EncodedBatch
	first := sort.Search(len(l.excerpts), func(i int) bool { return l.excerpts[i].sequence >= sequence })
	for _, b := range l.excerpts[first:] {
		if b.sequence != sequence+uint64(len(result)) || maxBytes <= 0 {
			break
		}
		result, maxBytes = append(result, feed.EncodedBatch{Public: b.public}), maxBytes-readOverheadBytes-len(b.public)
	}
	if result != nil {
		return result, nil
	}
	recent := sort.Search(len(l.positions), func(i int) bool { return l.positions[i].sealTime >= l.tail.Seal.Time.Add(-GapMargin) })
	return l.readAcrossGap(sequence, l.positions[min(recent, len(l.positions)-1)].lastSequence)
}

// readAcrossGap returns batch resumeSequence alone, as the answer to a read of sequence.
func (l *Log) readAcrossGap(sequence, resumeSequence uint64) ([]feed.EncodedBatch, error) {
	batches, err := l.ReadBatches(resumeSequence, 0)
	if err != nil {
		return nil, err
	}
	batches[0].SkippedCount = resumeSequence - sequence
	return batches[:1], nil
}

// findNextGap returns the first gap that ends above sequence.
func (l *Log) findNextGap(sequence uint64) (_ gap, exists bool) {
	index := slices.IndexFunc(l.gaps, func(g gap) bool { return sequence < g.resumeSequence })
	if index < 0 {
		return gap{}, false
	}
	return l.gaps[index], true
}

// GetWholeSourceState implements feed.WholeSource.
func (l *Log) GetWholeSourceState() feed.SourceState {
	state := l.GetSourceState()
	switch {
	case len(l.gaps) > 0:
		// Only the stream's own log knows whether a region has had its excerpt, so a relay offers no gap.
		state.FirstSequence = l.gaps[len(l.gaps)-1].resumeSequence
	case l.keepsExcerpts:
		if state.FirstSequence = 1; len(l.positions) == 0 {
			state.LastSequence = 0
		}
	}
	return state
}

// Skip advances t across a gap to batch, whose encoding is encoded.
func (t *Tail) Skip(batch *txn.Batch, encoded []byte) error {
	if batch.Sequence <= t.Sequence {
		return t.Extend(batch, encoded)
	}
	previous := *t
	previous.Sequence, previous.Hash = batch.Sequence-1, batch.PreviousHash
	if err := previous.Extend(batch, encoded); err != nil {
		return err
	}
	*t = previous
	return nil
}

// extendTail advances the tail to a committed batch, which may follow a gap if maySkip is set.
func (l *stateMachine) extendTail(batch *txn.Batch, encoded []byte, maySkip bool) error {
	if !maySkip {
		return l.tail.Extend(batch, encoded)
	}
	l.gaps = append(l.gaps, gap{afterSequence: l.tail.Sequence, resumeSequence: batch.Sequence})
	return l.tail.Skip(batch, encoded)
}

// FindSealTime returns the seal time of batch sequence in a sequencer's log, or a lower time if the log
// does not have that batch.
func (l *Log) FindSealTime(sequence uint64) txn.Time {
	if count := sort.Search(len(l.positions), func(i int) bool { return l.positions[i].lastSequence > sequence }); count > 0 {
		return l.positions[count-1].sealTime
	}
	if sequence >= l.truncatedSequence {
		return l.truncatedTime
	}
	if count := sort.Search(len(l.excerpts), func(i int) bool { return l.excerpts[i].sequence > sequence }); count > 0 {
		return l.excerpts[count-1].sealTime
	}
	return 0
}

// MeasureGap returns the span of the batches that a sequencer's log has dropped, outside its excerpts,
// although some region lacks them.
func (l *Log) MeasureGap() (total time.Duration) {
	for _, duration := range l.listGapDurations() {
		total += duration
	}
	return total
}

// listGapDurations returns the span of each run of dropped batches that follows an excerpt.
func (l *Log) listGapDurations() (durations []time.Duration) {
	for i, b := range l.excerpts {
		endTime := l.truncatedTime
		if i+1 < len(l.excerpts) {
			endTime = l.excerpts[i+1].previousTime
		}
		if endTime > b.sealTime {
			durations = append(durations, endTime.Sub(b.sealTime))
		}
	}
	return durations
}
