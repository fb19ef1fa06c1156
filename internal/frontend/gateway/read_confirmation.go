package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/readclient"
)

// One round trip confirms pages up to maxConfirmationCost. A page costs pageCost, and one more for each key.
const maxConfirmationCost, pageCost = 1 << 14, 7

// maxDelegatedCost bounds the pages that a record leaves to a confirmation.Gate, which serves many gateways.
const maxDelegatedCost = 1 << 9

// offerWriteSet gives speculation to request, a record of homes, if its rows are confirmed before a log can take its write set.
func (w *writeCoordinator) offerWriteSet(request *executor.Submission, speculation *workspace.Speculation, homes txn.HomeSet) error {
	pages, era := speculation.Checksums, speculation.ReadSet.Era
	isLocal := clusterversion.GetActive() >= 6 && homes == txn.NewHomeSet(w.gateway.region) && !slices.ContainsFunc(pages, w.gateway.isForeignPage)
	// Only the answer for a page confirms home Global, in the era of its barrier. That barrier may be as low as Since for a local record.
	isOfLaterEra := func(page workspace.PageChecksum) bool {
		return page.Since.Era > era || page.Through.Era > era && !isLocal
	}
	if len(pages) == 0 || slices.ContainsFunc(pages, isOfLaterEra) {
		return nil
	}
	if isLocal && countAffordablePages(pages, maxDelegatedCost) == len(pages) {
		request.Speculation, request.Gates = speculation, &w.gateway.gates
		return nil
	}
	isConfirmed, err := w.confirmReads(speculation)
	if isConfirmed {
		request.Speculation = speculation
	}
	return err
}

// countAffordablePages returns the length of the shortest prefix of pages that costs maxCost, or that of pages.
func countAffordablePages(pages []workspace.PageChecksum, maxCost int) (pageCount int) {
	for cost := 0; pageCount < len(pages) && cost < maxCost; pageCount++ {
		cost += pageCost + pages[pageCount].KeyCount
	}
	return pageCount
}

func (g *Gateway) isForeignPage(page workspace.PageChecksum) bool {
	return page.Span.Start.GetHome() != g.region
}

// confirmReads reports whether other replicas have the rows of this region's home from which speculation follows. Each other home
// confirms its own rows before it logs a verdict.
func (w *writeCoordinator) confirmReads(speculation *workspace.Speculation) (isConfirmed bool, err error) {
	g, readSet, pages := w.gateway, &speculation.ReadSet, speculation.Checksums
	if slices.ContainsFunc(pages, g.isForeignPage) {
		pages = slices.DeleteFunc(slices.Clone(pages), g.isForeignPage)
	}
	for len(pages) > 0 {
		if err := w.checkDeadline(); err != nil {
			return false, err
		}
		pageCount := countAffordablePages(pages, maxConfirmationCost)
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
