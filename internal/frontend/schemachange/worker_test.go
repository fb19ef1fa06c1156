package schemachange

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/takeover"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// quarantinedGateway refuses the steps of a pass, and clears any span in one step.
type quarantinedGateway struct {
	isolatedGateway
	quarantined, cleared []txn.Span
}

func (g *quarantinedGateway) SubtractQuarantined(spans []txn.Span) []txn.Span {
	return txn.SubtractSpans(spans, g.quarantined)
}

func (g *quarantinedGateway) QueryInternal(token txn.Position, _ time.Duration, calls ...sql.InternalCall) ([]value.Value, txn.Position, error) {
	if calls[0].Text == sql.NewClearingStep(0).Text {
		return nil, token, sqlerr.New(sqlerr.LockNotAvailable, "a row is in doubt")
	}
	span := txn.DecodeSpan(new(codec.NewReader(calls[0].Arguments[0].GetBytes())))
	g.cleared = append(g.cleared, span)
	return []value.Value{value.NewBytea(span.End)}, token, nil
}

func TestBlockedPassClearsEachUnblockedSpanOnceFromVersion5(t *testing.T) {
	dropped, prefix := &catalog.Table{ID: 1024, DroppedPersonalCount: 1}, txn.NewKey(2, 1024)
	first, second := txn.NewPrefixSpan(txn.NewKey(2, 1024).AppendInt(10)), txn.NewPrefixSpan(txn.NewKey(2, 1024).AppendInt(20))
	for version, expected := range map[clusterversion.Version][]txn.Span{
		4: nil,
		5: {{Start: prefix, End: first.Start}, {Start: first.End, End: second.Start}, {Start: second.End, End: prefix.GetPrefixEnd()}, second},
	} {
		g := &quarantinedGateway{}
		w := &worker{Coordinator: newTestCoordinator(g), observed: map[string]observation{}, uncleared: map[txn.RelationID][]txn.Span{}}
		for _, g.quarantined = range [][]txn.Span{{first, second}, {first, second}, {first}} {
			// A call may end before it has cleared all spans.
			for range 4 {
				w.advanceClearing(t.Context(), txn.Position{}, &catalog.Catalog{ClusterVersion: version}, dropped)
			}
		}
		require.Equal(t, expected, g.cleared)
	}
}

// advancingGateway finds another Progress at each read, and fails each call with 55R01.
type advancingGateway struct {
	isolatedGateway
	outliers  []txn.NodeID
	readCount int64
}

func (g *advancingGateway) SuspectNode(txn.NodeID)     {}
func (g *advancingGateway) ListOutliers() []txn.NodeID { return g.outliers }

func (g *advancingGateway) GuessRow(txn.Key) (row.Row, error) {
	g.readCount++
	return row.Row{}.AppendInt(7).AppendInt(int64(sql.StageRunning)).AppendInt(g.readCount).AppendString(""), nil
}

func (g *advancingGateway) QueryInternal(token txn.Position, _ time.Duration, calls ...sql.InternalCall) ([]value.Value, txn.Position, error) {
	g.submitted = append(g.submitted, calls...)
	return nil, token, g.CheckReachable(0)
}

func TestAdvancingPassIsTakenOverOnlyFromASlowNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &advancingGateway{}
		w := &worker{Coordinator: newTestCoordinator(g), observed: map[string]observation{}, predecessors: []txn.NodeID{1}, monitor: takeover.NewMonitor(g)}
		for _, g.outliers = range [][]txn.NodeID{nil, {1}} {
			for range 5 {
				w.advanceStage(t.Context(), txn.Position{}, 7)
				time.Sleep(time.Second)
			}
			require.Equal(t, g.outliers != nil, len(g.submitted) > 0)
		}
	})
}

func TestOnlyALastingUnavailabilityFailsAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &advancingGateway{isolatedGateway: isolatedGateway{isWorldCurrent: true}}
		w := &worker{Coordinator: newTestCoordinator(g), observed: map[string]observation{}}
		w.advanceStage(t.Context(), txn.Position{}, 7)
		require.Equal(t, []sql.InternalCall{sql.NewStageStep(7, w.Region)}, g.submitted)
		time.Sleep(takeover.Delay)
		w.advanceStage(t.Context(), txn.Position{}, 7)
		require.Len(t, g.submitted, 3)
		require.Contains(t, g.submitted[2].Text, "fail_change")
	})
}
