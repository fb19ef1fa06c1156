package repository

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The backup is at time 10, the key's last holder is inserted at 20, and the erasure is at 30.
func TestErasureDestroysTheChangeSecretsThatItMeans(t *testing.T) {
	former, last := newTarget(1, 1), newTarget(1, 2)
	for name, test := range map[string]struct {
		answer                   holder.Answer
		hasFormer, isInNextEpoch bool
		// expected says whether the secrets at the times 15, 25, 30 and 35 remain.
		expected [4]bool
	}{
		"no question":        {holder.NoAnswer, false, false, [4]bool{false, false, true, true}},
		"open question":      {holder.NoAnswer, true, false, [4]bool{true, false, true, true}},
		"current":            {holder.Current, true, false, [4]bool{true, false, true, true}},
		"former":             {holder.Former, true, false, [4]bool{false, true, true, true}},
		"both":               {holder.Both, true, false, [4]bool{false, false, true, true}},
		"no holders":         {holder.ListedHolders, true, false, [4]bool{true, true, true, true}},
		"after the recovery": {holder.Current, true, true, [4]bool{}},
	} {
		var volumes volumePair
		r := volumes.startProcess("owner", nil)
		require.NoError(t, r.Claim())
		require.NoError(t, r.CreateBackup("main", "main"))
		require.NoError(t, r.MakeContinuous("main"))
		var targets []holder.Target
		if test.hasFormer {
			targets = append(targets, former)
		}
		require.NoError(t, takeBackup(r, "main", 10, targets...))
		keyring, err := r.LoadChangeKeyring(r.FindBackup("main"))
		require.NoError(t, err)
		if test.isInNextEpoch {
			require.NoError(t, r.RaiseEpoch(1, 1))
		}
		commit := newCommit(last, 30)
		if commit.Answer, commit.InsertedBy = test.answer, (txn.Position{Time: 20}); test.answer == holder.Former || test.answer == holder.ListedHolders {
			commit.Erased = nil
		}
		_, err = r.RecordErasures(singleTableCluster{}, []Commit{commit})
		require.NoError(t, err)
		trees := keyring.trees
		keyring.ApplyLedger()
		require.Equal(t, trees, keyring.trees, "the writer's work for an erasure must not depend on the size of the trees")
		pruned, err := r.LoadChangeKeyring(r.FindBackup("main"))
		require.NoError(t, err)
		for range keyTreeCount {
			pruned.PruneNextTree()
		}
		require.NoError(t, volumes.startProcess("owner", nil).Purge(wholeStore))

		inspector := NewInspector([]Store{memoryStore{&volumes[0], nil}, memoryStore{&volumes[1], nil}})
		for i, time := range []txn.Time{15, 25, 30, 35} {
			_, exists := keyring.DeriveSecret(last.GetSubject(), txn.Position{Time: time})
			require.Equal(t, test.expected[i], exists, "%s at %d", name, time)
			treeIndex, path := locateChangeSecret(last.GetSubject(), txn.Position{Time: time})
			_, exists = pruned.trees[treeIndex].DeriveKey(path)
			require.Equal(t, test.expected[i], exists, "%s at %d", name, time)
			stored, _, err := inspector.ListChangeSecrets("main", last.GetSubject(), txn.Position{Time: time})
			require.NoError(t, err)
			require.Equal(t, test.expected[i], len(stored) == 1, "%s at %d", name, time)
			_, exists = keyring.DeriveSecret(newTarget(2, 1).GetSubject(), txn.Position{Time: time})
			require.True(t, exists, name)
		}
	}
}
