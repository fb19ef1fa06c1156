package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// The verdicts of these tests differ from their programs, which shows which of the two took effect.

// buildVerdict returns a verdict on record that assigns value to the declared keys with keyIndexes.
func buildVerdict(record *txn.Record, value row.Row, keyIndexes ...uint64) txn.Verdict {
	var writes codec.Writer
	for _, index := range keyIndexes {
		writes.PutUint(index)
		writes.PutBytes(value)
	}
	return txn.Verdict{Position: record.Position, Writes: writes}
}

// acceptInBothHomes returns a cross-border record that no seal has passed.
func (h *harness) acceptInBothHomes(s step) *txn.Record {
	record := h.newRecord(s)
	record.Homes, record.View = txn.NewHomeSet(eu, br), txn.InitialView
	record.Position = txn.NewCrossBorderPosition(txn.Seal{Time: h.now + 25}, record.ID)
	h.seal(eu, record, nil)
	h.seal(br, record, nil)
	return record
}

// sealVerdicts appends a certified batch to the log of home.
func (h *harness) sealVerdicts(home txn.Home, verdicts ...txn.Verdict) {
	h.now += 10
	batch := txn.Batch{Seal: txn.Seal{Time: h.now}, Certificates: []txn.Certificate{{Witness: 1 - home, Seal: txn.Seal{Time: h.now}}}, Verdicts: verdicts}
	require.NoError(h, h.engine.Append(txn.Stream{Home: home}, &batch, nil))
	require.NoError(h, h.engine.Run(h.now))
}

func TestRecordIsReplayedUnlessEachHomeHasAVerdict(t *testing.T) {
	h := newHarness(t)
	record := h.acceptInBothHomes(step{Key: account, Row: buildBalance(1)})
	h.sealVerdicts(eu, buildVerdict(record, buildBalance(2), 0))
	h.sealVerdicts(br)
	h.requireBalance(1)
}

func TestVerdictSurvivesARestartAndAwaitsTheOthers(t *testing.T) {
	h := newHarness(t)
	record := h.acceptInBothHomes(step{Key: account, Row: buildBalance(1)})
	verdict := buildVerdict(record, buildBalance(2), 0)
	h.sealVerdicts(eu, verdict)
	require.Empty(t, h.outcomes)
	require.Equal(t, shard.ReadBlocked, h.read(account, h.now).Status)
	h.checkpoint()
	stored, err := shard.DecodeStoredState(new(codec.NewReader(h.storage.State)), placement.NewUniformTopology([]string{"eu", "br"}, 1, 1))
	require.NoError(t, err)
	require.Equal(t, shard.Verdicts{Homes: txn.NewHomeSet(eu), Writes: verdict.Writes}, stored.Pending[0].Verdicts)
	h.start()

	h.sealVerdicts(br, buildVerdict(record, nil))
	require.Equal(t, shard.StatusCommitted, h.outcomes[record.ID.Serial])
	h.requireBalance(2)
}

func TestValidatedRecordFollowsLowerWritersAndKeepsTheirValues(t *testing.T) {
	h := newHarness(t)
	reference := txn.Reference{Slot: 1}
	values, withReference := personal.Values(nil).Append(reference, []byte("kept")), row.Row(nil).AppendReference(reference)
	payment := h.submitCrossBorder(step{Key: account, Delta: 1})
	h.submitResolved(step{Key: account, Row: withReference}, values)
	snapshotTime, record := h.now, h.newRecord(step{Key: account, Row: buildBalance(1)})
	record.View, record.Position = txn.InitialView, txn.NewCrossBorderPosition(txn.Seal{Time: h.now + 15}, record.ID)
	h.seal(eu, record, nil)
	h.sealVerdicts(eu, buildVerdict(record, buildBalance(2).AppendReference(reference), 0))
	require.Empty(t, h.outcomes)

	h.seal(br, payment, nil)
	require.Equal(t, withReference, h.read(account, snapshotTime).Rows[0].Row)
	require.Equal(t, values, h.read(account, record.Position.Time).Rows[0].Personal)
	h.requireBalance(2)
}

func TestValidatedRecordNeedsNoInputsAndHasNoInputLimit(t *testing.T) {
	z := newZone(t, 3, shard.Limits{})
	z.isLost = func(m message.Message) bool {
		require.NotContains(t, []message.Kind{message.Inputs, message.InputsOffer, message.InputsRequest}, m.Kind)
		return false
	}
	program := z.buildRemoteScan(10)
	program.Targets = []txn.Key{z.storeRows(z.findPartition(8, 0), 1)[0], z.storeRows(z.findPartition(9, 2), 1)[0]}
	batch := z.buildBatch(1, program)
	record, err := txn.DecodeRecord(batch.Entries[0].Record)
	require.NoError(t, err)
	record.View, record.Position = txn.InitialView, txn.NewCrossBorderPosition(batch.Seal, record.ID)
	batch.Entries[0].Record, batch.Verdicts = record.Encode(), []txn.Verdict{buildVerdict(&record, buildBalance(7), 0, 1)}
	for _, engine := range z.engines {
		require.NoError(t, engine.Append(txn.Stream{Home: eu}, batch, nil))
	}
	z.runTicks(5)

	require.Equal(t, shard.Outcome{ID: record.ID, Position: record.Position, Status: shard.StatusCommitted, IsResolved: true}, z.outcomes[z.serial])
	for _, key := range program.Targets {
		result, _ := z.engines[z.findOwner(key)].TryRead(&shard.ReadRequest{Span: txn.Span{Start: key}, Position: record.Position})
		require.Equal(t, buildBalance(7), result.Rows[0].Row)
	}
	require.Zero(t, z.engines[1].GetStatistics().PendingCount)
}
