package executor

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// attachCopies turns submit, a message to a log of home, into a SubmitWithCopies if any of copies is of that home.
func attachCopies(submit message.Message, home txn.Home, copies []txn.ValueCopy) message.Message {
	copies = slices.DeleteFunc(slices.Clone(copies), func(c txn.ValueCopy) bool { return c.Home != home })
	if len(copies) > 0 {
		var w codec.Writer
		codec.PutList(&w, copies, txn.ValueCopy.Encode)
		submit.Kind, submit.Public = message.SubmitWithCopies, append(w, submit.Public...)
	}
	return submit
}

// DetachCopies splits a SubmitWithCopies into its copies and a Submit that still lacks their values.
func DetachCopies(m message.Message) ([]txn.ValueCopy, message.Message, error) {
	r := codec.NewReader(m.Public)
	copies := codec.GetList(&r, txn.DecodeValueCopy)
	return copies, message.Message{To: m.To, Kind: message.Submit, Public: r.GetRemaining()}, r.Err()
}
