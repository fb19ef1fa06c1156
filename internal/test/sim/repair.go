package sim

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/repair"
	"github.com/domicile-db/domicile/internal/log/resolver"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

// The defects of repairs.
const (
	// SkipSecondValidation logs a repair whatever has been written since it took its rows.
	SkipSecondValidation Defect = iota + 160
	// KeepCachedRows keeps the row of a key in the resolver's cache after a replayed record has declared a write to it.
	KeepCachedRows
	// ReturnGatewayResults logs a repaired record with the results of its dry run.
	ReturnGatewayResults
)

// repairer is the sequencer.Repairer of a node. Its budget is a random number of repairs.
type repairer struct {
	node           *node
	remainingCount int
}

func (r *repairer) ResetBudget() { r.remainingCount = r.node.simulation.random.IntN(16) }

func (r *repairer) IsBudgetExhausted() bool { return r.remainingCount == 0 }

func (r *repairer) RunRepairs(requests []sequencer.RepairRequest) []*sequencer.Repair {
	n, repairs := r.node, make([]*sequencer.Repair, len(requests))
	config := repair.Config{GetGlobalSnapshot: n.executor.GetGlobalSnapshot, Evaluate: n.evaluate, EstimateStepCount: func([]byte) int { return 0 }}
	for i := 0; i < len(requests) && r.remainingCount > 0; i++ {
		r.remainingCount--
		if repairs[i] = config.RunRepair(&requests[i]); repairs[i] == nil {
			continue
		}
		switch n.simulation.options.Defect {
		case SkipSecondValidation:
			readSet, _ := new(txn.RecordDecoder).DecodeReadSet(repairs[i].Resolution.ReadSet)
			repairs[i].Resolution.ReadSet = (&txn.ReadSet{Era: readSet.Era}).Encode()
		case ReturnGatewayResults:
			if original := config.RunRepair(&sequencer.RepairRequest{Record: requests[i].Record, Resolution: requests[i].Resolution}); original != nil {
				repairs[i].Results = original.Results
			}
		}
	}
	return repairs
}

// assignedRows plants KeepCachedRows. It has the last resolved assignment of each key.
type assignedRows map[string]row.Row

func (rows assignedRows) addRecord(encoded []byte) {
	record, _ := txn.DecodeRecord(encoded)
	assignments := codec.NewReader(record.Program)
	for _, access := range record.Footprint.Keys {
		if record.IsResolved && access.Mode == txn.Write {
			rows[string(access.Key)] = bytes.Clone(txn.DecodeAssignment(&assignments).Row)
		}
	}
}

func (rows assignedRows) findRows(reads *txn.Footprint) (found []resolver.NewerRow, areKnown bool) {
	for _, access := range reads.Keys {
		found = append(found, resolver.NewerRow{Key: access.Key, Row: rows[string(access.Key)]})
	}
	return found, len(found) > 0 && len(reads.Spans) == 0 && !slices.ContainsFunc(found, func(newer resolver.NewerRow) bool { return newer.Row == nil })
}

// startRepairBurst submits several transactions at once on two rows that little else writes. So the leader knows their
// newest rows, and repairs several of them in one round.
func (s *simulation) startRepairBurst(n *node) {
	const pairCount = 8
	firstID := -2 * (1 + s.random.Int64N(pairCount))
	for range 2 + s.random.IntN(4) {
		t := &clientTransaction{node: n}
		for _, offset := range s.random.Perm(2)[:1+s.random.IntN(2)] {
			kind := []operationKind{writeValue, writeValue, writeValue, readValue, addGuarded, deleteRow}[s.random.IntN(6)]
			o := operation{Kind: kind, Key: txn.NewKey(n.region, accounts).AppendInt(firstID + int64(offset)), Amount: s.random.Int64N(30)}
			if kind == addGuarded {
				o.Amount -= 20
			}
			t.program.Operations = append(t.program.Operations, o)
		}
		s.submit(t)
	}
}
