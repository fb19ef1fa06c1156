package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/readclient"
)

// One round trip confirms pages up to maxConfirmationCost. A page costs pageCost, and one more for each key.
const maxConfirmationCost, pageCost = 1 << 14, 7

// confirmReads reports whether other replicas have the rows of this region's home from which speculation follows. Each other home
// confirms its own rows before it logs a verdict.
func (w *writeCoordinator) confirmReads(speculation *workspace.Speculation) (isConfirmed bool, err error) {
	g, readSet, pages := w.gateway, &speculation.ReadSet, speculation.Checksums
	// A leader accepts no read of a later era, and only the answer for a page confirms home Global.
	if len(pages) == 0 || slices.ContainsFunc(pages, func(page workspace.PageChecksum) bool { return page.Through.Era > readSet.Era }) {
		return false, nil
	}
	isForeign := func(page workspace.PageChecksum) bool { return page.Span.Start.GetHome() != g.region }
	if slices.ContainsFunc(pages, isForeign) {
		pages = slices.DeleteFunc(slices.Clone(pages), isForeign)
	}
	for len(pages) > 0 {
		if err := w.checkDeadline(); err != nil {
			return false, err
		}
		pageCount := 0
		for cost := 0; pageCount < len(pages) && cost < maxConfirmationCost; pageCount++ {
			cost += pageCost + pages[pageCount].KeyCount
		}
		var confirmation readclient.Confirmation
		wake := w.reader.readResults.putZero
		if g.Reads.QueueConfirmation(g.ReadClock(), pages[:pageCount], readSet.Era, readSet.GlobalDigest, func(answer readclient.Confirmation) {
			confirmation = answer
			wake()
		}) {
			w.reader.scheduleReadFlush()
		}
		if _, err := w.reader.readResults.receive(); err != nil || !confirmation.IsConfirmed {
			return false, err
		}
		speculation.LowerFrontier(g.region, confirmation.Frontier)
		pages = pages[pageCount:]
	}
	return true, nil
}
