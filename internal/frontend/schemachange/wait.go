package schemachange

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// AwaitStageEnd waits until the staged change that blocked a statement of s has ended.
func (c *Coordinator) AwaitStageEnd(s Session) error {
	for start, visibleAt := time.Now(), time.Now(); ; {
		if err := s.PausePolling(); err != nil {
			return err
		}
		era, newest, err := s.LoadNewestCatalog()
		if err != nil {
			return err
		}
		stage := newest.Stage
		if stage == nil {
			s.ObservePosition(txn.Position{Era: era})
			return nil
		}
		isHidden := !c.Gateway.IsHomeCurrent(txn.Global) || stage.HasHomedRecord && c.Gateway.CheckReachable(stage.GetDecisionHome(c.Topology.GetWorld())) != nil
		if !isHidden {
			visibleAt = time.Now()
		} else if time.Since(visibleAt) >= c.UnavailableAfter {
			return sqlerr.New(sqlerr.LockNotAvailable, "the statement awaits a schema change of region %q whose outcome a cut has hidden", c.Topology.GetHomeName(stage.Home))
		}
		if err := s.CheckLockTimeout(start); err != nil {
			return err
		}
	}
}
