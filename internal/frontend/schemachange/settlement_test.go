package schemachange

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// isolatedGateway hears no other region, and never learns the outcome of a record.
type isolatedGateway struct {
	Gateway
	isWorldCurrent, isInView bool
	now                      txn.Time
	submitted                []sql.InternalCall
}

func (g *isolatedGateway) IsHomeCurrent(txn.Home) bool     { return g.isWorldCurrent }
func (g *isolatedGateway) IsInView(txn.Home) bool          { return g.isInView }
func (g *isolatedGateway) ReadExpiryClock() txn.Time       { return g.now }
func (*isolatedGateway) GuessRow(txn.Key) (row.Row, error) { return nil, nil }

func (*isolatedGateway) CheckReachable(txn.Home) error {
	return sqlerr.New(sqlerr.HomeUnavailable, "home is unreachable")
}

func (g *isolatedGateway) QueryInternal(token txn.Position, _ time.Duration, calls ...sql.InternalCall) ([]value.Value, txn.Position, error) {
	g.submitted = append(g.submitted, calls...)
	return nil, token, sqlerr.New(sqlerr.StatementCompletionUnknown, "outcome is unknown")
}

func newTestCoordinator(g Gateway) *Coordinator {
	return &Coordinator{Gateway: g, Topology: placement.NewUniformTopology([]string{"eu", "us", "br"}, 1, 1), Region: 2}
}

func newStagedCatalog() *catalog.Catalog {
	return &catalog.Catalog{Stage: &catalog.Stage{ID: 7, IsSinceVersion3: true, Expiry: 100}}
}

func TestSilenceOfAViewMemberDiscardsNoChange(t *testing.T) {
	g := &isolatedGateway{isWorldCurrent: true, isInView: true}
	s := &settler{Coordinator: newTestCoordinator(g)}
	for range 2 * maxOverduePollCount {
		s.pollStage(txn.Position{}, newStagedCatalog())
	}
	require.Empty(t, g.submitted)
	g.isInView = false
	s.pollStage(txn.Position{}, newStagedCatalog())
	require.Len(t, g.submitted, 1)
}

func TestGatewayMayRenewItsChangeAfterAnOutageOfWorld(t *testing.T) {
	g := &isolatedGateway{isInView: true, now: 101}
	s := &settler{Coordinator: newTestCoordinator(g)}
	for pollCount := range 3 * maxOverduePollCount {
		g.isWorldCurrent = pollCount >= 2*maxOverduePollCount
		s.pollStage(txn.Position{}, newStagedCatalog())
	}
	require.Empty(t, g.submitted)
	s.pollStage(txn.Position{}, newStagedCatalog())
	require.Equal(t, []sql.InternalCall{sql.NewStageRenewal(7, g.now, 0)}, g.submitted)
}

// publishedSession is the session of a change that another node has published.
type publishedSession struct {
	Session
	publishedAt, awaited, token txn.Position
}

func (s *publishedSession) GetToken() txn.Position                { return s.token }
func (s *publishedSession) ObservePosition(position txn.Position) { s.token = position }

func (s *publishedSession) QueryDetached(time.Duration, time.Duration, sql.InternalCall) ([]value.Value, txn.Position, error) {
	return nil, s.token, sqlerr.New(sqlerr.StatementCompletionUnknown, "outcome is unknown")
}

func (s *publishedSession) FindStageEnd(int64, txn.Era) (txn.Position, bool) {
	return s.publishedAt, true
}

func (s *publishedSession) AwaitPosition(position txn.Position) error {
	s.awaited = position
	return nil
}

func TestPublicationByAnotherNodeGivesItsPosition(t *testing.T) {
	s := &publishedSession{publishedAt: txn.Position{Era: 3, TieBreak: 1}}
	require.NoError(t, newTestCoordinator(&isolatedGateway{}).publishCommittedStage(s, 7))
	require.Equal(t, s.publishedAt, s.awaited)
	require.Equal(t, s.publishedAt, s.token)
}
