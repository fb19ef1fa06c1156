package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/hometransfer"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// loggedRecord is a record and the homes whose logs hold it.
type loggedRecord struct {
	record   txn.Record
	position txn.Position
	homes    txn.HomeSet
}

// logObserver reconstructs every log from the batches that its sequencers send to mirrors.
type logObserver struct {
	subscribers map[txn.Stream]*feed.Subscriber
	records     map[txn.ID]*loggedRecord
	// submitted holds each record as its client built it, since a log has no program for a resolved one.
	submitted map[txn.ID]*txn.Record
	fences    fenceOracle
	// send carries the subscribers' requests. It discards them unless followHomeLogs replaces it.
	send message.Sender
}

func newLogObserver(topology *placement.Topology) *logObserver {
	observer := &logObserver{subscribers: map[txn.Stream]*feed.Subscriber{}, records: map[txn.ID]*loggedRecord{}, submitted: map[txn.ID]*txn.Record{}}
	observer.fences = fenceOracle{topology: topology, members: []txn.HomeSet{topology.GetRegions()}}
	observer.send = func(message.Message) {}
	for _, stream := range topology.ListStreams() {
		observer.subscribers[stream] = feed.NewSubscriber(feed.SubscriberConfig{
			Self: 1, Stream: stream, Sources: topology.ListSequencers(stream), Send: func(m message.Message) { observer.send(m) },
		})
	}
	return observer
}

func (o *logObserver) observe(now txn.Time, m message.Message) error {
	stream, err := feed.PeekStream(m)
	// A relay only repeats what a sequencer has sent.
	if err != nil || !slices.Contains(o.fences.topology.ListSequencers(stream), m.From) {
		return err
	}
	deliveries, err := o.subscribers[stream].Receive(now, m)
	for _, delivery := range deliveries {
		for _, entry := range delivery.Batch.Entries {
			if hometransfer.IsCommand(entry.Record) {
				continue
			}
			record, err := txn.DecodeRecord(entry.Record)
			if err != nil {
				return err
			}
			if commit.IsProposal(&record.Header) {
				err = o.fences.observe(&record)
			} else if record.IsCrossBorder() {
				err = o.fences.checkTag(&record.Header)
			}
			if err != nil {
				return err
			} else if commit.IsProposal(&record.Header) {
				continue
			}
			logged := o.records[record.ID]
			if logged == nil {
				logged = &loggedRecord{record: record, position: record.Position}
				o.records[record.ID] = logged
			}
			if logged.homes.Contains(stream.Home) {
				return fmt.Errorf("record %v appears twice in the log of home %d", record.ID, stream.Home)
			}
			logged.homes = logged.homes.With(stream.Home)
			if stream.Home == txn.Global {
				logged.position = txn.Position{Era: delivery.Batch.Seal.Era, TieBreak: uint64(entry.Index) + 1}
			} else if !record.IsCrossBorder() {
				logged.position = txn.NewLocalPosition(delivery.Batch.Seal, stream, entry.Index)
			}
		}
	}
	return err
}

// listRecords returns the records in position order.
func (o *logObserver) listRecords() []*loggedRecord {
	return slices.SortedFunc(maps.Values(o.records), func(a, b *loggedRecord) int { return a.position.Compare(b.position) })
}

// serialVersion is a row as of a position.
type serialVersion struct {
	position txn.Position
	row      row.Row
}

// serialState is the result of executing the logs one transaction at a time in position order. As a
// workspace.Source it presents the rows as of position.
type serialState struct {
	versions map[string][]serialVersion
	outcomes map[txn.ID]shard.Outcome
	position txn.Position
}

