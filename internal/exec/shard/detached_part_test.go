package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

var foreignAccount = txn.NewKey(br, 1).AppendInt(1)

func buildAddVerdict(record *txn.Record, keyIndex uint64, amount int64) txn.Verdict {
	var writes codec.Writer
	writes.PutUint(keyIndex)
	codec.PutList(&writes, []row.Delta{{Amount: amount}}, row.Delta.Encode)
	return txn.Verdict{Position: record.Position, Writes: writes}
}

func (h *harness) readBalance(key txn.Key) int64 {
	h.Helper()
	result := h.read(key, h.engine.GetFrontier(key.GetHome()).Time)
	require.Equal(h, shard.ReadServed, result.Status)
	return getBalance(result.Rows[0].Row)
}

// validateBehindUndecided commits a record that assigns 7 to account, declares an add to otherAccount, and adds 5 to foreignAccount.
// A lower writer of account stays undecided until the returned function is called.
func (h *harness) validateBehindUndecided(isDecidedOnArrival bool) (validated *txn.Record, decideLower func()) {
	for _, key := range []txn.Key{account, otherAccount, foreignAccount} {
		record := h.buildResolved(step{Key: key, Row: buildBalance(100)})
		record.Homes = txn.NewHomeSet(key.GetHome())
		h.seal(key.GetHome(), record, nil)
	}
	// Home world, whose log stands still, keeps it undecided.
	const world = 2
	lower := h.newRecord(step{Key: account, Row: buildBalance(1)})
	lower.Homes, lower.View, lower.Position = txn.NewHomeSet(eu, world), txn.InitialView, txn.NewCrossBorderPosition(txn.Seal{Time: h.now + 15}, lower.ID)
	h.seal(eu, lower, nil)

	validated = h.newRecord(step{Key: account, Row: buildBalance(2)})
	for _, key := range []txn.Key{otherAccount, foreignAccount} {
		validated.Footprint.Keys = append(validated.Footprint.Keys, txn.KeyAccess{Key: key, Mode: txn.Add, Bounds: []txn.AddBound{{Max: 5}}})
	}
	validated.Homes, validated.View = txn.NewHomeSet(eu, br), txn.InitialView
	validated.Position = txn.NewCrossBorderPosition(txn.Seal{Time: h.now + 25}, validated.ID)
	h.seal(eu, validated, nil)
	h.seal(br, validated, nil)
	if isDecidedOnArrival {
		h.sealVerdicts(br, buildAddVerdict(validated, 2, 5))
	}
	h.sealVerdicts(eu, buildVerdict(validated, buildBalance(7), 0))
	h.submitResolved(step{Key: otherAccount, Delta: 3}, nil)
	if !isDecidedOnArrival {
		h.sealVerdicts(br, buildAddVerdict(validated, 2, 5))
	}
	return validated, func() { h.seal(world, nil, nil) }
}

func (h *harness) listStoredPending() []shard.StoredRecord {
	stored, err := shard.DecodeStoredState(new(codec.NewReader(h.storage.State)), placement.NewUniformTopology([]string{"eu", "br"}, 1, 1))
	require.NoError(h, err)
	return stored.Pending
}

func TestDetachedPartsFinishIndependentlyAndOnceAcrossARestart(t *testing.T) {
	defer clusterversion.OverrideActive(6)()
	h := newHarness(t)
	validated, decideLower := h.validateBehindUndecided(false)
	require.Equal(t, shard.StatusCommitted, h.outcomes[validated.ID.Serial])
	require.EqualValues(t, 105, h.readBalance(foreignAccount))
	require.Equal(t, shard.ReadBlocked, h.read(account, validated.Position.Time).Status)
	h.checkpoint()
	stored := h.listStoredPending()[1]
	require.Equal(t, []txn.HomeSet{validated.Homes, validated.Homes, txn.NewHomeSet(eu)}, []txn.HomeSet{stored.Accepted, stored.Verdicts.Homes, stored.Unfinished})
	h.start()

	decideLower()
	require.Equal(t, []int64{7, 103, 105}, []int64{h.readBalance(account), h.readBalance(otherAccount), h.readBalance(foreignAccount)})
	require.Zero(t, h.engine.GetStatistics().PendingCount)
}

func TestPartThatArrivesDetachedHoldsOnlyItsWrittenKeys(t *testing.T) {
	defer clusterversion.OverrideActive(6)()
	h := newHarness(t)
	_, decideLower := h.validateBehindUndecided(true)
	require.EqualValues(t, 103, h.readBalance(otherAccount))
	for range 2 {
		h.checkpoint()
		h.start()
		h.submitResolved(step{Key: otherAccount, Delta: 3}, nil)
	}
	decideLower()
	require.Equal(t, []int64{7, 109, 105}, []int64{h.readBalance(account), h.readBalance(otherAccount), h.readBalance(foreignAccount)})
}

func TestCheckpointOfVersion5HasNoDetachedPart(t *testing.T) {
	restore := clusterversion.OverrideActive(5)
	defer restore()
	h := newHarness(t)
	validated, decideLower := h.validateBehindUndecided(false)
	h.checkpoint()
	require.Equal(t, validated.Homes, h.listStoredPending()[1].Unfinished)
	clusterversion.OverrideActive(6)
	h.start()

	decideLower()
	require.Equal(t, []int64{7, 103, 105}, []int64{h.readBalance(account), h.readBalance(otherAccount), h.readBalance(foreignAccount)})
}

// The Undo differs from the stored row, which shows where the superseded version came from.
func TestOnlyAValidatedPartTakesItsSupersededVersionFromTheVerdict(t *testing.T) {
	defer clusterversion.OverrideActive(6)()
	for isValidated, expected := range map[bool]int64{true: 99, false: 100} {
		h := newHarness(t)
		h.submitResolved(step{Key: account, Row: buildBalance(100)}, nil)
		writtenAt := h.now
		h.checkpoint()
		h.start()

		h.seal(eu, nil, nil)
		snapshotTime, record := h.now, h.acceptInBothHomes(step{Key: account, Row: buildBalance(2)})
		var writes codec.Writer
		writes.PutUint(uint64(len(record.Footprint.Keys)))
		txn.Assignment{Row: buildBalance(2), Undo: txn.NewUndo(txn.Position{Time: writtenAt}, buildBalance(99), buildBalance(2))}.Encode(&writes)
		if isValidated {
			h.sealVerdicts(br, buildVerdict(record, nil))
		}
		h.sealVerdicts(eu, txn.Verdict{Position: record.Position, Writes: writes})
		h.sealVerdicts(br)
		h.requireBalance(2)
		require.Equal(t, buildBalance(expected), h.read(account, snapshotTime).Rows[0].Row)
	}
}
