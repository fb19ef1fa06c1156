// Package repair runs the program of a stale single-home record again for its log's leader, with the newer rows that the
// leader knows. One execution then replaces the replay in every zone.
package repair

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

const (
	// A longer program or record is replayed, because the batch waits for its repairs.
	maxStepCount, maxRecordBytes = 1 << 11, 16 << 10
	// maxGrowthBytes bounds what a repair and its results add to the size for which the batch has accepted the record.
	maxGrowthBytes = 1 << 10
)

// Config is what a repair needs from its node. The functions must be goroutine-safe.
type Config struct {
	// GetGlobalSnapshot returns nil for an era that the node does not have.
	GetGlobalSnapshot func(txn.Era) *globallog.Snapshot
	// These are the fields of executor.Config.
	Evaluate          globallog.Evaluator
	EstimateStepCount func(program []byte) int
}

// RunRepair returns nil unless the record of request commits on the rows in request, or only its gateway could run it on them. It runs exactly what a replay would, so
// personal computations and calls of gateway functions must match the program's memo.
func (c *Config) RunRepair(request *sequencer.RepairRequest) *sequencer.Repair {
	if len(request.Record) > maxRecordBytes {
		return nil
	}
	record, recordError := txn.DecodeRecord(request.Record)
	readSet, readSetError := new(txn.RecordDecoder).DecodeReadSet(request.Resolution.ReadSet)
	observations, inputsError := workspace.RestoreObservations(record.PersonalHome, &readSet, request.Resolution.Inputs)
	global := c.GetGlobalSnapshot(readSet.Era)
	if errors.Join(recordError, readSetError, inputsError) != nil || global == nil || c.EstimateStepCount(record.Program) > maxStepCount {
		return nil
	}
	// A second replica has confirmed the home Global of the gateway, but not that of this node.
	if global.GetDigest() != readSet.GlobalDigest {
		return nil
	}
	for _, newer := range request.NewerRows {
		observations.ReplaceRow(workspace.Write(newer))
	}
	statusBucket := shard.SelectExecutingBucket(&record.Footprint)
	// A gateway declares spans for contended keys without having read them.
	record.Footprint.Spans = nil
	var evaluationError error
	speculation := observations.Speculate(&record, readSet.Era, global, func(store kv.Store) (results []byte, isCommit bool, _ error) {
		results, isCommit, evaluationError = c.Evaluate(global, store, record.Program, true)
		return results, isCommit, evaluationError
	})
	if errors.Is(evaluationError, kv.ErrUnknownOutcome) {
		return buildVoidRepair(&record, statusBucket)
	}
	if speculation == nil {
		return nil
	}
	resolved := record.BuildResolved(&speculation.Writes, statusBucket).Encode()
	if len(resolved)+len(speculation.Results) > max(len(request.Record), len(request.Resolution.Record))+maxGrowthBytes {
		return nil
	}
	return &sequencer.Repair{Resolution: txn.Resolution{Record: resolved, ReadSet: speculation.ReadSet.Encode()}, Results: speculation.Results}
}

// buildVoidRepair returns record with a footprint of one read in statusBucket, or nil if it has no key there. Its replay ends as a
// stale guess, as that of record would, but on one node of each zone and without placeholders that make other guesses stale.
func buildVoidRepair(record *txn.Record, statusBucket txn.Bucket) *sequencer.Repair {
	index := slices.IndexFunc(record.Footprint.Keys, func(access txn.KeyAccess) bool { return access.Key.GetBucket() == statusBucket })
	if index < 0 {
		return nil
	}
	record.Footprint = txn.Footprint{Keys: []txn.KeyAccess{{Key: record.Footprint.Keys[index].Key, Mode: txn.Read}}}
	record.Buckets = record.Footprint.CollectBuckets()
	return &sequencer.Repair{VoidRecord: record.Encode()}
}
