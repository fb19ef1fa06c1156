package backup

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The search runs for each archived value, and each version that it reads takes several allocations.
func TestSearchForTheDeletionOfAnOwnerSkipsItsUpdates(t *testing.T) {
	const versionCount = 10_000
	store, err := (&Agent{Config: Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}).openTemporaryStore()
	require.NoError(t, err)
	defer store.close()
	key, identity := txn.NewKey(0, 100).AppendInt(1), catalog.TableIdentity{OriginalID: 100}
	r := &rebinding{history: &rowHistory{temporaryStore: store}, catalog: &chainCatalog{recordingEras: map[catalog.TableIdentity]txn.Era{identity: 2}}}
	for time := range txn.Time(versionCount) {
		require.NoError(t, r.history.addVersion(&archive.Row{Key: key, Row: row.Row{}.AppendInt(1), Position: txn.Position{Era: 1, Time: time}}))
	}
	require.NoError(t, store.commitEntries())
	allocationCount := testing.AllocsPerRun(10, func() {
		isKnown, err := r.isHolderKnown(key, identity, txn.Position{Era: 1}, true)
		require.NoError(t, err)
		require.True(t, isKnown)
	})
	require.Less(t, allocationCount, float64(versionCount)/2)
}
