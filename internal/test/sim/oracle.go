package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/hometransfer"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// loggedRecord is a record and the homes whose logs hold it.
type loggedRecord struct {
	record   txn.Record
	position txn.Position
	homes    txn.HomeSet
}

// findResolvedRecord returns the write set of logged as a resolved record, or nil if it is replayed.
func (o *logObserver) findResolvedRecord(logged *loggedRecord) (*txn.Record, error) {
	if logged.record.IsResolved {
		return &logged.record, nil
	}
	verdicts := o.verdicts[logged.position]
	if !logged.record.IsCrossBorder() || verdicts.Homes != logged.record.Homes {
		return nil, nil
	}
	writes, err := buildValidatedWriteSet(&logged.record, verdicts.Writes)
	return logged.record.BuildResolved(writes, 0), err
}

// observeVerdicts requires each verdict to be in the first batch that covers it. A node may decide its record after that one.
func (o *logObserver) observeVerdicts(stream txn.Stream, batch *txn.Batch) error {
	for _, verdict := range batch.Verdicts {
		if o.seals[stream].Covers(verdict.Position) || !batch.Seal.Covers(verdict.Position) {
			return fmt.Errorf("batch %d of stream %v is not the first that covers its verdict at %v", batch.Sequence, stream, verdict.Position)
		}
		verdicts := o.verdicts[verdict.Position]
		verdicts.Merge(shard.Verdicts{Homes: txn.NewHomeSet(stream.Home), Writes: verdict.Writes})
		o.verdicts[verdict.Position] = verdicts
	}
	o.seals[stream] = batch.Seal
	return nil
}

// logObserver reconstructs every log from the batches that its sequencers send to mirrors.
type logObserver struct {
	subscribers map[txn.Stream]*feed.Subscriber
	records     map[txn.ID]*loggedRecord
	// submitted holds each record as its client built it, since a log has no program for a resolved one.
	submitted map[txn.ID]*txn.Record
	// values holds every personal value that was submitted.
	values map[txn.Reference][]byte
	fences fenceOracle
	// send carries the subscribers' requests. It discards them unless followHomeLogs replaces it.
	send            message.Sender
	repairedCount   int
	verdicts        map[txn.Position]shard.Verdicts
	inputRequesters map[txn.Position]txn.NodeID
	// seals has that of each stream's last batch.
	seals map[txn.Stream]txn.Seal
	// ignoresMessages is set if the logs may lose batches, so that only their final state counts.
	ignoresMessages bool
	// allowsStaleWriteSets makes serial execution install a write set that differs from its replay.
	allowsStaleWriteSets bool
}

func newLogObserver(topology *placement.Topology) *logObserver {
	observer := &logObserver{subscribers: map[txn.Stream]*feed.Subscriber{}, records: map[txn.ID]*loggedRecord{}, submitted: map[txn.ID]*txn.Record{}}
	observer.fences = fenceOracle{topology: topology, members: []txn.HomeSet{topology.GetRegions()}}
	observer.send, observer.values = func(message.Message) {}, map[txn.Reference][]byte{}
	observer.inputRequesters = map[txn.Position]txn.NodeID{}
	observer.verdicts, observer.seals = map[txn.Position]shard.Verdicts{}, map[txn.Stream]txn.Seal{}
	for _, stream := range topology.ListStreams() {
		observer.subscribers[stream] = feed.NewSubscriber(feed.SubscriberConfig{
			Self: 1, Stream: stream, Sources: topology.ListSequencers(stream), Send: func(m message.Message) { observer.send(m) },
		})
	}
	return observer
}

// addSubmission follows the submission of request, which sets its ID.
func (o *logObserver) addSubmission(request *executor.Submission) {
	o.submitted[request.Record.ID] = &request.Record
	maps.Insert(o.values, request.Section.All())
}

func (o *logObserver) observe(now txn.Time, m message.Message) error {
	stream, err := feed.PeekStream(m)
	// A relay only repeats what a sequencer has sent.
	if err != nil || o.ignoresMessages || !slices.Contains(o.fences.topology.ListSequencers(stream), m.From) {
		return err
	}
	deliveries, err := o.subscribers[stream].Receive(now, m)
	for _, delivery := range deliveries {
		if err := o.observeBatch(stream, &delivery.Batch); err != nil {
			return err
		}
	}
	return err
}

func (o *logObserver) observeBatch(stream txn.Stream, batch *txn.Batch) error {
	o.repairedCount += len(batch.RepairedResults)
	for _, entry := range batch.Entries {
		if hometransfer.IsCommand(entry.Record) {
			continue
		}
		record, err := txn.DecodeRecord(entry.Record)
		if err != nil {
			return err
		}
		if commit.IsProposal(&record.Header) && globallog.IsMapStep(&record) {
			continue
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
			logged.position = txn.Position{Era: batch.Seal.Era, TieBreak: uint64(entry.Index) + 1}
		} else if !record.IsCrossBorder() {
			logged.position = txn.NewLocalPosition(batch.Seal, stream, entry.Index)
		}
	}
	return o.observeVerdicts(stream, batch)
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
	// keys holds the keys of versions, sorted.
	keys         []string
	values       map[txn.Reference][]byte
	outcomes     map[txn.ID]shard.Outcome
	erasedSpans  map[txn.ID][]txn.Span
	hashedWrites []hashedWrite
	// staleWriteSets has the records that logObserver.allowsStaleWriteSets has let pass. They have no outcome.
	staleWriteSets []*loggedRecord
	// schemaPosition is that of the first DDL.
	schemaPosition txn.Position
	position       txn.Position
	// readHomes collects the homes of Get and Scan.
	readHomes  txn.HomeSet
	simulation *simulation
}

