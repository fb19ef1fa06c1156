package sequencer

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/resolver"
)

// maxRepairCount bounds the writers of one repairPlan, and also its readers.
const maxRepairCount = 512

// RepairRequest asks for the outcome of an encoded record on the inputs of Resolution with NewerRows in place of the stale ones.
type RepairRequest struct {
	Record     []byte
	Resolution txn.Resolution
	NewerRows  []resolver.NewerRow
}

// Repair is the outcome of a RepairRequest whose record commits, or needs another attempt.
type Repair struct {
	// VoidRecord is set instead of the other fields in the second case. It is the record with a footprint that allows no write.
	VoidRecord []byte
	// Resolution has the frontier of the request's, and no Inputs.
	Resolution txn.Resolution
	Results    []byte
}

// Repairer runs programs for a leader, which waits for it.
type Repairer interface {
	// ResetBudget precedes the calls of RunRepairs for one batch.
	ResetBudget()
	// RunRepairs returns a list parallel to requests, which it may retain. An element is nil if its record needs a
	// replay, or if the budget has ended.
	RunRepairs(requests []RepairRequest) []*Repair
	// IsBudgetExhausted reports whether the budget has ended during a call of RunRepairs.
	IsBudgetExhausted() bool
}

// repairPlan divides the stale records of a batch into rounds. The repairs of one round run in parallel, so a record is
// in a later round than those that are expected to write its stale rows. A wrong expectation costs only a replay.
type repairPlan struct {
	// writerRounds has the records that write one of their stale rows. They get the budget first, since each replay of one
	// would cause more. readers has the others, and is the last round.
	writerRounds [][]*submission
	writerCount  int
	readers      []*submission
	// firstRounds holds, by key, the first round that follows its planned writers.
	firstRounds map[string]int
}

// tryPlanRepair plans the repair of item, whose stale reads have newerRows.
func (b *batchResolution) tryPlanRepair(item *submission, newerRows []resolver.NewerRow) bool {
	p, writes, round := &b.plan, b.decodeWrites(item), 0
	var writtenKeys []txn.Key
	for _, newer := range newerRows {
		if round = max(round, p.firstRounds[string(newer.Key)]); findWriteMode(writes, newer.Key) == txn.Read {
			*b.getStaleReaderCount(newer.Key)++
		} else {
			writtenKeys = append(writtenKeys, newer.Key)
		}
	}
	if writtenKeys == nil && len(p.readers) < maxRepairCount {
		p.readers = append(p.readers, item)
		return true
	}
	if writtenKeys == nil || p.writerCount == maxRepairCount {
		return false
	}
	if p.firstRounds == nil {
		p.firstRounds = map[string]int{}
	}
	for _, key := range writtenKeys {
		p.firstRounds[string(key)] = round + 1
	}
	if round == len(p.writerRounds) {
		p.writerRounds = append(p.writerRounds, nil)
	}
	p.writerRounds[round], p.writerCount = append(p.writerRounds[round], item), p.writerCount+1
	return true
}

func (b *batchResolution) runRepairs() {
	if b.plan.writerCount+len(b.plan.readers) == 0 {
		return
	}
	b.repairer.ResetBudget()
	for _, items := range append(b.plan.writerRounds, b.plan.readers) {
		b.repairRound(items)
	}
}

// repairRound appends those items to the batch whose repairs succeed.
func (b *batchResolution) repairRound(items []*submission) {
	var requests []RepairRequest
	var requested []*submission
	for _, item := range items {
		if newerRows, areKnown := b.resolver.FindNewerRows(item.resolution.ReadSet); areKnown {
			requests, requested = append(requests, RepairRequest{item.record, item.resolution, newerRows}), append(requested, item)
		} else {
			b.unrepaired = append(b.unrepaired, item)
		}
	}
	for i, repair := range b.repairer.RunRepairs(requests) {
		switch item, newerRows := requested[i], requests[i].NewerRows; {
		case repair != nil && repair.VoidRecord != nil:
			item.record = repair.VoidRecord
			b.appendRecord(item)
		case repair != nil && b.isRepairCurrent(repair, newerRows):
			item.record = repair.Resolution.Record
			b.repairedResults = append(b.repairedResults, txn.RepairedResult{ID: item.header.ID, Results: repair.Results})
			b.appendRecord(item)
		case repair != nil || !b.repairer.IsBudgetExhausted() || !b.tryDeferStarved(item, newerRows):
			b.unrepaired = append(b.unrepaired, item)
		}
	}
}

// isRepairCurrent validates repair at the next position, since other records have been appended after it took usedRows.
// Its other reads, and the slack of its adds, still date from the gateway's frontier.
func (b *batchResolution) isRepairCurrent(repair *Repair, usedRows []resolver.NewerRow) bool {
	newerRows, areKnown := b.resolver.FindNewerRows(repair.Resolution.ReadSet)
	for _, newer := range newerRows {
		isUsed := func(used resolver.NewerRow) bool {
			return bytes.Equal(used.Key, newer.Key) && bytes.Equal(used.Row, newer.Row)
		}
		if !slices.ContainsFunc(usedRows, isUsed) {
			return false
		}
	}
	return areKnown
}
