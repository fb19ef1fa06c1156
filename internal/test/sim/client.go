package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// accountCount is small, so that nearly every transaction conflicts with another in flight.
const accountCount = 8

// getCanaryPrefix returns the start of every personal value of a home.
func getCanaryPrefix(home txn.Home) []byte { return fmt.Appendf(nil, "canary-%d-", home) }

func getCanary(home txn.Home, reference txn.Reference) []byte {
	return eval.EncodePersonal(value.NewText(fmt.Sprintf("%s%v", getCanaryPrefix(home), reference.Owner)))
}

// attempt is what a client saw of one record.
type attempt struct {
	token      txn.Position
	outcome    shard.Outcome
	finishedAt txn.Time
}

func (s *simulation) pickAccount(home txn.Home) txn.Key {
	return txn.NewKey(home, accounts).AppendInt(s.random.Int64N(accountCount))
}

func (s *simulation) pickHome(region txn.Home) txn.Home {
	if s.random.IntN(5) == 0 {
		return txn.Home(s.random.IntN(s.topology.GetHomes().Count()))
	}
	return region
}

func (s *simulation) generateOperation(region txn.Home) operation {
	account := s.pickAccount(s.pickHome(region))
	// Low accounts get little but bounded adds, so that adds overtake each other.
	if s.random.IntN(2) == 0 {
		key := txn.NewKey(account.GetHome(), accounts).AppendInt(s.random.Int64N(2))
		return operation{Kind: addGuarded, Key: key, Amount: s.random.Int64N(21) - 11}
	}
	item := buildItemPrefix(account).AppendInt(s.random.Int64N(16))
	choices := []operation{
		{Kind: readValue, Key: account},
		{Kind: readValue, Key: txn.NewKey(txn.Global, rates).AppendInt(s.random.Int64N(2))},
		{Kind: writeValue, Key: account, Amount: s.random.Int64N(30)},
		{Kind: writeValue, Key: item, Amount: s.random.Int64N(30)},
		{Kind: deleteRow, Key: item},
		{Kind: appendItem, Key: account},
		{Kind: scanForward, Key: buildItemPrefix(account), Amount: 1 + s.random.Int64N(4)},
		{Kind: scanReverse, Key: buildItemPrefix(account), Amount: 1 + s.random.Int64N(4)},
		{Kind: scanReverse, Key: txn.NewKey(account.GetHome(), items), Amount: 1 + s.random.Int64N(6)},
		{Kind: storePersonal, Key: s.pickAccount(region)},
		{Kind: copyPersonal, Key: account, Amount: s.random.Int64N(16)},
	}
	return choices[s.random.IntN(len(choices))]
}

// clientTransaction is one program, retried as a gateway would.
type clientTransaction struct {
	blindPolicy workspace.BlindPolicy
	node        *node
	program     program
	declared    workspace.Accesses
	// staleCount and lateCount are the attempts that ended with StatusStaleGuess and StatusNotSequenced.
	staleCount, lateCount int
	// onCommit, unless nil, also lifts the limit on lateCount.
	onCommit func()
	// submissionDelay separates the reconnaissance from the submission.
	submissionDelay time.Duration
	// positionLead is how far ahead a cross-border record reserves its position, at least.
	positionLead time.Duration
}

// startTransaction submits a random program through n.
func (s *simulation) startTransaction(n *node) {
	s.nextReferenceSerial++
	t := &clientTransaction{node: n, program: program{Reference: txn.Reference{Owner: txn.ID{Origin: n.id, Serial: s.nextReferenceSerial}}}}
	switch choice := s.random.IntN(100); {
	case choice < 2:
		key := txn.NewKey(txn.Global, rates).AppendInt(s.random.Int64N(2))
		t.program.Operations = []operation{{Kind: writeValue, Key: key, Amount: s.random.Int64N(30)}}
	case s.options.HasBlindErasures && choice < 30:
		t.program.Operations = s.generateBlindErasureLoad(n.region)
	case choice < 5:
		t.program.Operations = []operation{{Kind: eraseSubject, Key: s.pickAccount(s.pickHome(n.region))}}
	case s.options.HasResolverLoad && n.executor.IsCaughtUp():
		s.startResolverTransaction(t)
		return
	default:
		for range 1 + s.random.IntN(3) {
			t.program.Operations = append(t.program.Operations, s.generateOperation(n.region))
		}
	}
	s.submit(t)
}

func (s *simulation) submit(t *clientTransaction) {
	n := t.node
	if n.executor == nil || !n.executor.IsCaughtUp() {
		return
	}
	source := s.newGuessSource(n)
	recorder := workspace.NewRecorder(source, n.region, t.program.Reference.Owner)
	if s.options.HasBlindErasures {
		recorder.AllowBlindErasures(&t.blindPolicy)
	}
	recorder.Define(t.program.Reference, getCanary(n.region, t.program.Reference))
	if _, err := t.program.run(recorder); err != nil && !isProgramFailure(err) {
		return // a node of the zone is down
	}
	encoded, err := json.Marshal(t.program)
	s.check(err)
	first := t.program.Operations[0]
	request := &executor.Submission{
		Record: txn.Record{ReferenceOwner: t.program.Reference.Owner, PersonalHome: n.region, Program: encoded, InputLimit: s.options.InputLimit},
		Token:  n.token, IsHomeSequenced: first.Kind == eraseSubject, LateCount: t.lateCount,
	}
	request.Section, request.Record.PersonalSlots = personal.BuildSection(recorder.IterateStoredValues)
	if first.Kind == writeValue && first.Key.GetHome() == txn.Global {
		request.Record.Homes = txn.NewHomeSet(txn.Global)
	} else {
		if t.staleCount > 0 {
			t.declared.Widen(recorder.GetAccesses(), min(workspace.Widening(t.staleCount), workspace.WidenPrefix), t.staleCount > 2)
		}
		t.declared.Unite(recorder.GetAccesses())
		if request.Record.Footprint = t.declared.BuildFootprint(); t.declared.CollectHomes() == 0 {
			return
		}
	}
	if !recorder.TryDeclareBlindSpans(&request.Record.Footprint) {
		s.submit(t)
		return
	}
	request.Speculation = source.speculate(&request.Record)
	s.addItemTails(t, &request.Record.Footprint)
	if t.positionLead > 0 && t.declared.CollectHomes().Without(n.region) != 0 {
		request.Token = txn.MaxPosition(request.Token, txn.Position{Era: source.era, Time: n.readClock(s.now).Add(t.positionLead)})
	}
	if t.submissionDelay > 0 {
		n.schedule(t.submissionDelay, func(txn.Time) { s.sendAttempt(t, request) })
	} else {
		s.sendAttempt(t, request)
	}
}

