// Package legacy is the erasure of program versions 1 to 3, which inferred a subject's identity from table names, keys and times.
// Only the replay of logged programs and the conversion of backups of formats 1 to 3 call it, so its results must never change.
package legacy

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Erasure is a row of erasure.PendingRelation.
type Erasure struct {
	erasure.Row
	// reach is what DecodeReach decodes. isVersion1 means that the row lacks the field.
	reach      string
	isVersion1 bool
}

// DecodeErasure decodes a pending row. One of a later program version has Requests.
func DecodeErasure(stored row.Row) Erasure {
	var field row.Field
	for i, rest := 0, stored; i <= erasure.LegacyField; i++ {
		if field = (row.Field{}); len(rest) > 0 {
			rest = rest.DecodeNext(&field)
		}
	}
	decoded := erasure.DecodeRow(stored)
	return Erasure{decoded, string(field.Bytes), field.Tag == row.TagNull && decoded.Requests == nil}
}

func newErasure(subjectTable, reach string) Erasure {
	return Erasure{Row: erasure.Row{SubjectTable: subjectTable}, reach: reach}
}

func (e Erasure) putRow(c *eval.Context, home txn.Home, relation txn.RelationID) error {
	stored := e.Encode()
	if relation == erasure.PendingRelation && !c.IsVersion1 {
		stored = stored.AppendString(e.reach)
	}
	return c.PutSystemRow(e.BuildKey(home, relation), stored)
}

// MarkPurged moves the pending erasures at the given keys, which have one home, to the purged relation. It skips
// the undecided ones that no other of them decides, and the rows that another gateway has moved already.
func MarkPurged(c *eval.Context, arguments []value.Value) (value.Value, error) {
	var purged, undecided []Erasure
	var home txn.Home
	r := codec.NewReader(arguments[0].GetBytes())
	for _, key := range codec.GetList(&r, txn.DecodeKey) {
		stored, err := c.Store.Get(key, kv.ForWrite)
		if err != nil {
			return value.Null, err
		} else if stored == nil {
			continue
		}
		pending := DecodeErasure(stored)
		if backups, err := pending.listUndecidedBackups(c); err != nil {
			return value.Null, err
		} else if backups == nil {
			purged, home = append(purged, pending), key.GetHome()
		} else {
			undecided = append(undecided, pending)
		}
	}
	for _, pending := range append(listDecidedErasures(c.Catalog, undecided, purged), purged...) {
		pending.PurgedAt = c.Now
		if err := pending.putRow(c, home, erasure.PurgedRelation); err != nil {
			return value.Null, err
		}
		if err := c.PutSystemRow(pending.BuildKey(home, erasure.PendingRelation), nil); err != nil {
			return value.Null, err
		}
	}
	return value.Null, nil
}
