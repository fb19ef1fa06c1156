package executor

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A home gets minCopyTime plus copyTimePerValue to find the values of a record. That doubles after each late attempt, up to
// maxCopyTime, with which the expiry stays within txn.MaxRecordLifetime.
const minCopyTime, copyTimePerValue, maxCopyTime = time.Millisecond, 10 * time.Microsecond, 5 * time.Second

// estimateCopyTime returns the time that other homes need for s.Copies before their logs get the record.
func (s *Submission) estimateCopyTime() time.Duration {
	const maxDoublingCount = 13
	if len(s.Copies) == 0 {
		return 0
	}
	return min((minCopyTime+copyTimePerValue*time.Duration(len(s.Copies)))<<min(s.LateCount, maxDoublingCount), maxCopyTime)
}

// receiveValuesTooLarge only notes why a record will be missing from a log. That log still decides whether it is.
func (u *submitter) receiveValuesTooLarge(m message.Message) error {
	r := codec.NewReader(m.Public)
	id := txn.DecodeID(&r)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if s := u.byID[id]; s != nil {
		s.areValuesTooLarge = true
	}
	return r.Finish()
}

// attachCopies turns submit, a message to a log of home, into a SubmitWithCopies if any of copies is of that home.
func attachCopies(submit message.Message, home txn.Home, copies []txn.ValueCopy) message.Message {
	copies = slices.DeleteFunc(slices.Clone(copies), func(c txn.ValueCopy) bool { return c.Key.GetHome() != home })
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
