package schemachange

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const sweptRowCount = 300

// sweptGateway has sweptRowCount rows with a dropped value, and records the keys of each step.
type sweptGateway struct {
	Gateway
	valueBytes int
	pendingKey txn.Key
	mutex      sync.Mutex
	steps      [][]txn.Key
}

func (*sweptGateway) CheckReachable(txn.Home) error                   { return nil }
func (*sweptGateway) SubtractQuarantined(spans []txn.Span) []txn.Span { return spans }

func (g *sweptGateway) OmitPendingKeys(keys []txn.Key) []txn.Key {
	return slices.DeleteFunc(keys, func(key txn.Key) bool { return bytes.Equal(key, g.pendingKey) })
}

func (g *sweptGateway) ScanOwnRows(_ context.Context, _ txn.Span, visit func(txn.Key, row.Row, int) error) (err error) {
	for id := int64(0); id < sweptRowCount && err == nil; id++ {
		err = visit(txn.NewKey(2, 1024).AppendInt(id), row.Row{}.AppendReference(txn.Reference{Slot: 1}), g.valueBytes)
	}
	return err
}

func (g *sweptGateway) QueryInternal(token txn.Position, _ time.Duration, calls ...sql.InternalCall) ([]value.Value, txn.Position, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.steps = append(g.steps, codec.GetList(new(codec.NewReader(calls[0].Arguments[1].GetBytes())), func(r *codec.Reader) txn.Key { return r.GetBytes() }))
	return nil, token, nil
}

func (g *sweptGateway) sweepAllShares(t *testing.T) {
	t.Helper()
	dropped := &catalog.Table{ID: 1024, DroppedPersonalCount: 1, FieldCount: 1, Columns: []catalog.Column{{Name: "home"}}, PrimaryKey: []int{0}}
	for share := range placement.ZonesPerRegion {
		require.NoError(t, newTestCoordinator(g).sweepShare(t.Context(), txn.Position{}, dropped, txn.NewPrefixSpan(txn.NewKey(2, 1024)), share))
	}
}

func TestSweepStepCountsPersonalValues(t *testing.T) {
	g, rowCount := &sweptGateway{valueBytes: maxSweepStepBytes / 16}, 0
	g.sweepAllShares(t)
	for _, keys := range g.steps {
		require.LessOrEqual(t, len(keys), 16)
		rowCount += len(keys)
	}
	require.Equal(t, sweptRowCount, rowCount)
}

func TestSweepOmitsLargeRows(t *testing.T) {
	g := &sweptGateway{valueBytes: maxSweepRowBytes}
	g.sweepAllShares(t)
	require.Empty(t, g.steps)
}

func TestSweepOmitsRowsWithPendingWrites(t *testing.T) {
	g := &sweptGateway{pendingKey: txn.NewKey(2, 1024).AppendInt(7)}
	g.sweepAllShares(t)
	keys := slices.Concat(g.steps...)
	require.Len(t, keys, sweptRowCount-1)
	require.NotContains(t, keys, g.pendingKey)
}
