package sequencer

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
)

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
