package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// addTable saves a table with one index, and with a subject link to parent unless that is "".
func addTable(t *testing.T, store *kvtest.Store, c *catalog.Catalog, name, parent string) *catalog.Catalog {
	change := c.NewChange()
	table := &catalog.Table{
		ID: change.AllocateID(), Schema: catalog.PublicSchema, Name: name, PrimaryKeyName: name + "_pkey",
		Columns: []catalog.Column{{Name: "id", Type: value.Type{Kind: value.Varchar, Modifier: 9}}},
		Indexes: []*catalog.Index{{ID: change.AllocateID(), Name: name + "_idx"}},
	}
	if parent != "" {
		table.ForeignKeys = []catalog.ForeignKey{{Parent: c.FindTable("", parent).ID, IsSubjectLink: true}}
	}
	change.PutTable(table)
	next, err := change.Save(store)
	require.NoError(t, err)
	return next
}

func TestLoadReturnsWhatWasSaved(t *testing.T) {
	store := kvtest.NewStore(0)
	empty, err := catalog.Load(store)
	require.NoError(t, err)
	require.Zero(t, empty.Version)

	change := addTable(t, store, addTable(t, store, empty, "a", ""), "b", "a").NewChange()
	change.PutRoutine(&catalog.Routine{Schema: catalog.PublicSchema, Name: "f", Body: "é \"<\n"})
	saved, err := change.Save(store)
	require.NoError(t, err)
	loaded, err := catalog.Load(store)
	require.NoError(t, err)
	require.Equal(t, saved, loaded)
	require.Empty(t, empty.ListTables(), "a change leaves its base catalog alone")

	store.IsRecording = true
	version, err := catalog.ReadVersion(store)
	require.NoError(t, err)
	require.Equal(t, saved.Version, version)
	require.Len(t, store.Accesses, 1)

	require.Nil(t, loaded.FindTable("", "a_idx"))
	require.Equal(t, "a", loaded.FindRelationOwner("", "a_idx").Name)
	_, err = loaded.ResolveTable(catalog.GlobalSchema, "a")
	require.EqualError(t, err, `relation "global.a" does not exist (SQLSTATE 42P01)`)
}

func TestChangeOutdatesAncestorsOnly(t *testing.T) {
	store, before := kvtest.NewStore(0), catalog.NewEmpty()
	for _, pair := range [][2]string{{"root", ""}, {"middle", "root"}, {"sibling", "root"}} {
		before = addTable(t, store, before, pair[0], pair[1])
	}
	added := addTable(t, store, before, "leaf", "middle")
	leaf := added.FindTable("", "leaf")
	require.Len(t, added.ListOwnedTables(added.FindTable("", "root")), 4)
	change := added.NewChange()
	change.DropTable(leaf.ID)
	dropped, err := change.Save(store)
	require.NoError(t, err)

	for _, c := range []*catalog.Catalog{added, dropped} {
		require.Equal(t, c.Version, c.FindTable("", "root").Version)
		require.Equal(t, c.Version, c.FindTable("", "middle").Version)
		require.Equal(t, before.Version, c.FindTable("", "sibling").Version)
	}
	require.Equal(t, before.Version, before.FindTable("", "root").Version)
	require.True(t, dropped.IsDropped(leaf.ID) && dropped.IsDropped(leaf.Indexes[0].ID))
	require.False(t, added.IsDropped(leaf.ID) || added.IsDropped(leaf.Indexes[0].ID) || before.IsDropped(leaf.ID) || dropped.IsDropped(catalog.RelationID))
	require.Greater(t, addTable(t, store, dropped, "leaf", "").FindTable("", "leaf").ID, leaf.Indexes[0].ID)
}

// A plan compiled inside a transaction that rolls back must not match the next committed catalog.
func TestAlternativeChangesHaveDistinctVersions(t *testing.T) {
	base := addTable(t, kvtest.NewStore(0), catalog.NewEmpty(), "base", "")
	first, second := addTable(t, kvtest.NewStore(0), base, "a", ""), addTable(t, kvtest.NewStore(0), base, "b", "")
	require.NotEqual(t, first.Version, second.Version)
	require.Less(t, base.Version, min(first.Version, second.Version))
	require.Equal(t, first.Version, addTable(t, kvtest.NewStore(0), base, "a", "").Version)
}

func TestLoadRefusesUnknownRows(t *testing.T) {
	original := kvtest.NewStore(0)
	addTable(t, original, catalog.NewEmpty(), "a", "")
	for key := range original.All() {
		for _, stored := range []row.Row{row.Row(nil).AppendInt(2).AppendInt(1).AppendString("{}"), row.Row(nil).AppendInt(1).AppendInt(1).AppendString("{")} {
			store := original.Clone()
			require.NoError(t, store.Put(key, stored))
			_, err := catalog.Load(store)
			require.True(t, sqlerr.HasCode(err, sqlerr.DataCorrupted))
		}
	}
}
