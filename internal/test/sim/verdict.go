package sim

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/log/resolver"
)

// The defects of verdicts.
const (
	// ValidateWithoutHistory gives a verdict to a fragment whose resolver has been replaced, as by a new leader.
	ValidateWithoutHistory Defect = iota + 170
	// IgnoreTieBreak validates the fragments of one time in the order of their arrival.
	IgnoreTieBreak
	// IgnoreFragmentEra gives a verdict to a write set from another era than that of its position.
	IgnoreFragmentEra
	// ValidateOnlyAtGateway lets every home but the gateway's give its verdict without checking a read.
	ValidateOnlyAtGateway
	// TrustWriteSet records the writes in the verdict of a fragment, instead of all that it declares.
	TrustWriteSet
	// SliceVerdictsNarrowly sends a verdict only to the owner of its record's first bucket.
	SliceVerdictsNarrowly
)

// plantFragmentDefect changes fragment before the resolver gets it.
func (r *defectiveResolver) plantFragmentDefect(fragment *resolver.Fragment) {
	record, _ := txn.DecodeRecord(fragment.Record)
	readSet, err := new(txn.RecordDecoder).DecodeReadSet(fragment.ReadSet)
	switch position := &fragment.Verdict.Position; {
	case r.defect == IgnoreTieBreak:
		r.offered = append(r.offered, fragment.Verdict)
		position.TieBreak = 1<<62 + uint64(len(r.offered)-1)
	case err != nil:
	case r.defect == ValidateWithoutHistory:
		r.offered = append(r.offered, fragment.Verdict)
	case r.defect == IgnoreFragmentEra && readSet.Era != position.Era, r.defect == ValidateOnlyAtGateway && r.home != record.PersonalHome:
		fragment.ReadSet = (&txn.ReadSet{Era: position.Era}).Encode()
	case r.defect == TrustWriteSet:
		writes, _ := buildValidatedWriteSet(&record, fragment.Verdict.Writes)
		fragment.Record = record.BuildResolved(writes, 0).Encode()
	case r.defect == SliceVerdictsNarrowly && record.Buckets != nil:
		fragment.Verdict.Buckets = record.Buckets[:1]
	}
}

func (r *defectiveResolver) FinishBatch() []txn.Verdict {
	verdicts := r.Resolver.FinishBatch()
	switch r.defect {
	case IgnoreTieBreak:
		for i := range verdicts {
			verdicts[i] = r.offered[verdicts[i].Position.TieBreak-1<<62]
		}
	case ValidateWithoutHistory:
		var remaining []txn.Verdict
		for _, verdict := range r.offered {
			if !r.seal.Covers(verdict.Position) {
				remaining = append(remaining, verdict)
			} else if r.floor.Covers(verdict.Position) {
				verdicts = append(verdicts, verdict)
			}
		}
		r.offered = remaining
	}
	return verdicts
}

// observeInputsRequest takes a message of that kind. A node that has lost a verdict asks for inputs that no other has kept.
func (o *logObserver) observeInputsRequest(m message.Message) {
	for r := codec.NewReader(m.Public); len(r.GetRemaining()) > 0; r.GetUint() {
		o.inputRequesters[txn.DecodePosition(&r)] = m.From
	}
}

// buildValidatedWriteSet converts the writes in the verdicts of record.
func buildValidatedWriteSet(record *txn.Record, encoded []byte) (*txn.WriteSet, error) {
	var replay workspace.Replay
	replay.Reset(record, nil, nil)
	writes, err := &txn.WriteSet{}, replay.LoadVerdicts(encoded)
	for i, effect := range replay.GetEffects() {
		access := txn.KeyAccess{Key: record.Footprint.Keys[i].Key, Mode: record.Footprint.Keys[i].Mode}
		for _, delta := range effect.Deltas {
			access.Bounds = append(access.Bounds, txn.AddBound{Field: delta.Field, Min: min(delta.Amount, 0), Max: max(delta.Amount, 0)})
		}
		if effect.IsWritten {
			txn.Assignment{Row: effect.Row}.Encode(&writes.Assignments)
		}
		if effect.IsWritten || access.Bounds != nil {
			writes.Keys = append(writes.Keys, access)
		}
	}
	return writes, err
}

// startVerdictBurst submits cross-border transactions on rows that little else writes, so that many get their verdicts. They
// come from any gateways, and may all reserve one time.
func (s *simulation) startVerdictBurst() {
	const firstID, rowCount = -100, 12
	id, hasCommonTime := firstID-s.random.Int64N(rowCount), s.random.IntN(3) == 0
	for range 1 + s.random.IntN(2) {
		s.nextReferenceSerial++
		n := s.pickNode()
		t := &clientTransaction{node: n, program: program{Reference: txn.Reference{Owner: txn.ID{Origin: n.id, Serial: s.nextReferenceSerial}}}}
		for _, home := range []txn.Home{s.pickRegion(s.topology.GetRegions().Without(n.region)), n.region}[:1+min(s.random.IntN(4), 1)] {
			kinds := []operationKind{writeValue, writeValue, readValue, lockRow, addGuarded, addGuarded, deleteRow, storePersonal}
			o := operation{Kind: kinds[s.random.IntN(len(kinds))], Key: txn.NewKey(home, accounts).AppendInt(id), Amount: s.random.Int64N(30)}
			if o.Kind == addGuarded {
				o.Amount -= 20
			} else if o.Kind == storePersonal && home != n.region {
				o.Kind = writeValue
			}
			t.program.Operations = append(t.program.Operations, o)
		}
		if hasCommonTime {
			t.positionLead = s.computeLeadToCommonTime(n)
		}
		s.submit(t)
	}
}

func (s *simulation) computeLeadToCommonTime(n *node) time.Duration {
	const interval = 400_000
	return ((s.now/interval + 2) * interval).Sub(n.readClock(s.now))
}

// startTiedFragments submits two transactions that read and write the same new rows, and that only their tie-breaks order.
func (s *simulation) startTiedFragments() {
	id := -1000 - int64(s.nextReferenceSerial)
	for amount := range int64(2) {
		s.nextReferenceSerial++
		t := &clientTransaction{node: s.pickNode()}
		for home := range s.topology.GetRegions().All() {
			key := txn.NewKey(home, accounts).AppendInt(id)
			t.program.Operations = append(t.program.Operations, operation{Kind: readValue, Key: key}, operation{Kind: writeValue, Key: key, Amount: amount})
		}
		t.positionLead = s.computeLeadToCommonTime(t.node)
		s.submit(t)
	}
}