// beginAttempt precedes the submission of request through n. The caller passes the outcome to recordOutcome.
func (s *simulation) beginAttempt(n *node, request *executor.Submission) (recordOutcome func(shard.Outcome)) {
	submittedAt := s.now
	n.unansweredCount++
	return func(outcome shard.Outcome) {
		n.unansweredCount--
		if !request.Record.Homes.Contains(txn.Global) {
			s.summary.MaxHomedLatency = max(s.summary.MaxHomedLatency, s.now.Sub(submittedAt))
		}
		s.attempts = append(s.attempts, attempt{token: request.Token, outcome: outcome, finishedAt: s.now})
		if outcome.Status == executor.StatusUnknown {
			s.followTicket(&request.Record)
		}
	}
}

// acknowledgeWrite notes that a client of region has learned the outcome of a record.
func (s *simulation) acknowledgeWrite(region txn.Home, homes txn.HomeSet, position txn.Position) {
	for home := range homes.All() {
		s.acknowledged[region][home] = txn.MaxPosition(s.acknowledged[region][home], position)
	}
}

// sendAttempt submits request, and starts the next attempt of t if it needs one.
func (s *simulation) sendAttempt(t *clientTransaction, request *executor.Submission) {
	n := t.node
	if !n.executor.IsCaughtUp() {
		return
	}
	recordOutcome := s.beginAttempt(n, request)
	request.Done = func(outcome shard.Outcome) {
		recordOutcome(outcome)
		switch outcome.Status {
		case shard.StatusStaleGuess:
			if t.staleCount++; t.staleCount < 5 && !s.isDraining {
				s.schedule(0, func() { s.submit(t) })
			}
		case shard.StatusNotSequenced:
			if t.lateCount++; (t.lateCount < 5 || t.onCommit != nil) && !s.isDraining {
				s.schedule(0, func() { s.submit(t) })
			}
		case shard.StatusCommitted, shard.StatusFailed:
			if t.onCommit != nil {
				t.onCommit()
			}
			n.token = txn.MaxPosition(n.token, outcome.Position)
			s.acknowledgeWrite(n.region, request.Record.Homes, outcome.Position)
		}
	}
	id := n.executor.Submit(n.readClock(s.now), request)
	s.observer.addSubmission(request)
	s.scheduleTimeout(n, id)
}

// startRead starts a SQL read through n. A read index that is too low changes few results, so it also checks one directly.
func (s *simulation) startRead(n *node) {
	s.startSQLRead(n)
	// A paused process can receive a statement, but cannot start a read index round.
	if s.now < n.pausedUntil {
		return
	}
	home := s.pickHome(n.region)
	acknowledged := s.acknowledged[n.region][home]
	n.reads.RequestIndex(n.readClock(s.now), txn.NewHomeSet(home), func(index readclient.ReadIndex) {
		if index != nil && !index[home].Covers(acknowledged) {
			s.check(fmt.Errorf("read index %v of home %d at node %d is below the acknowledged position %v", index[home], home, n.id, acknowledged))
		}
	})
}

// readZone returns the rows of request.Span on all nodes in the zone of n, if they can answer now. It passes
// each answer to observePage.
func (s *simulation) readZone(n *node, request shard.ReadRequest, observePage func(*shard.ReadResult)) ([]storage.KeyVersion, error) {
	var rows []storage.KeyVersion
	request.Limit = 1 << 20
	maps := n.executor.GetBucketMaps()
	if request.Mode == shard.ReadGuessing {
		request.Position.Era = maps.GetZoneMap(n.id, n.executor.GetFrontier(request.Span.Start.GetHome()).Era).FirstEra
	}
	for _, owner := range maps.GetZoneMap(n.id, request.Position.Era).ListSpanOwners(request.Span) {
		if request.Mode == shard.ReadGuessing {
			owner = s.selectGuessReplica(owner)
		}
		x := s.nodes[owner-1].executor
		if x == nil {
			return nil, fmt.Errorf("node %d is down", owner)
		}
		result, _ := x.TryRead(&request)
		if result.Status != shard.ReadServed || result.Resume != nil {
			return nil, fmt.Errorf("node %d answers a read of home %d with status %d", owner, request.Span.Start.GetHome(), result.Status)
		}
		observePage(&result)
		rows = append(rows, result.Rows...)
	}
	slices.SortFunc(rows, func(a, b storage.KeyVersion) int { return bytes.Compare(a.Key, b.Key) })
	return rows, nil
}

func dropVersions(versions []storage.KeyVersion) (rows workspace.SortedRows) {
	for _, version := range versions {
		rows = append(rows, workspace.Write{Key: version.Key, Row: version.Row})
	}
	return rows
}
