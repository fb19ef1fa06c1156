package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// maxVerificationCount bounds the verifications that wait for their rows. Further ones are skipped.
const maxVerificationCount = 1024

// CommitCounts counts the transactions that a gateway has committed.
type CommitCounts struct {
	// Resolved is those of Total that were logged as write sets, and Verified those of them that equal their replay.
	Total, Resolved, Verified atomic.Uint64
	// Repaired is those of Resolved that a leader computed, and Validated those that are cross-border.
	Repaired, Validated atomic.Uint64
	// These are the replayed ones of Total: those without a write set, and those whose write set was rejected in the era of its
	// dry run or in a later one.
	Unoffered, Rejected, RejectedInLaterEra atomic.Uint64
	runningVerifications                    atomic.Int64
}

// noteCommit takes the outcome of request, which has committed. era is that of its dry run.
func (g *Gateway) noteCommit(request *executor.Submission, era *eraState, outcome *shard.Outcome) {
	counts := &g.CommitCounts
	counts.Total.Add(1)
	if !outcome.IsResolved {
		switch {
		case request.Speculation == nil:
			counts.Unoffered.Add(1)
		case outcome.Position.Era == era.number:
			counts.Rejected.Add(1)
		default:
			counts.RejectedInLaterEra.Add(1)
		}
		return
	}
	counts.Resolved.Add(1)
	if outcome.RepairedRecord != nil {
		counts.Repaired.Add(1)
	} else if request.Record.IsCrossBorder() {
		counts.Validated.Add(1)
	}
	if g.verifiesWriteSets {
		go g.verifyWriteSet(request, *outcome)
	}
}

// verifyWriteSet replays a resolved record on the snapshot just below its position, and panics if the writes or
// the results differ. It gives up if it cannot read that snapshot.
func (g *Gateway) verifyWriteSet(request *executor.Submission, outcome shard.Outcome) {
	defer g.CommitCounts.runningVerifications.Add(-1)
	if g.CommitCounts.runningVerifications.Add(1) > maxVerificationCount {
		return
	}
	record, position, writes := &request.Record, outcome.Position, request.Speculation.Writes
	if outcome.RepairedRecord != nil {
		repaired, _ := txn.DecodeRecord(outcome.RepairedRecord) // a malformed one differs from the replay
		writes = txn.WriteSet{Keys: repaired.Footprint.Keys, Assignments: repaired.Program}
	}
	reader := g.startInternalSession()
	era, err := reader.loadEra(position.Era)
	if err != nil {
		return
	}
	below := &snapshot{position: position.GetPredecessor(), covered: record.Homes, isFixed: true}
	inputs, err := workspace.LoadInputs(&source{session: reader, era: era, snapshot: below}, &record.Footprint)
	if err != nil {
		return
	}
	// A session that has started no call has no deadline.
	evaluate := newSession(g, &Settings{}).writer.bindProgram(era, record.Program)
	results, err := workspace.VerifyWriteSet(record, inputs, era.global, evaluate, &writes)
	if err == nil && !bytes.Equal(results, outcome.Results) {
		err = errors.New("the results differ from those of the replay")
	}
	if err != nil {
		panic(fmt.Sprintf("gateway: resolved record %v at %v: %v", record.ID, position, err))
	}
	g.CommitCounts.Verified.Add(1)
}
