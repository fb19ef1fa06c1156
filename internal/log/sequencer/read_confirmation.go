package sequencer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxSealLag is how far a seal may stay behind the clock for a fragment whose confirmation is outstanding. A position leaves a
// fragment only a few milliseconds at its farthest home, and one without a verdict is replayed in every zone.
const maxSealLag = 10 * time.Millisecond

// ReadConfirmer compares the rows that another region has read for resolution with those of this region, their home. It must not
// block. If they are equal, it calls confirm on any goroutine.
type ReadConfirmer func(resolution txn.Resolution, confirm func())

// startConfirmation does not delay item, which would make it late. It gets no verdict if the seal passes its position first.
func (s *Sequencer) startConfirmation(item *submission) {
	if !item.header.IsCrossBorder() || len(item.resolution.Inputs) == 0 {
		return
	}
	isConfirmed := new(atomic.Bool)
	item.isConfirmed = isConfirmed
	s.config.ConfirmReads(item.resolution, func() { isConfirmed.Store(true) })
}

// unconfirmedFragment is a submission with isConfirmed. time is that of its position.
type unconfirmedFragment struct {
	time        txn.Time
	isConfirmed *atomic.Bool
}

// selectSealTime returns the latest time through now that lies below the unconfirmed fragments, apart from those older than maxSealLag.
// The batch itself is not delayed, so neither are its single-home records.
func (leader *leaderState) selectSealTime(now txn.Time) txn.Time {
	leader.unconfirmed = slices.DeleteFunc(leader.unconfirmed, func(fragment unconfirmedFragment) bool {
		return fragment.isConfirmed.Load() || fragment.time <= max(now.Add(-maxSealLag), leader.tail.Seal.Time)
	})
	for _, fragment := range leader.unconfirmed {
		now = min(now, fragment.time-1)
	}
	return now
}
