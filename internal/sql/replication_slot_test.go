package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestUnfinishedSlotIsListedOnlyBeforeClusterVersion5(t *testing.T) {
	for version, isListed := range map[clusterversion.Version]bool{4: true, 5: false} {
		d := newTestDatabaseAt(t, version)
		registration := catalog.SlotRegistration{ID: 1, Name: "unfinished"}
		require.NoError(t, d.store.Put(catalog.BuildSlotRegistrationPrefix(0).AppendString(registration.Name), registration.EncodeRegistration()))
		listing := d.mustExecute("SELECT slot_name FROM pg_replication_slots")
		require.Equal(t, isListed, listing != d.mustExecute("SELECT slot_name FROM pg_replication_slots WHERE false"), listing)
	}
}
