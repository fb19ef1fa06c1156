package gateway

import (
	"bytes"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// minProbedKeyCount is the number of keys of one relation from which one scan costs less than their point reads.
const minProbedKeyCount = 64

// observeEmptySpans observes the absence of many keys with one scan for each relation and owner, since a bulk load
// usually fills a range that has no rows. keys is sorted. The result reuses its memory, and has the keys that still need a read.
func (w *writeCoordinator) observeEmptySpans(keys []txn.Key, rows *guessedRows) ([]txn.Key, error) {
	if len(keys) < minProbedKeyCount {
		return keys, nil
	}
	unobserved := keys[:0]
	for len(keys) > 0 {
		prefix := keys[0][:txn.KeyPrefixLength]
		run := keys[:sort.Search(len(keys), func(index int) bool { return !bytes.HasPrefix(keys[index], prefix) })]
		keys = keys[len(run):]
		var emptyPage *shard.ReadResult
		if len(run) >= minProbedKeyCount {
			var err error
			emptyPage, err = w.probeSpan(txn.Span{Start: run[0], End: run[len(run)-1].GetSuccessor()}, rows)
			if err != nil {
				return nil, err
			}
		}
		if emptyPage == nil {
			unobserved = append(unobserved, run...)
			continue
		}
		for _, key := range run {
			rows.observePoint(key, emptyPage)
		}
	}
	return unobserved, nil
}

// probeSpan returns the owners' answer with the lowest frontier if span has neither a row nor a pending write, and otherwise nil.
func (w *writeCoordinator) probeSpan(span txn.Span, rows *guessedRows) (*shard.ReadResult, error) {
	g := w.gateway
	request := shard.ReadRequest{Span: span, Position: w.getGuessPosition(span.Start.GetHome()), Mode: shard.ReadGuessing, Limit: 1}
	var pages []*shard.ReadResult
	var remoteReads []readclient.SpeculativeRead
	for _, owner := range g.listOwners(&request) {
		if owner != g.Self {
			remoteReads = append(remoteReads, readclient.SpeculativeRead{Owner: owner, Request: request})
			continue
		}
		page, err := w.reader.sendRead(owner, &request)
		if err != nil {
			return nil, err
		}
		pages = append(pages, &page)
	}
	if err := w.reader.sendSpeculativeReads(remoteReads); err != nil {
		return nil, err
	}
	for i := range remoteReads {
		pages = append(pages, &remoteReads[i].Page)
	}
	emptyPage := selectEmptyPage(pages)
	if emptyPage != nil {
		for _, page := range pages {
			rows.observations.AddScanPage(span.Start.GetHome(), &page.Provenance)
		}
		emptyPage.Provenance.Checksum = workspace.PageChecksum{}
	}
	return emptyPage, nil
}

// selectEmptyPage returns the page with the lowest frontier if all of pages prove that their span is empty, and otherwise nil.
func selectEmptyPage(pages []*shard.ReadResult) *shard.ReadResult {
	for _, page := range pages {
		if page.Status != shard.ReadServed || len(page.Rows) > 0 || page.Resume != nil || page.Provenance.HasPendingWrite {
			return nil
		}
	}
	return slices.MinFunc(pages, func(a, b *shard.ReadResult) int { return a.Provenance.Frontier.Compare(b.Provenance.Frontier) })
}
