package changefeed

import (
	"cmp"
	"context"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/frontend/cataloghistory"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A position has 160 bits, and an LSN 64. So a slot numbers its messages from its restart point, and skips ahead to the LSN of
// each transaction's time. Every gateway assigns the same numbers, and omits the transactions below the confirmed one.
const (
	lsnsPerMicrosecond = 1 << 10
	// A Begin has the LSN of its Commit. A transaction that exceeds either bound is not buffered, and takes reservedLSNCount numbers.
	maxBufferedCount, maxBufferedBytes = 1 << 14, 16 << 20
	reservedLSNCount                   = 1 << 24
)

// ConvertToLSN returns the lowest LSN of a transaction at time.
func ConvertToLSN(time txn.Time) catalog.LSN { return catalog.LSN(time) * lsnsPerMicrosecond }

// decoder turns the pages of a home into the transactions of its publications.
type decoder struct {
	encoder
	home    txn.Home
	history *cataloghistory.History
	// publications is those of the stream's start. Each also applies to the catalogs that lack its name.
	publications []*catalog.Object
	definitions  *catalog.Catalog
	relations    map[txn.RelationID]*relation
	// startLSN is the lowest commit LSN to send.
	startLSN catalog.LSN
	// nextLSN is the lowest number that no finished transaction has, and restart follows such a transaction.
	nextLSN catalog.LSN
	restart catalog.RestartPoint

	// These describe the open transaction. commitLSN is 0 until it has begun.
	position             txn.Position
	buffered             []*changelog.Change
	bufferedBytes        int
	changeLSN, commitLSN catalog.LSN
}

func (d *decoder) decodePage(ctx context.Context, page *changelog.Page) error {
	for i := range page.Changes {
		change := &page.Changes[i]
		if change.Position != d.position {
			if err := d.advancePosition(ctx, change.Position); err != nil {
				return err
			}
		}
		r := d.relations[change.Key.GetRelation()]
		if operation, _ := classifyChange(change); r == nil || !slices.Contains(r.operations, operation) {
			continue
		}
		d.buffered, d.bufferedBytes = append(d.buffered, change), d.bufferedBytes+len(change.Row)+len(change.Previous)
		if len(d.buffered) > maxBufferedCount || d.bufferedBytes > maxBufferedBytes {
			d.flushChanges(reservedLSNCount)
		}
	}
	if page.Through.Key != nil {
		return nil
	}
	err := d.advancePosition(ctx, page.Through.Position)
	d.finishTransaction()
	return err
}

// advancePosition ends the open transaction, and applies the schema changes up to position.
func (d *decoder) advancePosition(ctx context.Context, position txn.Position) error {
	d.finishTransaction()
	for position.Era != d.position.Era {
		hasAdvanced, err := d.history.TryAdvance(ctx, position.Era)
		if hasAdvanced {
			err = d.loadRelations(ctx)
		}
		if err != nil {
			return err
		} else if !hasAdvanced {
			break
		}
	}
	d.position = position
	return nil
}

// beginTransaction reports whether the client needs the transaction.
func (d *decoder) beginTransaction(time txn.Time, lsnCount int) (isSent bool) {
	if d.commitLSN == 0 {
		d.commitTime, d.changeLSN = time, max(d.nextLSN+1, ConvertToLSN(time))
		if d.commitLSN = d.changeLSN + catalog.LSN(lsnCount) + 1; d.commitLSN >= d.startLSN {
			d.appendBegin(d.changeLSN, d.commitLSN)
		}
	}
	return d.commitLSN >= d.startLSN
}

func (d *decoder) flushChanges(lsnCount int) {
	if len(d.buffered) > 0 && d.beginTransaction(d.position.Time, lsnCount) {
		for _, change := range d.buffered {
			r := d.relations[change.Key.GetRelation()]
			d.changeLSN = min(d.changeLSN+1, d.commitLSN-1)
			d.describeRelation(d.definitions, r)
			d.appendChange(d.changeLSN, r, change)
		}
	}
	clear(d.buffered)
	d.buffered, d.bufferedBytes = d.buffered[:0], 0
}

func (d *decoder) commitTransaction() {
	if d.commitLSN >= d.startLSN {
		d.appendCommit(d.commitLSN)
	}
	d.nextLSN, d.commitLSN = d.commitLSN+1, 0
}

func (d *decoder) finishTransaction() {
	if d.flushChanges(len(d.buffered)); d.commitLSN != 0 {
		d.commitTransaction()
	}
	d.restart = catalog.RestartPoint{Position: d.position, LSN: d.nextLSN}
}

// loadRelations follows each move of the history. A table that has a new ID has lost all its rows, which is a Truncate.
func (d *decoder) loadRelations(ctx context.Context) error {
	next, err := d.history.LoadDefinitions(ctx)
	if err != nil {
		return err
	}
	previousIDs := map[catalog.TableIdentity]txn.RelationID{}
	for _, t := range cmp.Or(d.definitions, next).ListTables() {
		previousIDs[t.GetIdentity()] = t.ID
	}
	var truncated []*relation
	previous := d.relations
	d.definitions, d.relations = next, map[txn.RelationID]*relation{}
	for _, t := range next.ListTables() {
		r := &relation{Table: t}
		for _, object := range d.publications {
			if publication := cmp.Or(next.FindObject(object.Kind, "", object.Name), object).Publication; publication.HasTable(t) {
				r.operations = append(r.operations, publication.Operations...)
			}
		}
		if t.MayHaveRowsIn(d.home) {
			d.relations[t.ID] = r
		}
		if id := previousIDs[t.GetIdentity()]; id != t.ID && previous[id] != nil && slices.Contains(r.operations, catalog.TruncateOperation) {
			truncated = append(truncated, r)
		}
	}
	if truncated == nil {
		return nil
	}
	if d.beginTransaction(d.history.GetStart().Time, 1) {
		for _, r := range truncated {
			d.describeRelation(next, r)
		}
		d.appendTruncate(d.changeLSN+1, truncated)
	}
	d.commitTransaction()
	return nil
}
