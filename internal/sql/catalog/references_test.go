package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestRelationsOfAStagedChangeMayHaveReferences(t *testing.T) {
	store := kvtest.NewStore(0)
	base := addTable(t, store, catalog.NewEmpty(), "dropped", "")
	require.Empty(t, base.ListRelationsWithReferences())

	dropped, change := base.FindTable("", "dropped"), addTable(t, store, base, "created", "").NewChange()
	change.DropTable(dropped.ID)
	base.Stage = &catalog.Stage{Next: change.Preview()}
	created := base.Stage.Next.FindTable("", "created")
	require.Equal(t, []txn.RelationID{dropped.ID, dropped.Indexes[0].ID, created.ID, created.Indexes[0].ID}, base.ListRelationsWithReferences())
}
