package sim

import (
	"encoding/json"
	"errors"
	"math"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/resolver"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

// The defects of resolved records.
const (
	// IgnoreSlack gives every bounded add unlimited slack.
	IgnoreSlack Defect = iota + 64
	// IgnorePendingWrites takes a guess that skipped a pending write for the exact row.
	IgnorePendingWrites
	// IgnoreReplayedWrites makes the resolver record only the writes of resolved records and fragments.
	IgnoreReplayedWrites
	// ForgetFragments hides the fragments of earlier leaders from the resolver.
	ForgetFragments
	// IgnoreFloor lets the resolver accept reads from before its leadership.
	IgnoreFloor
	// IgnoreEra lets the resolver accept a write set from an earlier era.
	IgnoreEra
	// IgnoreRanges leaves the scanned ranges out of each read set.
	IgnoreRanges
	// SkipResultCheck offers the write set of an interactive transaction whose result has changed.
	SkipResultCheck
	// AssumeAbsence takes the key of an insert to be absent without reading it.
	AssumeAbsence
	// ResolveFailedRun offers the writes that a program made before it failed.
	ResolveFailedRun
	// SkipStatusOwner sends a resolved record only to the owners of its writes.
	SkipStatusOwner
	// DropOverwrittenVersions makes owners install every row without loading the one that it supersedes.
	DropOverwrittenVersions
	// ResolveCopiedReference offers a write set that copies a reference from another key.
	ResolveCopiedReference
	// SkipAbsentDeletions makes all nodes omit a write that changes no row, so that only the digests show it.
	SkipAbsentDeletions
	// IgnoreGlobalReads leaves the rows of global tables out of each read set, so that it stays valid when they change.
	IgnoreGlobalReads
)

// filterProvenance plants IgnorePendingWrites.
func (s *simulation) filterProvenance(provenance *workspace.Provenance) *workspace.Provenance {
	if s.options.Defect == IgnorePendingWrites {
		return &workspace.Provenance{Frontier: provenance.Frontier}
	}
	return provenance
}

// plantRecordDefect plants ResolveCopiedReference: the first reference that record reads counts as its own.
func plantRecordDefect(defect Defect, record *txn.Record, source workspace.Source) *txn.Record {
	if defect != ResolveCopiedReference || len(record.Footprint.Keys) == 0 {
		return record
	}
	first, _ := source.Get(record.Footprint.Keys[0].Key, 0)
	altered := *record
	if _, reference := parseRow(first); reference != nil {
		altered.ReferenceOwner, altered.PersonalSlots = reference.Owner, []uint32{reference.Slot}
	}
	return &altered
}

// plantEvaluatorDefect is bindProgram with SkipResultCheck or ResolveFailedRun.
func plantEvaluatorDefect(defect Defect, encoded []byte) workspace.Evaluator {
	ignored := map[Defect]error{SkipResultCheck: errResultChanged, ResolveFailedRun: errGuardFailed}[defect]
	if ignored == nil {
		return bindProgram(encoded)
	}
	return func(store kv.Store) ([]byte, bool, error) {
		var p program
		if err := json.Unmarshal(encoded, &p); err != nil {
			return nil, false, err
		}
		accumulator, err := p.run(store)
		return row.Row(nil).AppendInt(accumulator), err == nil || errors.Is(err, ignored), nil
	}
}

func plantSpeculationDefect(defect Defect, speculation *workspace.Speculation) {
	switch reads := &speculation.ReadSet.Reads; defect {
	case IgnoreGlobalReads:
		speculation.ReadSet.UnreadGlobalBits = math.MaxUint64
	case IgnoreRanges:
		reads.Spans = nil
	case IgnoreSlack:
		for _, access := range reads.Keys {
			for i := range access.Bounds {
				access.Bounds[i].Min, access.Bounds[i].Max = math.MinInt64, math.MaxInt64
			}
		}
	case DropOverwrittenVersions:
		r := codec.NewReader(speculation.Writes.Assignments)
		speculation.Writes.Assignments = nil
		for len(r.GetRemaining()) > 0 {
			txn.Assignment{Row: txn.DecodeAssignment(&r).Row, WasAbsent: true}.Encode(&speculation.Writes.Assignments)
		}
	}
}

// removeStatusBucket plants SkipStatusOwner in a message of kind Submit.
func (n *node) removeStatusBucket(m message.Message) message.Message {
	stream, record, resolution, err := logserver.DecodeSubmit(m)
	n.check(err)
	if header, _ := txn.DecodeHeader(record); resolution.Record != nil && !header.IsCrossBorder() {
		resolved, err := txn.DecodeRecord(resolution.Record)
		n.check(err)
		resolved.Buckets = resolved.Footprint.CollectBuckets()
		resolution.Record = resolved.Encode()
	}
	m.Public = logserver.NewResolvableSubmit(m.To, stream, record, m.Personal, resolution).Public
	return m
}

// newResolver implements sequencer.ResolverFactory. Most nodes get a history so small that it evicts marks all the time.
func (n *node) newResolver(tail, highestFragment txn.Seal) sequencer.Resolver {
	defect := n.simulation.options.Defect
	if defect == ForgetFragments {
		highestFragment = txn.Seal{}
	}
	historyBytes := [...]int{128, 512, 64 << 10}[n.id%3]
	if n.simulation.options.HasDefaultLimits {
		historyBytes = resolver.DefaultHistoryBytes
	}
	created := resolver.New(tail, highestFragment, historyBytes)
	created.GetGlobalChanges = func(era txn.Era) *txn.GlobalChanges { return n.executor.GetGlobalSnapshot(era).GetChanges() }
	return &defectiveResolver{
		Resolver: created, defect: defect, historyBytes: historyBytes, assignedRows: assignedRows{}, home: n.region, replaysLocalRecords: n.simulation.options.ReplaysLocalRecords,
		floor: txn.MaxSeal(tail, highestFragment), seal: tail, highestFragment: highestFragment, restarts: n.simulation.options.RestartsResolvers,
	}
}

// defectiveResolver differs from its Resolver only under a defect or Options.RestartsResolvers.
type defectiveResolver struct {
	*resolver.Resolver
	defect                        Defect
	floor, seal, highestFragment  txn.Seal
	historyBytes, batchCount      int
	restarts, replaysLocalRecords bool
	assignedRows                  assignedRows
	home                          txn.Home
	// offered is the verdicts of the fragments that some defects keep.
	offered []txn.Verdict
}

// restartBatchCount is the interval of Options.RestartsResolvers. Real changes of leader are too rare to expose IgnoreFloor.
const restartBatchCount = 16

func (r *defectiveResolver) AddFragment(fragment *resolver.Fragment) {
	r.highestFragment = txn.MaxSeal(r.highestFragment, fragment.Verdict.Position.GetSeal())
	r.plantFragmentDefect(fragment)
	r.Resolver.AddFragment(fragment)
}

func (r *defectiveResolver) StartBatch(seal txn.Seal) {
	r.batchCount++
	if r.restarts && r.batchCount%restartBatchCount == 0 {
		restarted := resolver.New(r.seal, r.highestFragment, r.historyBytes)
		restarted.GetGlobalChanges = r.GetGlobalChanges
		r.Resolver, r.floor = restarted, txn.MaxSeal(r.seal, r.highestFragment)
	}
	r.seal = seal
	r.Resolver.StartBatch(seal)
}

func (r *defectiveResolver) RecordWrites(record []byte) {
	if r.defect == KeepCachedRows {
		r.assignedRows.addRecord(record)
	}
	if r.defect != IgnoreReplayedWrites || txn.IsResolvedRecord(record) {
		r.Resolver.RecordWrites(record)
	}
}

func (r *defectiveResolver) FindNewerRows(encoded []byte) ([]resolver.NewerRow, bool) {
	if r.replaysLocalRecords {
		return nil, false
	}
	readSet, _ := new(txn.RecordDecoder).DecodeReadSet(encoded)
	switch r.defect {
	case IgnoreFloor:
		readSet.Frontier = txn.MaxSeal(readSet.Frontier, r.floor)
	case IgnoreEra:
		readSet.Era = r.seal.Era
	}
	newerRows, areKnown := r.Resolver.FindNewerRows(readSet.Encode())
	if !areKnown && r.defect == KeepCachedRows && readSet.Era == r.seal.Era {
		return r.assignedRows.findRows(&readSet.Reads)
	}
	return newerRows, areKnown
}
