package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
)

func TestErasAreDroppedEarlyOnlyIfTheyAreLargeAndNoHomeNeedsThem(t *testing.T) {
	const eraCount = 100
	for name, test := range map[string]struct {
		rowBytes       int
		advancingHomes txn.HomeSet
		keepsFirstEra  bool
	}{
		"large rows":       {1 << 20, txn.NewHomeSet(0, 1, 2), false},
		"small rows":       {1 << 10, txn.NewHomeSet(0, 1, 2), true},
		"a home is behind": {1 << 20, txn.NewHomeSet(0, 2), true},
	} {
		t.Run(name, func(t *testing.T) {
			config := newTestConfig(func(message.Message) {})
			config.CacheBytes = 1 << 20
			config.Evaluate = func(_ *globallog.Snapshot, store kv.Store, _ []byte, _ bool) ([]byte, bool, error) {
				return nil, true, store.Put(txn.NewKey(txn.Global, 100), make(row.Row, test.rowBytes))
			}
			x, err := New(testStartTime, config)
			require.NoError(t, err)
			record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 2, Serial: 1}, Homes: txn.NewHomeSet(txn.Global)}}
			for seal := (txn.Seal{Time: testStartTime}); seal.Era < eraCount; {
				seal = txn.Seal{Era: seal.Era + 1, Time: seal.Time.Add(100 * time.Millisecond)}
				require.NoError(t, x.logs.appendGlobalBatch(seal.Time, &txn.Batch{Seal: seal, Entries: []txn.Entry{{Record: record.Encode()}}}))
				for home := range test.advancingHomes.All() {
					require.NoError(t, x.shards.Append(txn.Stream{Home: home}, &txn.Batch{Seal: seal}, nil))
				}
				require.NoError(t, x.Tick(seal.Time))
				require.NoError(t, x.Run(seal.Time))
			}
			require.Equal(t, test.keepsFirstEra, x.GetGlobalSnapshot(1) != nil)
			require.NotNil(t, x.GetGlobalSnapshot(eraCount-20))
			if !test.keepsFirstEra {
				var checkpoint codec.Writer
				x.history.Capture()(&checkpoint)
				require.Less(t, len(checkpoint), 48<<20)
			}
		})
	}
}
