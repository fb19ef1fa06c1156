package sim

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// addItemTails gives the first attempt of every other key-value program a tail from each item that it reads or writes by key.
func (s *simulation) addItemTails(t *clientTransaction, footprint *txn.Footprint) {
	if t.staleCount > 0 || t.program.Operations[0].Kind == eraseSubject || t.program.Reference.Owner.Serial%2 == 0 {
		return
	}
	noRows := &serialState{}
	recordItem := func(number int64) *workspace.Accesses {
		recorder := workspace.NewRecorder(noRows, 0, txn.ID{})
		_, err := recorder.Get(txn.NewKey(0, items).AppendInt(0).AppendInt(number), kv.ForWrite)
		s.check(errors.Join(err, recorder.Put(txn.NewKey(0, items).AppendInt(1).AppendInt(number), row.Row(nil).AppendInt(0))))
		return recorder.GetAccesses()
	}
	movement, _ := workspace.Movement{}.Learn(recordItem(0), recordItem(1), noRows.Scan)
	footprint.Spans = slices.Clone(footprint.Spans) // a Speculation shares them
	movement.AddTails(footprint, &t.declared)
}
