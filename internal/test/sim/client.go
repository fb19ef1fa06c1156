package sim

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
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
	return fmt.Appendf(getCanaryPrefix(home), "%v", reference.Owner)
}

// attempt is what a client saw of one record.
type attempt struct {
	token   txn.Position
	outcome shard.Outcome
}

// observedRead is what a client saw of one snapshot read.
type observedRead struct {
	span     txn.Span
	position txn.Position
	rows     []storage.KeyVersion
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
	node     *node
	program  program
	declared workspace.Accesses
	// staleCount and lateCount are the attempts that ended with StatusStaleGuess and StatusNotSequenced.
	staleCount, lateCount int
	// onCommit, unless nil, also lifts the limit on lateCount.
	onCommit func()
}

// startTransaction submits a random program through n.
func (s *simulation) startTransaction(n *node) {
	s.nextReferenceSerial++
	t := &clientTransaction{node: n, program: program{Reference: txn.Reference{Owner: txn.ID{Origin: n.id, Serial: s.nextReferenceSerial}}}}
	switch choice := s.random.IntN(100); {
	case choice < 2:
		key := txn.NewKey(txn.Global, rates).AppendInt(s.random.Int64N(2))
		t.program.Operations = []operation{{Kind: writeValue, Key: key, Amount: s.random.Int64N(30)}}
	case choice < 5:
		t.program.Operations = []operation{{Kind: eraseSubject, Key: s.pickAccount(s.pickHome(n.region))}}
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
	recorder := workspace.NewRecorder(guessSource{s, n, n.executor.GetGlobalSnapshot(n.executor.GetNewestEra())}, n.region, t.program.Reference.Owner)
	recorder.Define(t.program.Reference, getCanary(n.region, t.program.Reference))
	if _, err := t.program.run(recorder); err != nil && !errors.Is(err, errGuardFailed) {
		return // a node of the zone is down
	}
	encoded, err := json.Marshal(t.program)
	s.check(err)
	first := t.program.Operations[0]
	request := &executor.Submission{
		Record: txn.Record{ReferenceOwner: t.program.Reference.Owner, Program: encoded, InputLimit: s.options.InputLimit},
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
	submittedAt := s.now
	n.unansweredCount++
	request.Done = func(outcome shard.Outcome) {
		if n.unansweredCount--; !request.Record.Homes.Contains(txn.Global) {
			s.summary.MaxHomedLatency = max(s.summary.MaxHomedLatency, s.now.Sub(submittedAt))
		}
		s.attempts = append(s.attempts, attempt{token: request.Token, outcome: outcome})
		switch outcome.Status {
		case executor.StatusUnknown:
			s.followTicket(&request.Record)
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
			for home := range request.Record.Homes.Without(txn.Global).All() {
				acknowledged := &s.acknowledged[n.region][home]
				*acknowledged = txn.MaxPosition(*acknowledged, outcome.Position)
			}
		}
	}
	s.scheduleTimeout(n, n.executor.Submit(n.readClock(s.now), request))
}

// startRead reads one account's items, or the account, through n as read mode fresh does.
func (s *simulation) startRead(n *node) {
	account := s.pickAccount(s.pickHome(n.region))
	span, home := txn.Span{Start: account}, account.GetHome()
	if s.random.IntN(2) == 0 {
		span = txn.NewPrefixSpan(buildItemPrefix(account))
	}
	acknowledged := s.acknowledged[n.region][home]
	n.reads.RequestIndex(n.readClock(s.now), txn.NewHomeSet(home), func(index readclient.ReadIndex) {
		if index == nil {
			return
		}
		if !index[home].Covers(acknowledged) {
			s.check(fmt.Errorf("read index %v of home %d at node %d is below the acknowledged position %v", index[home], home, n.id, acknowledged))
		}
		request := shard.ReadRequest{Span: span, Position: index[home].GetLastPosition(), WithPersonal: true, Limit: 1000}
		n.schedule(s.drawDelay(), func(now txn.Time) {
			n.reads.Read(now, s.topology.GetBucketOwner(n.id, account.GetBucket()), &request, func(result shard.ReadResult) {
				if result.Status != shard.ReadServed {
					return
				}
				if span.End == nil {
					span.End = account.GetSuccessor()
				} else if result.Resume != nil {
					span.End = result.Resume
				}
				s.reads = append(s.reads, observedRead{span: span, position: request.Position, rows: result.Rows})
			})
		})
	})
}

// readZone returns the rows of request.Span on all nodes in the zone of n, if they can answer now.
func (s *simulation) readZone(n *node, request shard.ReadRequest) ([]storage.KeyVersion, error) {
	var rows []storage.KeyVersion
	request.Limit = 1 << 20
	for _, owner := range s.topology.ListSpanOwners(n.id, request.Span) {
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
		rows = append(rows, result.Rows...)
	}
	slices.SortFunc(rows, func(a, b storage.KeyVersion) int { return bytes.Compare(a.Key, b.Key) })
	return rows, nil
}

// guessSource is the data of a client's reconnaissance.
type guessSource struct {
	simulation *simulation
	node       *node
	global     *globallog.Snapshot
}

func (g guessSource) Get(key txn.Key, flags kv.Flags) (found row.Row, err error) {
	err = g.Scan(txn.Span{Start: key, End: key.GetSuccessor()}, flags, func(_ txn.Key, value row.Row) (bool, error) {
		found = value
		return false, nil
	})
	return found, err
}

func (g guessSource) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	if span.Start.GetHome() == txn.Global {
		return g.global.Scan(span, flags, visit)
	}
	versions, err := g.simulation.readZone(g.node, shard.ReadRequest{Span: span, Mode: shard.ReadGuessing})
	if err != nil {
		return err
	}
	return dropVersions(versions).Scan(span, flags, visit)
}

func (guessSource) Resolve(txn.Reference) ([]byte, bool) { return nil, false }

func dropVersions(versions []storage.KeyVersion) (rows workspace.SortedRows) {
	for _, version := range versions {
		rows = append(rows, workspace.Write{Key: version.Key, Row: version.Row})
	}
	return rows
}
