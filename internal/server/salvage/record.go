package salvage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/storage"
)

// These say why a record cannot be executed.
var (
	errUnknownInputs = errors.New("not applied: the rows that it reads are not known at its position")
	errUnknownEra    = errors.New("not applied: the schema at its position is lost")
)

// applyRecord gives the writes of record to the sources that have not finished it, or else puts those keys in doubt.
func (r *replayer) applyRecord(record *shard.StoredRecord) error {
	written := listWrittenSpans(&record.Record)
	targets := slices.DeleteFunc(slices.Clone(r.sources), func(s *source) bool { return s.hasFinished(record) || !slices.ContainsFunc(written, s.ownsPartOf) })
	if len(targets) == 0 || record.Record.IsCrossBorder() && !r.decideCommit(record, targets) {
		return nil
	}
	replay, err := r.executeRecord(record)
	if errors.Is(err, errUnknownInputs) || errors.Is(err, errUnknownEra) {
		r.listUnfinishedRecord(record, err.Error())
		targets.doubtWrites(record)
		return nil
	}
	if replay == nil {
		return err
	}
	return r.installWrites(record, replay, targets)
}

func (s *source) ownsPartOf(span txn.Span) bool {
	bucket, hasOneBucket := span.GetBucket()
	return !hasOneBucket || s.buckets.contains(bucket)
}

// listUnfinishedRecord does nothing if each bucket that record may write is in a checkpoint that has finished it.
func (r *replayer) listUnfinishedRecord(record *shard.StoredRecord, outcome string) {
	var finished bucketSet
	for _, s := range r.sources {
		if s.hasFinished(record) {
			finished.add(&s.buckets)
		}
	}
	if slices.ContainsFunc(listWrittenSpans(&record.Record), func(span txn.Span) bool { return !finished.coversSpan(span) }) {
		r.listRecord(&record.Record.Header, record.Position.Time, outcome)
	}
}

// decideCommit applies the commit rule. If the logs end before its decision, a record commits if all of them hold it.
func (r *replayer) decideCommit(record *shard.StoredRecord, targets sourceSet) (isCommitted bool) {
	header := &record.Record.Header
	if slices.ContainsFunc(r.views, func(views *commit.Views) bool { return views.IsFencedOff(header) }) {
		return false
	}
	mayBeInGap := false
	for home := range (header.Homes &^ record.Accepted).All() {
		stream := txn.Stream{Home: home, Partition: header.ID.SelectPartition(r.topology.GetPartitionCount(home))}
		if !r.logs[stream].end.Seal.Covers(record.Position) {
			continue
		}
		// A checkpoint would hold the record as pending if a batch before it had accepted that.
		provesAbsence := func(s *source) bool {
			return !slices.ContainsFunc(r.gaps[sourceStream{s, stream}], func(g gap) bool {
				return !g.after.Covers(record.Position) && record.Position.Time.Sub(g.through.Time) <= txn.MaxRecordLifetime
			})
		}
		if slices.ContainsFunc(targets, provesAbsence) {
			return false
		}
		mayBeInGap = true
	}
	switch {
	case mayBeInGap:
		r.listUnfinishedRecord(record, "not applied: a lost batch has decided whether it committed")
		targets.doubtWrites(record)
	case header.Homes != record.Accepted:
		r.listUnfinishedRecord(record, "treated as aborted: the log of one of its homes ends before it")
		if isErasure(&record.Record) {
			targets.doubtWrites(record)
		}
	case !r.isCertified(header):
		r.listUnfinishedRecord(record, "treated as committed: all its logs hold it, but no file has its certificates")
	}
	return header.Homes == record.Accepted
}

func (r *replayer) isCertified(header *txn.Header) bool {
	return slices.ContainsFunc(r.views, func(views *commit.Views) bool {
		r.evidence.SetViews(views)
		return r.evidence.Decide(header, header.Homes) == commit.Commit
	})
}

func isErasure(record *txn.Record) bool {
	return slices.ContainsFunc(listWrittenSpans(record), func(span txn.Span) bool { return span.Overlaps(erasure.NewPendingSpan(span.Start.GetHome())) })
}

func listWrittenSpans(record *txn.Record) (spans []txn.Span) {
	for _, access := range record.Footprint.Keys {
		if access.Mode != txn.Read {
			spans = append(spans, newKeySpan(access.Key))
		}
	}
	for _, access := range record.Footprint.Spans {
		if access.Mode != txn.Read {
			spans = append(spans, access.Span)
		}
	}
	return spans
}

// doubtWrites notes that the sources lack whatever record has written.
func (sources sourceSet) doubtWrites(record *shard.StoredRecord) {
	kind := missedWrite
	if isErasure(&record.Record) {
		kind = missedErasure
	}
	for _, span := range listWrittenSpans(&record.Record) {
		for _, s := range sources {
			if s.ownsPartOf(span) {
				s.doubts.add(doubt{span, kind, record.Position})
			}
		}
	}
}

