package shard_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

// These tests show when the scheduler waits. Package sim checks its results under random schedules.

const eu, br txn.Home = 0, 1

var account, otherAccount = txn.NewKey(eu, 1).AppendInt(1), txn.NewKey(eu, 1).AppendInt(2)

// step is a one-key program: it adds Delta if that leaves the balance non-negative, or else puts Row.
type step struct {
	Key     txn.Key
	Delta   int64
	Row     row.Row
	IsErase bool
}

func getBalance(encoded row.Row) int64 {
	var field row.Field
	encoded.DecodeNext(&field)
	return field.Int
}

func evaluateStep(_ workspace.Source, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
	var s step
	if err := json.Unmarshal(program, &s); err != nil {
		return nil, false, err
	}
	if s.IsErase {
		if store.(kv.BlindEraser).TryEraseBlindly(txn.NewPrefixSpan(s.Key)) {
			return nil, true, nil
		}
		if err := store.Erase(txn.NewPrefixSpan(s.Key)); err != nil {
			return nil, false, err
		}
	}
	if s.Delta == 0 {
		return nil, true, store.Put(s.Key, s.Row)
	}
	isCommit := false
	err := store.Add(s.Key, []row.Delta{{Amount: s.Delta}}, func(low, high row.Row) (kv.Decision, error) {
		if isCommit = getBalance(low)+s.Delta >= 0; isCommit {
			return kv.Apply, nil
		} else if getBalance(high)+s.Delta >= 0 {
			return kv.Ambiguous, nil
		}
		return kv.Skip, nil
	})
	return nil, isCommit, err
}

type singleEra struct{}

func (singleEra) GetNewestEra() txn.Era              { return 0 }
func (singleEra) GetDigest(txn.Era) (uint64, bool)   { return 0, true }
func (singleEra) GetSource(txn.Era) workspace.Source { return nil }

// harness is one node in eu, with logs that the test writes.
type harness struct {
	*testing.T
	engine   *shard.Engine
	storage  storagetest.Memory
	now      txn.Time
	serial   uint64
	outcomes map[uint64]shard.Status
	singleEra
	// newestEra is the newest era that the node knows.
	newestEra txn.Era
	// changes may be nil.
	changes *changelog.Store
}

func (h *harness) GetNewestEra() txn.Era { return h.newestEra }

func newHarness(t *testing.T) *harness {
	h := &harness{T: t, now: 1_000_000, outcomes: map[uint64]shard.Status{}}
	h.start()
	return h
}

func (h *harness) start() { h.startAs(1) }

func (h *harness) startAs(self txn.NodeID) {
	h.engine = shard.NewEngine(shard.Config{
		Self: self, Topology: placement.NewUniformTopology([]string{"eu", "br"}, 1, 1), Storage: &h.storage, Eras: h, Changes: h.changes.Resume(h.storage.State),
		Evaluate: evaluateStep, OnOutcome: func(outcome shard.Outcome) { h.outcomes[outcome.ID.Serial] = outcome.Status },
	})
	if h.storage.State != nil {
		r := codec.NewReader(h.storage.State)
		require.NoError(h, h.engine.Restore(&r, h.storage.PersonalState))
	}
}

func (h *harness) checkpoint() {
	snapshot := h.engine.TakeSnapshot()
	h.storage.WriteCheckpoint(buildCheckpoint(snapshot))
	h.engine.FinishCheckpoint(snapshot)
}

func (h *harness) newRecord(s step) *txn.Record {
	h.serial++
	program, err := json.Marshal(s)
	require.NoError(h, err)
	record := &txn.Record{Header: txn.Header{ID: txn.ID{Origin: 1, Serial: h.serial}, Homes: txn.NewHomeSet(eu)}, Program: program}
	switch {
	case s.IsErase:
		record.Footprint.Spans = []txn.SpanAccess{{Span: txn.NewPrefixSpan(s.Key), Mode: txn.Write}}
	case s.Delta != 0:
		record.Footprint.Keys = []txn.KeyAccess{{Key: s.Key, Mode: txn.Add, Bounds: []txn.AddBound{{Min: min(s.Delta, 0), Max: max(s.Delta, 0)}}}}
	default:
		record.Footprint.Keys = []txn.KeyAccess{{Key: s.Key, Mode: txn.Write}}
	}
	return record
}

// seal appends a batch to the log of home. Every eu batch certifies the previous one.
func (h *harness) seal(home txn.Home, record *txn.Record, section personal.Values) {
	batch := txn.Batch{Certificates: []txn.Certificate{{Witness: br, Seal: txn.Seal{Time: h.now}}}}
	h.now += 10
	batch.Seal = txn.Seal{Time: h.now}
	if record != nil {
		batch.Entries = []txn.Entry{{Record: record.Encode()}}
	}
	require.NoError(h, h.engine.Append(txn.Stream{Home: home}, &batch, [][]byte{section}))
	require.NoError(h, h.engine.Run(h.now))
}

// submitLocal sequences s in eu and returns its serial.
func (h *harness) submitLocal(s step) uint64 {
	h.seal(eu, h.newRecord(s), nil)
	return h.serial
}