// executeSerially runs every record that all of its homes logged and that no fence aborts.
func executeSerially(observer *logObserver) (*serialState, error) {
	state := &serialState{versions: map[string][]serialVersion{}, outcomes: map[txn.ID]shard.Outcome{}}
	for _, logged := range observer.listRecords() {
		if logged.homes != logged.record.Homes || observer.fences.isFencedOff(&logged.record.Header) {
			continue
		}
		state.position = logged.position
		outcome, record := shard.Outcome{ID: logged.record.ID, Position: logged.position}, &logged.record
		if record.IsResolved {
			writes := txn.WriteSet{Keys: record.Footprint.Keys, Assignments: record.Program}
			record = observer.submitted[record.ID]
			_, err := workspace.VerifyWriteSet(record, state.loadInputs(record), state, bindProgram(record.Program), &writes)
			err = errors.Join(err, state.checkUndoPositions(&writes))
			if err != nil {
				return nil, fmt.Errorf("serial execution of %s at %v: %w", record.Program, logged.position, err)
			}
		} else {
			outcome.Status = state.findAbortStatus(record)
		}
		if outcome.Status == 0 {
			// The writes come from a run that knows nothing of footprints, intervals or shards.
			store := workspace.NewBuffer(state)
			results, isCommit, err := evaluate(nil, store, record.Program, true)
			if err != nil {
				return nil, fmt.Errorf("serial execution at %v: %w", logged.position, err)
			}
			if outcome.Results, outcome.Status = results, shard.StatusFailed; isCommit {
				outcome.Status = shard.StatusCommitted
				store.VisitWrites(func(write workspace.Write) {
					state.versions[string(write.Key)] = append(state.versions[string(write.Key)], serialVersion{logged.position, write.Row})
				})
			}
		}
		state.outcomes[logged.record.ID] = outcome
	}
	return state, nil
}

// findAbortStatus returns the status with which record aborts when it is given the exact serial rows as inputs, or 0.
func (s *serialState) findAbortStatus(record *txn.Record) shard.Status {
	if record.Homes.Contains(txn.Global) {
		return 0
	}
	inputs := s.loadInputs(record)
	if record.InputLimit.IsExceededBy(inputs.Measure(&record.Footprint)) {
		return shard.StatusTooLarge
	}
	var replay workspace.Replay
	replay.Reset(record, inputs, s)
	_, _, err := evaluate(nil, &replay, record.Program, false)
	if errors.Is(err, kv.ErrStaleGuess) {
		return shard.StatusStaleGuess
	}
	return 0
}

// checkUndoPositions requires each Undo in writes to name the last write of its key.
func (s *serialState) checkUndoPositions(writes *txn.WriteSet) error {
	assignments := codec.NewReader(writes.Assignments)
	for _, access := range writes.Keys {
		if access.Mode != txn.Write {
			continue
		}
		assignment, versions := txn.DecodeAssignment(&assignments), s.versions[string(access.Key)]
		position, _, _ := assignment.Undo.Restore(assignment.Row)
		if assignment.Undo != nil && (len(versions) == 0 || versions[len(versions)-1].position != position) {
			return fmt.Errorf("the write set supersedes a version of key %x at %v, which is not its last", access.Key, position)
		}
	}
	return nil
}

func (s *serialState) loadInputs(record *txn.Record) *workspace.Inputs {
	inputs, _ := workspace.LoadInputs(s, &record.Footprint) // a serialState has no errors
	return inputs
}

func (s *serialState) getRow(key txn.Key) row.Row {
	for _, version := range slices.Backward(s.versions[string(key)]) {
		if !s.position.Less(version.position) {
			return version.row
		}
	}
	return nil
}

func (s *serialState) listRows(span txn.Span) []workspace.Write {
	var rows []workspace.Write
	for key := range s.versions {
		if !span.Contains(txn.Key(key)) {
			continue
		}
		if value := s.getRow(txn.Key(key)); value != nil {
			rows = append(rows, workspace.Write{Key: txn.Key(key), Row: value})
		}
	}
	slices.SortFunc(rows, func(a, b workspace.Write) int { return bytes.Compare(a.Key, b.Key) })
	return rows
}

// Get implements workspace.Source.
func (s *serialState) Get(key txn.Key, _ kv.Flags) (row.Row, error) { return s.getRow(key), nil }

// Scan implements workspace.Source.
func (s *serialState) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	return workspace.SortedRows(s.listRows(span)).Scan(span, flags, visit)
}
