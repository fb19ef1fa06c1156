package sql

import (
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// A cursor or a suspended portal with a locking clause omits the rows that later calls have modified. The client thereby
// learns which rows those calls modified, so a replay must modify the same ones.

// modificationMarker precedes a modificationDigest, and with it the call's ordinary digest, in a program.
const modificationMarker = partialDigestMarker - 1

// lockingCursor is the part of a Result that decides which of its rows a fetch omits.
type lockingCursor struct {
	// lockedRows is parallel to Result.Rows.
	lockedRows [][]eval.LockedRow
	log        *eval.ModificationLog
	startIndex int
}

// modificationDigest covers the rows of relations that one call has modified.
type modificationDigest struct {
	relations []txn.RelationID
	digest    uint64
}

func (m modificationDigest) encodeDigest(w *codec.Writer) {
	w.PutFixed64(modificationMarker)
	codec.PutList(w, m.relations, func(id txn.RelationID, w *codec.Writer) { w.PutUint(uint64(id)) })
	w.PutFixed64(m.digest)
}

func decodeModificationDigest(r *codec.Reader) modificationDigest {
	return modificationDigest{codec.GetList(r, func(r *codec.Reader) txn.RelationID { return txn.RelationID(r.GetUint()) }), r.GetFixed64()}
}

// trackLockedRows follows a successful call, before which the modification log had startIndex entries.
func (t *Transaction) trackLockedRows(x *execution, call *Call, result *Result, startIndex int) {
	if x.statement.effects.HasWrites() && !call.hasDigest {
		call.modifications = modificationDigest{t.lockedRelations, t.modifications.HashKeys(startIndex, t.lockedRelations)}
	}
	if len(x.lockedRows) <= int(x.Portal.RowLimit) {
		return
	}
	if t.modifications == nil {
		t.modifications = eval.NewModificationLog()
	}
	result.cursor = &lockingCursor{x.lockedRows, t.modifications, t.modifications.CountEntries()}
	for _, rows := range x.lockedRows {
		for _, row := range rows {
			if id := row.Key.GetRelation(); !slices.Contains(t.lockedRelations, id) {
				t.lockedRelations = append(t.lockedRelations, id)
			}
		}
	}
}

// SkipModifiedRows prepares a fetch of rowLimit rows, or of all if it is 0, from r.Rows[firstIndex:]. It moves the rows to send
// over those to omit, and returns the index at which they now start.
func (r *Result) SkipModifiedRows(firstIndex, rowLimit int) (int, error) {
	k := r.cursor
	if k == nil {
		return firstIndex, nil
	}
	var keptIndexes []int
	endIndex := firstIndex
	for ; endIndex < len(r.Rows) && (rowLimit == 0 || len(keptIndexes) < rowLimit); endIndex++ {
		locked := k.lockedRows[endIndex]
		if index := slices.IndexFunc(locked, func(row eval.LockedRow) bool { return k.log.IsModifiedSince(row.Key, k.startIndex) }); index < 0 {
			keptIndexes = append(keptIndexes, endIndex)
		} else if locked[index].AffectsOtherRows {
			return firstIndex, sqlerr.NewUnsupported("fetching a row that the transaction has since modified, from a query that locks it under LIMIT, OFFSET or a subquery,").
				WithHint("Fetch the rows before modifying them.")
		}
	}
	startIndex := endIndex - len(keptIndexes)
	for offset, index := range slices.Backward(keptIndexes) {
		r.Rows[startIndex+offset], k.lockedRows[startIndex+offset] = r.Rows[index], k.lockedRows[index]
	}
	origins := r.SliceOrigins(firstIndex, endIndex)
	for i, origin := range origins {
		origins[i].RowIndex = firstIndex
		if offset, isKept := slices.BinarySearch(keptIndexes, origin.RowIndex); isKept {
			origins[i].RowIndex = startIndex + offset
		}
	}
	slices.SortFunc(origins, func(a, b PersonalOrigin) int { return a.RowIndex - b.RowIndex })
	return startIndex, nil
}

// SliceOrigins returns the part of r.PersonalOrigins that belongs to r.Rows[startIndex:endIndex].
func (r *Result) SliceOrigins(startIndex, endIndex int) []PersonalOrigin {
	findRow := func(rowIndex int) int {
		return sort.Search(len(r.PersonalOrigins), func(i int) bool { return r.PersonalOrigins[i].RowIndex >= rowIndex })
	}
	return r.PersonalOrigins[findRow(startIndex):findRow(endIndex)]
}