// executeSerially runs every record that all of its homes logged and that no fence aborts.
func (s *simulation) executeSerially() (*serialState, error) {
	observer := s.observer
	state := &serialState{
		versions: map[string][]serialVersion{}, values: observer.values, outcomes: map[txn.ID]shard.Outcome{}, erasedSpans: map[txn.ID][]txn.Span{}, simulation: s,
	}
	for _, logged := range observer.listRecords() {
		if logged.homes != logged.record.Homes || observer.fences.isFencedOff(&logged.record.Header) {
			continue
		}
		state.position = logged.position
		outcome, record := shard.Outcome{ID: logged.record.ID, Position: logged.position}, &logged.record
		resolved, err := observer.findResolvedRecord(logged)
		if err != nil {
			return nil, fmt.Errorf("verdicts at %v: %w", logged.position, err)
		}
		if resolved != nil {
			if requester := observer.inputRequesters[logged.position]; requester != 0 {
				return nil, fmt.Errorf("node %d has requested inputs of the write set at %v", requester, logged.position)
			}
			if record.IsCrossBorder() {
				s.summary.ValidatedCount++
			}
			writes := txn.WriteSet{Keys: resolved.Footprint.Keys, Assignments: resolved.Program}
			record = observer.submitted[record.ID]
			_, err := workspace.VerifyWriteSet(record, state.loadInputs(record), state, state.bindProgram(record.Program), &writes)
			err = errors.Join(err, state.checkUndoPositions(&writes))
			if err != nil && observer.allowsStaleWriteSets {
				state.installWriteSet(&writes)
				state.staleWriteSets = append(state.staleWriteSets, logged)
				continue
			} else if err != nil {
				return nil, fmt.Errorf("serial execution of %q at %v: %w", record.Program, logged.position, err)
			}
		} else {
			outcome.Status = state.findAbortStatus(record)
		}
		if outcome.Status == 0 {
			// The writes come from a run that knows nothing of footprints, intervals or shards.
			store := workspace.NewBuffer(state)
			erasures := &erasureRecorder{Store: store}
			results, isCommit, err := state.bindProgram(record.Program)(erasures)
			if err != nil {
				return nil, fmt.Errorf("serial execution at %v: %w", logged.position, err)
			}
			if outcome.Results, outcome.Status = results, shard.StatusFailed; isCommit {
				outcome.Status, state.erasedSpans[record.ID] = shard.StatusCommitted, erasures.spans
				deltas := state.collectDeltas(cmp.Or(resolved, record))
				store.VisitWrites(func(write workspace.Write) { state.addVersion(write, deltas[string(write.Key)]) })
			}
		}
		state.outcomes[logged.record.ID] = outcome
	}
	return state, nil
}

func (s *serialState) bindProgram(encoded []byte) workspace.Evaluator {
	return func(store kv.Store) ([]byte, bool, error) {
		return s.simulation.evaluateProgram(s, store, encoded, true)
	}
}

func (s *serialState) addVersion(write workspace.Write, deltas []row.Delta) {
	s.addWriteHash(write, deltas)
	key := string(write.Key)
	if index, isFound := slices.BinarySearch(s.keys, key); !isFound {
		s.keys = slices.Insert(s.keys, index, key)
	}
	if write.Key.GetRelation() == catalog.RelationID {
		s.schemaPosition = cmp.Or(s.schemaPosition, s.position)
	}
	s.versions[key] = append(s.versions[key], serialVersion{s.position, write.Row})
}

// findAbortStatus returns the status with which record aborts when it is given the exact serial rows as inputs, or 0.
func (s *serialState) findAbortStatus(record *txn.Record) shard.Status {
	if record.Homes.Contains(txn.Global) {
		// A program starts with its cluster version, which the first attempt to create the schema raises.
		if version := clusterversion.Version(record.Program[0]); version == clusterversion.First && s.simulation.loadCatalog(s).ClusterVersion > version {
			return shard.StatusStaleGuess
		}
		return 0
	}
	inputs := s.loadInputs(record)
	if record.InputLimit.IsExceededBy(inputs.Measure(&record.Footprint)) {
		return shard.StatusTooLarge
	}
	var replay workspace.Replay
	replay.Reset(record, inputs, s)
	_, _, err := s.bindProgram(record.Program)(&replay)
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

// listKeys returns the keys in span that have a version at any position.
func (s *serialState) listKeys(span txn.Span) []string {
	start, _ := slices.BinarySearch(s.keys, string(span.Start))
	count, _ := slices.BinarySearch(s.keys[start:], string(span.End))
	return s.keys[start : start+count]
}

func (s *serialState) listRows(span txn.Span) []workspace.Write {
	var rows []workspace.Write
	for _, key := range s.listKeys(span) {
		if value := s.getRow(txn.Key(key)); value != nil {
			rows = append(rows, workspace.Write{Key: txn.Key(key), Row: value})
		}
	}
	return rows
}

// Get implements workspace.Source.
func (s *serialState) Get(key txn.Key, _ kv.Flags) (row.Row, error) {
	s.readHomes = s.readHomes.With(key.GetHome())
	return s.getRow(key), nil
}

// Scan implements workspace.Source.
func (s *serialState) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	s.readHomes = s.readHomes.With(span.Start.GetHome())
	return workspace.SortedRows(s.listRows(span)).Scan(span, flags, visit)
}

// Resolve implements workspace.PersonalSource. It ignores erasures, which checkErasures covers.
func (s *serialState) Resolve(reference txn.Reference) ([]byte, bool) {
	value, isFound := s.values[reference]
	return value, isFound
}
