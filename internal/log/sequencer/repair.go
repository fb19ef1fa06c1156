package sequencer

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/resolver"
)

// maxRepairCount bounds the repairs of one batch.
const maxRepairCount = 512

// RepairRequest asks for the outcome of an encoded record on the inputs of Resolution with NewerRows in place of the stale ones.
type RepairRequest struct {
	Record     []byte
	Resolution txn.Resolution
	NewerRows  []resolver.NewerRow
}

// Repair is the outcome of a RepairRequest whose record commits.
type Repair struct {
	// Resolution has the frontier of the request's, and no Inputs.
	Resolution txn.Resolution
	Results    []byte
}

// Repairer runs programs for a leader, which waits for it.
type Repairer interface {
	// ResetBudget precedes the calls of RunRepairs for one batch.
	ResetBudget()
	// RunRepairs returns a list parallel to requests, which it may retain. An element is nil if its record does not
	// commit on those rows, or if the budget has ended.
	RunRepairs(requests []RepairRequest) []*Repair
}

// repairPlan divides the stale records of a batch into rounds. The repairs of one round run in parallel, so a record is
// in a later round than those that are expected to write its stale rows. A wrong expectation costs only a replay.
type repairPlan struct {
	rounds      [][]*submission
	recordCount int
	// firstRounds holds, by key, the first round that follows its planned writers.
	firstRounds map[string]int
	decoder     txn.RecordDecoder
}

// tryAdd plans the repair of item, whose stale reads have newerRows.
func (p *repairPlan) tryAdd(item *submission, newerRows []resolver.NewerRow) bool {
	var resolved txn.Record
	if p.recordCount == maxRepairCount || len(item.resolution.Inputs) == 0 || p.decoder.Decode(item.resolution.Record, &resolved) != nil {
		return false
	}
	if p.firstRounds == nil {
		p.firstRounds = map[string]int{}
	}
	round := 0
	for _, newer := range newerRows {
		round = max(round, p.firstRounds[string(newer.Key)])
	}
	for _, newer := range newerRows {
		if _, isWritten := resolved.Footprint.FindKey(newer.Key); isWritten {
			p.firstRounds[string(newer.Key)] = round + 1
		}
	}
	if round == len(p.rounds) {
		p.rounds = append(p.rounds, nil)
	}
	p.rounds[round], p.recordCount = append(p.rounds[round], item), p.recordCount+1
	return true
}

// repairRound appends items to the batch, as write sets if their repairs succeed.
func (b *batchResolution) repairRound(repairer Repairer, items []*submission) {
	var requests []RepairRequest
	var requested, replayed []*submission
	for _, item := range items {
		if newerRows, areKnown := b.resolver.FindNewerRows(item.resolution.ReadSet); areKnown {
			requests, requested = append(requests, RepairRequest{item.record, item.resolution, newerRows}), append(requested, item)
		} else {
			replayed = append(replayed, item)
		}
	}
	for i, repair := range repairer.RunRepairs(requests) {
		item := requested[i]
		if repair == nil || !b.isRepairCurrent(repair, requests[i].NewerRows) {
			replayed = append(replayed, item)
			continue
		}
		item.record = repair.Resolution.Record
		b.repairedResults = append(b.repairedResults, txn.RepairedResult{ID: item.header.ID, Results: repair.Results})
		b.appendRecord(item)
	}
	// These come last, because they make the rows that they declare unknown.
	for _, item := range replayed {
		b.appendRecord(item)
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
