package sim

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// guessSource is the data of a client's reconnaissance.
type guessSource struct {
	simulation   *simulation
	node         *node
	era          txn.Era
	global       *globallog.Snapshot
	observations workspace.Observations
}

func (s *simulation) newGuessSource(n *node) *guessSource {
	era := n.executor.GetFrontier(n.region).Era
	// A run is too short for the default age.
	observations := workspace.Observations{ColdRowAge: 500 * time.Millisecond}
	return &guessSource{simulation: s, node: n, era: era, global: n.executor.GetGlobalSnapshot(era), observations: observations}
}

func (g *guessSource) Get(key txn.Key, flags kv.Flags) (found row.Row, err error) {
	if key.GetHome() == txn.Global {
		return g.global.Get(key, flags)
	}
	if flags&kv.ExpectAbsent != 0 && g.simulation.options.Defect == AssumeAbsence {
		g.observations.AddPointRead(key, nil, &workspace.Provenance{Frontier: g.node.executor.GetFrontier(key.GetHome())})
		return nil, nil
	}
	_, err = g.simulation.readZone(g.node, shard.ReadRequest{Span: txn.Span{Start: key}, Mode: shard.ReadGuessing}, func(page *shard.ReadResult) {
		if len(page.Rows) > 0 {
			found = page.Rows[0].Row
		}
		g.observations.AddPointRead(key, found, g.simulation.filterProvenance(page.GetPointProvenance()))
	})
	return found, err
}

func (g *guessSource) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	if span.Start.GetHome() == txn.Global {
		return g.global.Scan(span, flags, visit)
	}
	return g.observations.ObserveScan(g.scanZone, span, flags, visit)
}

func (g *guessSource) scanZone(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	versions, err := g.simulation.readZone(g.node, shard.ReadRequest{Span: span, Mode: shard.ReadGuessing}, func(page *shard.ReadResult) {
		g.observations.AddScanPage(span.Start.GetHome(), g.simulation.filterProvenance(&page.Provenance))
	})
	if err != nil {
		return err
	}
	return dropVersions(versions).Scan(span, flags, visit)
}

func (*guessSource) Resolve(txn.Reference) ([]byte, bool) { return nil, false }

// bindProgram returns the workspace.Evaluator of an encoded program.
func bindProgram(encoded []byte) workspace.Evaluator {
	return func(store kv.Store) ([]byte, bool, error) { return evaluateOperations(store, encoded) }
}

// speculate returns the write set that a gateway would offer with record, or nil.
func (g *guessSource) speculate(record *txn.Record) *workspace.Speculation {
	if homes := record.Footprint.CollectHomes(); homes == 0 || g.simulation.options.ReplaysCrossBorderRecords && homes != txn.NewHomeSet(g.node.region) {
		return nil
	}
	defect := g.simulation.options.Defect
	speculation := g.observations.Speculate(plantRecordDefect(defect, record, g), g.era, g.global, plantEvaluatorDefect(defect, record.Program))
	if speculation != nil {
		speculation.ReadSet.GlobalDigest = g.global.GetDigest()
		plantSpeculationDefect(defect, speculation)
	}
	return speculation
}

// startEarlyFragment writes a new key in two homes at a position that a later leader may seal. A local transaction reads
// the key just before that position, and is submitted just after it.
func (s *simulation) startEarlyFragment(n *node) {
	const readLead = 30 * time.Millisecond
	id, positionLead := accountCount+int64(s.nextReferenceSerial), readLead+s.drawDuration(1500*time.Millisecond)
	write := operation{Kind: writeValue, Key: txn.NewKey(n.region, accounts).AppendInt(id), Amount: 1}
	foreignWrite := operation{Kind: writeValue, Key: txn.NewKey(s.pickRegion(s.topology.GetRegions().Without(n.region)), accounts).AppendInt(id)}
	s.submit(&clientTransaction{node: n, program: program{Operations: []operation{write, foreignWrite}}, positionLead: positionLead})
	n.schedule(positionLead-readLead, func(txn.Time) {
		s.submit(&clientTransaction{node: n, program: program{Operations: []operation{write}}, submissionDelay: 2 * readLead})
	})
}

// startResolverTransaction gives t a program of Options.HasResolverLoad, and submits it.
func (s *simulation) startResolverTransaction(t *clientTransaction) {
	n := t.node
	for range 1 + s.random.IntN(2) {
		account := s.pickAccount(n.region)
		switch s.random.IntN(8) {
		case 0:
			t.program.Operations = append(t.program.Operations, operation{Kind: lockRow, Key: account})
		case 1, 2:
			kind := []operationKind{insertRow, deleteRow}[s.random.IntN(2)]
			t.program.Operations = append(t.program.Operations, operation{Kind: kind, Key: txn.NewKey(n.region, items).AppendInt(0).AppendInt(0)})
		default:
			t.program.Operations = append(t.program.Operations, s.generateOperation(n.region))
		}
	}
	switch s.random.IntN(8) {
	case 0:
		// A slow gateway's reads may precede the leadership, or the era, that takes its record.
		t.submissionDelay = s.drawDuration(time.Second)
	case 1:
		s.startEarlyFragment(n)
	case 2:
		result, err := t.program.run(workspace.NewBuffer(s.newGuessSource(n)))
		if err == nil {
			t.program.ExpectedResult = &result
			n.schedule(s.drawDuration(100*time.Millisecond), func(txn.Time) { s.submit(t) })
		}
		return
	case 3, 4:
		s.startRepairBurst(n)
	case 5, 6:
		s.startVerdictBurst()
	case 7:
		if s.options.HasTiedFragments {
			s.startTiedFragments()
		}
	}
	s.submit(t)
}
