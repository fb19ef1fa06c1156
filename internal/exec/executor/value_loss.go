package executor

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

// AcceptValueLoss makes a node continue from its own rows and log, without the personal values that it has discarded
// or that the log has purged. It is for an operator's recovery in which neither a snapshot nor a rebuild is possible.
func (r *Runner) AcceptValueLoss() { r.isValueLossRequested.Store(true) }

// IsAcceptingValueLoss reports whether a call of AcceptValueLoss has yet to take effect.
func (r *Runner) IsAcceptingValueLoss() bool { return r.isValueLossRequested.Load() }

func (c *checkpointWorker) tickValueLoss() error {
	role := c.getRole()
	if c.isReplayingLostSections && role != snapshot.Idle {
		c.runner.Update(func(x *Executor, _ txn.Time) { c.setReplayingLostSections(x, false) })
	}
	if !c.runner.IsAcceptingValueLoss() {
		return nil
	}
	defer c.runner.isValueLossRequested.Store(false)
	if role == snapshot.Source || c.runner.IsRebuilding() {
		return nil
	}
	if isAccepted, err := c.endpoint.TryAcceptValueLoss(); !isAccepted || err != nil {
		return err
	}
	state, personalState, err := c.store.LoadState()
	if err == nil {
		c.runner.Update(func(x *Executor, now txn.Time) {
			if err = x.Reload(now, state, personalState); err != nil {
				x.role = snapshot.Receiver // the partial state must not execute
			}
			c.setReplayingLostSections(x, true)
		})
	}
	if err != nil {
		return fmt.Errorf("load the checkpoint without its personal values: %w", err)
	}
	return nil
}

func (c *checkpointWorker) setReplayingLostSections(x *Executor, isReplaying bool) {
	c.isReplayingLostSections = isReplaying
	for _, f := range x.followers.byHome[x.location.Region] {
		if f.subscriber != nil {
			f.subscriber.SetPurgedAsLost(isReplaying)
		}
	}
}