// submitCrossBorder logs a fragment in eu only, so that the record stays pending until br's log moves.
func (h *harness) submitCrossBorder(s step) *txn.Record {
	record := h.newRecord(s)
	record.Homes, record.View = txn.NewHomeSet(eu, br), txn.InitialView
	record.Position = txn.NewCrossBorderPosition(txn.Seal{Time: h.now + 5}, record.ID)
	h.seal(eu, record, nil)
	h.seal(eu, nil, nil)
	return record
}

func (h *harness) read(key txn.Key, time txn.Time) shard.ReadResult {
	result, _ := h.engine.TryRead(&shard.ReadRequest{Span: txn.Span{Start: key}, Position: txn.Seal{Time: time}.GetLastPosition(), WithPersonal: true})
	return result
}

func (h *harness) requireBalance(expected int64) {
	h.Helper()
	result := h.read(account, h.engine.GetFrontier(eu).Time)
	require.Equal(h, shard.ReadServed, result.Status)
	require.Equal(h, expected, getBalance(result.Rows[0].Row))
}

// advanceTime moves eu's log on by duration, and lets the engine checkpoint and collect meanwhile.
func (h *harness) advanceTime(duration time.Duration, oldestSnapshot txn.Time) {
	for end := h.now.Add(duration); h.now < end; h.now = h.now.Add(time.Second) {
		h.seal(eu, nil, nil)
		h.checkpoint()
		h.engine.Tick(h.now, oldestSnapshot)
	}
}

func buildBalance(amount int64) row.Row { return row.Row(nil).AppendInt(amount) }

func TestBoundedAddWaitsOnlyIfThePendingAddCouldChangeItsGuard(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	payment := h.submitCrossBorder(step{Key: account, Delta: -60})

	require.Equal(t, shard.StatusCommitted, h.outcomes[h.submitLocal(step{Key: account, Delta: -30})])
	require.Equal(t, shard.StatusFailed, h.outcomes[h.submitLocal(step{Key: account, Delta: -71})])
	require.Equal(t, shard.StatusCommitted, h.outcomes[h.submitLocal(step{Key: otherAccount, Row: buildBalance(1)})])
	ambiguous := h.submitLocal(step{Key: account, Delta: -11})
	require.NotContains(t, h.outcomes, ambiguous)
	require.Equal(t, shard.ReadBlocked, h.read(account, h.now).Status)

	h.seal(br, payment, nil)
	require.Equal(t, shard.StatusCommitted, h.outcomes[payment.ID.Serial])
	require.Equal(t, shard.StatusFailed, h.outcomes[ambiguous])
	h.requireBalance(10)
}

func TestCheckpointsAndCollectionContinueAroundAPendingTransaction(t *testing.T) {
	for name, isAccepted := range map[string]bool{"commit": true, "abort": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.submitLocal(step{Key: account, Row: buildBalance(100)})
			h.submitLocal(step{Key: otherAccount, Row: buildBalance(1)})
			payment := h.submitCrossBorder(step{Key: account, Delta: -60})
			h.submitLocal(step{Key: account, Delta: -30})
			h.advanceTime(2*time.Minute, 0)
			require.Equal(t, 1, h.engine.GetStatistics().ChainCount)

			h.start()
			expected := int64(10)
			if !isAccepted {
				payment, expected = nil, 70
			}
			h.seal(br, payment, nil)
			h.requireBalance(expected)
			h.advanceTime(10*time.Second, 0)
			require.Zero(t, h.engine.GetStatistics().ChainCount)
			h.requireBalance(expected)
		})
	}
}

func TestOpenSnapshotKeepsItsVersionsForAMinute(t *testing.T) {
	for name, next := range map[string]row.Row{"update": buildBalance(2), "deletion": nil} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.submitLocal(step{Key: account, Row: buildBalance(1)})
			snapshot := h.now
			h.submitLocal(step{Key: account, Row: next})
			h.advanceTime(55*time.Second, snapshot)
			require.Equal(t, buildBalance(1), h.read(account, snapshot).Rows[0].Row)
			h.advanceTime(15*time.Second, snapshot)
			require.Equal(t, shard.ReadTooOld, h.read(account, snapshot).Status)
		})
	}
}

func TestErasureRemovesTheValuesOfOlderVersions(t *testing.T) {
	h := newHarness(t)
	reference := txn.Reference{Owner: txn.ID{Origin: 1, Serial: 99}}
	record := h.newRecord(step{Key: account, Row: buildBalance(1).AppendReference(reference)})
	record.ReferenceOwner, record.PersonalSlots = reference.Owner, []uint32{0}
	section := personal.Values(nil).Append(reference, []byte("name"))
	h.seal(eu, record, section)
	snapshot := h.now
	require.Equal(t, section, h.read(account, snapshot).Rows[0].Personal)

	h.submitLocal(step{Key: account, Row: buildBalance(1), IsErase: true})
	old := h.read(account, snapshot).Rows[0]
	require.True(t, old.Row.HasReference())
	require.Nil(t, old.Personal)
}

func buildCheckpoint(snapshot *shard.Snapshot) storage.Checkpoint {
	var state codec.Writer
	personalState := snapshot.Encode(&state)
	return storage.Checkpoint{Rows: snapshot.ListRows(), State: state, PersonalState: personalState}
}