// executeRecord returns the effects of record, or nil if it does not commit.
func (r *replayer) executeRecord(stored *shard.StoredRecord) (*workspace.Replay, error) {
	record, replay, global := &stored.Record, &workspace.Replay{}, r.eras[stored.Position.Era]
	if record.IsResolved {
		replay.Reset(record, nil, nil)
		if err := replay.LoadWriteSet(); err != nil {
			return nil, err
		}
		r.values.addWrittenHolders(record, replay.GetEffects())
		return replay, nil
	}
	if record.IsCrossBorder() && stored.Verdicts.Homes == record.Homes {
		replay.Reset(record, nil, nil)
		if err := replay.LoadVerdicts(stored.Verdicts.Writes); err != nil {
			return nil, err
		}
		r.values.addWrittenHolders(record, replay.GetEffects())
		return replay, nil
	}
	if global == nil {
		return nil, errUnknownEra
	}
	inputs, err := r.sources.loadInputs(stored)
	if err != nil || record.InputLimit.IsExceededBy(inputs.Measure(&record.Footprint)) {
		return nil, err
	}
	replay.Reset(record, inputs, global)
	switch _, isCommit, err := r.evaluateProgram(global, replay, record.Program, false); {
	case errors.Is(err, workspace.ErrAmbiguousAdd):
		return nil, errUnknownInputs
	case errors.Is(err, kv.ErrStaleGuess):
		return nil, nil
	case err != nil || !isCommit:
		return nil, err
	}
	r.values.addHolders(record, inputs)
	return replay, nil
}

// inputReader reads the rows of one source at the position of a record.
type inputReader struct {
	*source
	// retained is set if the checkpoint has finished the record, and has kept its inputs for another node.
	retained *workspace.Inputs
}

// loadInputs returns errUnknownInputs unless some source is certain of each row in the footprint of record.
func (sources sourceSet) loadInputs(record *shard.StoredRecord) (_ *workspace.Inputs, err error) {
	var readers []inputReader
	for _, s := range sources {
		if !s.hasFinished(record) {
			readers = append(readers, inputReader{source: s})
		}
	}
	// These come last, because they may have only an interval for a row with pending adds.
	for _, s := range sources {
		// The inputs of a record before the switch are those of other buckets.
		if retained := s.FindRetainedInputs(record, s.ownsKey); retained != nil && record.Position.Era >= s.switchEra {
			readers = append(readers, inputReader{s, retained})
		}
	}
	footprint := &record.Record.Footprint
	inputs := &workspace.Inputs{Keys: make([]workspace.KeyInput, len(footprint.Keys))}
	for i := 0; i < len(footprint.Keys) && err == nil; i++ {
		inputs.Keys[i], err = readKeyInput(readers, footprint.Keys[i].Key, i)
	}
	for i := 0; i < len(footprint.Spans) && err == nil; i++ {
		if !footprint.Spans[i].IsBlind {
			inputs.SpanRows, err = appendSpanInputs(inputs.SpanRows, readers, footprint.Spans[i].Span)
		}
	}
	slices.SortFunc(inputs.SpanRows, func(a, b workspace.Write) int { return bytes.Compare(a.Key, b.Key) })
	return inputs, err
}

func readKeyInput(readers []inputReader, key txn.Key, index int) (workspace.KeyInput, error) {
	for _, reader := range readers {
		if !reader.ownsKey(key) {
			continue
		}
		if reader.retained != nil {
			return reader.retained.Keys[index], nil
		}
		if found, kind := reader.getVersion(key); kind == noDoubt {
			return workspace.KeyInput{Row: found.Row}, nil
		}
	}
	return workspace.KeyInput{}, errUnknownInputs
}

func appendSpanInputs(rows []workspace.Write, readers []inputReader, span txn.Span) (_ []workspace.Write, err error) {
	var read bucketSet
	for _, reader := range readers {
		appendRow := func(key txn.Key, v version) bool {
			if v.Row != nil && span.Contains(key) && reader.ownsKey(key) && !read.contains(key.GetBucket()) {
				rows = append(rows, workspace.Write{Key: key, Row: v.Row})
			}
			return true
		}
		switch {
		case reader.retained != nil:
			for _, input := range reader.retained.SpanRows {
				appendRow(input.Key, version{Version: storage.Version{Row: input.Row}})
			}
		case reader.isCertainOf(span):
			err = reader.scanVersions(span, appendRow)
		default:
			continue
		}
		if read.add(&reader.buckets); read.coversSpan(span) || err != nil {
			return rows, err
		}
	}
	return nil, errUnknownInputs
}

func (r *replayer) installWrites(record *shard.StoredRecord, replay *workspace.Replay, targets sourceSet) (err error) {
	assignRow := func(write workspace.Write) {
		for _, s := range targets {
			if s.lacksWrite(record, write.Key) {
				s.assignRow(write.Key, storage.Version{Position: record.Position, Row: write.Row})
			}
		}
	}
	replay.VisitWrites(assignRow)
	footprint, hasMissedAdd := &record.Record.Footprint, false
	for i, effect := range replay.GetEffects() {
		key := footprint.Keys[i].Key
		if effect.IsWritten {
			assignRow(workspace.Write{Key: key, Row: effect.Row})
		} else if effect.Deltas != nil {
			isApplied := slices.ContainsFunc(r.sources, func(s *source) bool { return s.ownsKey(key) && !s.lacksWrite(record, key) })
			for _, s := range targets {
				if s.lacksWrite(record, key) && s.tryAddDeltas(key, record.Position, effect.Deltas) {
					isApplied = true
				}
			}
			hasMissedAdd = hasMissedAdd || !isApplied
		}
	}
	if hasMissedAdd {
		r.listRecord(&record.Record.Header, record.Position.Time, "partly applied: it adds to a row that is not known at its position")
	}
	for _, index := range replay.BlindSpanIndexes {
		for _, s := range targets {
			err = errors.Join(err, s.clearReferences(footprint.Spans[index].Span, record.Position))
		}
	}
	return err
}
