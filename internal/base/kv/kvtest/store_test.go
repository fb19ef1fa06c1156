package kvtest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func newKey(home txn.Home, id int64) txn.Key { return txn.NewKey(home, 1).AppendInt(id) }

func TestCloneAndProbeDiscardWrites(t *testing.T) {
	store := kvtest.NewStore(0)
	require.NoError(t, store.Put(newKey(0, 1), row.Row(nil).AppendInt(1)))
	snapshot := store.Clone()
	require.NoError(t, store.Probe(func() error { return store.Put(newKey(0, 1), nil) }))
	require.True(t, store.HasEqualRows(snapshot))
	require.NoError(t, store.Add(newKey(0, 1), []row.Delta{{Amount: 1}}, func(_, _ row.Row) (kv.Decision, error) { return kv.Apply, nil }))
	require.False(t, store.HasEqualRows(snapshot))
	store.Restore(snapshot)
	require.True(t, store.HasEqualRows(snapshot))
	require.Error(t, store.Scan(txn.NewPrefixSpan(newKey(0, 1)), 0, func(key txn.Key, _ row.Row) (bool, error) { return true, store.Put(key, nil) }))
}

func TestResolveNeedsTheHomeAndAPersonalRead(t *testing.T) {
	store, reference := kvtest.NewStore(0), txn.Reference{Slot: 1}
	store.Define(reference, []byte("value"))
	stored := row.Row(nil).AppendReference(reference)
	require.True(t, sqlerr.HasCode(store.Put(newKey(1, 1), stored), sqlerr.InsufficientPrivilege))
	require.NoError(t, store.Put(newKey(0, 1), stored))
	for _, test := range []struct {
		home     txn.Home
		flags    kv.Flags
		expected bool
	}{{0, kv.WithPersonal, true}, {0, 0, false}, {1, kv.WithPersonal, false}} {
		store.Begin(test.home)
		_, err := store.Get(newKey(0, 1), test.flags)
		require.NoError(t, err)
		_, isResolved := store.Resolve(reference)
		require.Equal(t, test.expected, isResolved, "%+v", test)
	}
}
