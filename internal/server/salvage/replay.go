package salvage

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/hometransfer"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/storage"
)

// replayer brings the sources as close to the ends of the logs as their files allow.
type replayer struct {
	*job
	globalState
	sources  sourceSet
	logs     map[txn.Stream]*mergedLog
	values   *valueFinder
	gaps     map[sourceStream][]gap
	evidence *commit.Evidence
}

type sourceStream struct {
	source *source
	stream txn.Stream
}

// event is one step of the replay.
type event struct {
	position txn.Position
	apply    func() error
}

func (r *replayer) replayHomes(ctx context.Context) error {
	records, err := r.collectRecords()
	var events []event
	r.gaps = map[sourceStream][]gap{}
	for _, s := range r.sources {
		events = slices.Concat(events, r.listGapEvents(s), s.rewindToPendingRecords())
	}
	for position, record := range records {
		events = append(events, event{position, func() error { return r.applyRecord(record) }})
	}
	slices.SortStableFunc(events, func(a, b event) int { return a.position.Compare(b.position) })
	for i := 0; i < len(events) && err == nil; i++ {
		err = errors.Join(events[i].apply(), ctx.Err())
	}
	return err
}

// collectRecords returns the records of the homes' logs, and the pending ones of the checkpoints.
func (r *replayer) collectRecords() (map[txn.Position]*shard.StoredRecord, error) {
	records := map[txn.Position]*shard.StoredRecord{}
	addRecord := func(found shard.StoredRecord) {
		if known := records[found.Position]; known != nil {
			known.Accepted |= found.Accepted
			known.Verdicts.Merge(found.Verdicts)
		} else {
			records[found.Position] = &found
		}
	}
	for _, s := range r.sources {
		for i := range s.Pending {
			addRecord(s.Pending[i])
		}
	}
	r.evidence = commit.NewEvidence(r.topology, r.region)
	for stream, log := range r.logs {
		for i := 0; i < len(log.batches) && stream != txn.GlobalStream; i++ {
			batch := &log.batches[i].Batch
			r.evidence.Observe(stream, batch)
			for _, entry := range batch.Entries {
				if hometransfer.IsCommand(entry.Record) {
					continue
				}
				record, err := txn.DecodeRecord(entry.Record)
				if err != nil {
					return nil, fmt.Errorf("record %d of batch %d in stream %v: %w", entry.Index, batch.Sequence, stream, err)
				}
				position := record.Position
				if !record.IsCrossBorder() {
					position = txn.NewLocalPosition(batch.Seal, stream, entry.Index)
				}
				addRecord(shard.StoredRecord{Record: record, Position: position, Accepted: txn.NewHomeSet(stream.Home)})
			}
		}
	}
	r.addVerdicts(records)
	return records, nil
}

func (r *replayer) addVerdicts(records map[txn.Position]*shard.StoredRecord) {
	for stream, log := range r.logs {
		for _, batch := range log.batches {
			for _, verdict := range batch.Verdicts {
				if record := records[verdict.Position]; record != nil {
					record.Verdicts.Merge(shard.Verdicts{Homes: txn.NewHomeSet(stream.Home), Writes: verdict.Writes})
				}
			}
		}
	}
}

// listGapEvents returns the events that put all rows of a home in doubt where s reaches a gap in its log.
func (r *replayer) listGapEvents(s *source) (events []event) {
	for home := range s.PartlyCopied.All() {
		s.doubts.add(doubt{newHomeSpan(home), missedBatches, txn.Position{Era: math.MaxUint32}})
	}
	for _, progress := range s.Streams {
		home, key := progress.Stream.Home, sourceStream{s, progress.Stream}
		for _, g := range r.logs[progress.Stream].listGaps(progress) {
			// The checkpoint may have copied the home's rows from beyond the gap.
			if home == txn.Global || !s.Frontiers[home].Less(g.through) {
				continue
			}
			r.gaps[key] = append(r.gaps[key], g)
			events = append(events, event{g.after.GetLastPosition(), func() error {
				through := g.through.GetLastPosition()
				s.doubts.add(doubt{newHomeSpan(home), missedBatches, through})
				// The position of a cross-border record is later than the seal of its batch.
				through.Time = through.Time.Add(txn.MaxRecordLifetime)
				s.doubts.add(doubt{newHomeSpan(home), missedWrite, through})
				return nil
			}})
		}
	}
	return events
}

// rewindToPendingRecords undoes the writes that the checkpoint has above its pending records, and returns the events that repeat them.
func (s *source) rewindToPendingRecords() (events []event) {
	for _, pinned := range s.Pinned {
		s.writes.Set(string(pinned.Key), version{Version: pinned.Versions[0]})
		for _, later := range pinned.Versions[1:] {
			events = append(events, event{later.Position, func() error {
				s.assignRow(pinned.Key, later)
				return nil
			}})
		}
		for _, add := range pinned.Adds {
			events = append(events, event{add.Position, func() error {
				s.tryAddDeltas(pinned.Key, add.Position, add.Deltas)
				return nil
			}})
		}
	}
	for i := range s.Sweeps {
		for _, access := range s.Sweeps[i].Record.Footprint.Spans {
			events = append(events, event{s.Sweeps[i].Position, func() error { return s.clearReferences(access.Span, s.Sweeps[i].Position) }})
		}
	}
	return events
}

// tryAddDeltas leaves a row that is in doubt unchanged, because the sum could be a value that the row has never had.
func (s *source) tryAddDeltas(key txn.Key, position txn.Position, deltas []row.Delta) bool {
	current, kind := s.getVersion(key)
	if kind != noDoubt {
		return false
	}
	sum, _ := current.Row.ApplyDeltas(deltas) // the transaction has checked for overflow
	s.assignRow(key, storage.Version{Position: position, Row: sum})
	return true
}
