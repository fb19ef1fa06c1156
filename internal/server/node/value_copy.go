package node

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/frontend/valuesearch"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

const maxCopyLoadCount = 256

// receiveCopies adds the personal section to a SubmitWithCopies, and passes it to this node's log. It does not block.
// It drops the record if a source is gone or the node is overloaded, and the sending gateway then retries.
func (n *node) receiveCopies(m message.Message) error {
	m.Public = slices.Clone(m.Public)
	copies, submit, err := executor.DetachCopies(m)
	if err != nil {
		return err
	}
	_, encoded, _, err := logserver.DecodeSubmit(submit)
	if err != nil {
		return err
	}
	record, err := txn.DecodeRecord(encoded)
	if err != nil {
		return err
	}
	if n.copyLoadCount.Add(1) > maxCopyLoadCount {
		n.copyLoadCount.Add(-1)
		return nil
	}
	go func() {
		defer n.copyLoadCount.Add(-1)
		section, err := n.gateway.LoadCopies(&record, copies)
		if err == nil {
			submit.From, submit.Personal = n.self, section
			n.logs.Deliver(submit)
		} else if errors.Is(err, valuesearch.ErrTooLarge) {
			var w codec.Writer
			record.ID.Encode(&w)
			n.router.Send(message.Message{To: m.From, Kind: message.ValuesTooLarge, Public: w})
		}
	}()
	return nil
}
