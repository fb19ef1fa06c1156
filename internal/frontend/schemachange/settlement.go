package schemachange

import (
	"context"
	"math"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// maxOverduePollCount is the number of polls for which a gateway may leave its change expired, or decided but staged.
// Only polls at which the decision home is current count, so that the gateway can renew the change after an election there.
const maxOverduePollCount = 3

// settler finishes the staged changes of lost gateways. The decision row, and not its timing, gives their outcome.
type settler struct {
	*Coordinator
	stageID          int64
	overduePollCount int
}

// SettleAbandonedStages publishes or discards a staged change whose gateway does not.
func (c *Coordinator) SettleAbandonedStages(ctx context.Context) {
	c.forEachEra(ctx, stageRenewalInterval, (&settler{Coordinator: c}).pollStage)
}

// pollStage ignores errors, since the next poll tries again.
func (s *settler) pollStage(token txn.Position, current *catalog.Catalog) {
	stage := current.Stage
	if stage == nil {
		return
	}
	if stage.ID != s.stageID {
		s.stageID, s.overduePollCount = stage.ID, 0
	}
	key, now := sql.BuildDecisionKey(stage, s.Topology.GetWorld()), s.Gateway.ReadExpiryClock()
	if !s.Gateway.IsHomeCurrent(key.GetHome()) {
		return
	}
	// Silence alone may mean that this node is the one that is cut off. Only a majority changes the view.
	if !s.Gateway.IsInView(stage.Home) && s.Gateway.CheckReachable(stage.Home) != nil {
		now = math.MaxInt64
	} else if !s.recordPoll(stage, key, now) {
		return
	}
	values, _, err := s.Gateway.QueryInternal(token, s.StepTimeout, sql.NewStageRenewal(stage.ID, now, 0))
	if err != nil {
		return
	}
	if state := sql.StageState(values[0].GetInt()); state != sql.StageRunning {
		_, _, _ = s.Gateway.QueryInternal(token, s.StepTimeout, sql.NewStageFinish(stage.ID, state))
	}
}

// recordPoll reads the zone's copy of the decision row at key, and reports whether maxOverduePollCount is exceeded.
func (s *settler) recordPoll(stage *catalog.Stage, key txn.Key, now txn.Time) bool {
	stored, err := s.Gateway.GuessRow(key)
	if state, expiry := sql.DecodeDecision(stored, stage); err == nil && state == sql.StageRunning && now <= expiry {
		s.overduePollCount = 0
	} else {
		s.overduePollCount++
	}
	return s.overduePollCount > maxOverduePollCount
}
