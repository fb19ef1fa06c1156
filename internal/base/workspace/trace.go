package workspace

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A trace holds at most minTracedReadCount reads plus two for each key, so the charge for the keys covers it.
const minTracedReadCount = 64

// trace is the rows that the point reads of a dry run took from its source. A program is deterministic, so a replay that
// has the same rows makes the same writes.
type trace struct {
	isValid bool
	reads   []Write
	// globalReads replaces the reads and scans of the Global home, which is constant in the era of the dry run.
	globalReads txn.GlobalBits
}

// StartTrace enables GetTraceEvaluator. It must precede the first access.
func (r *Recorder) StartTrace() { r.trace.isValid = true }

// getTraced is Buffer.Get.
func (r *Recorder) getTraced(key txn.Key, flags kv.Flags) (row.Row, error) {
	if write, isWritten := r.findWrite(key); isWritten {
		if flags&kv.DeclareOnly != 0 {
			// Only a replay checks whether the running statement has made that write.
			if r.trace = (trace{}); write.Row == nil {
				return row.Row{}, nil
			}
		}
		return write.Row, nil
	}
	value, err := r.source.Get(key, flags)
	switch {
	case err != nil || len(r.trace.reads) > minTracedReadCount+2*r.accesses.CountKeys():
		r.trace = trace{}
	case key.GetHome() == txn.Global:
		r.trace.globalReads |= key.GetKeyBit()
	case r.trace.isValid && flags&(kv.Untracked|kv.DeclareOnly) == 0:
		r.trace.reads = append(slices.Grow(r.trace.reads, max(4-len(r.trace.reads), 0)), Write{Key: key, Row: value})
	}
	return value, err
}

// GetTraceEvaluator returns an Evaluator that repeats the writes of the dry run without running its program, if the store
// has the rows that it read. results is that of the dry run. The store must come from Observations that include all its scans,
// which are not compared: rows that differ between two observations fail the validation of the ReadSet.
//
// It returns nil after a Probe, and after an Add, whose slack only the program can compute.
func (r *Recorder) GetTraceEvaluator(results []byte) Evaluator {
	if !r.trace.isValid || results == nil {
		return nil
	}
	return func(store kv.Store) (_ []byte, isCommit bool, err error) {
		if speculative, isSpeculative := store.(*speculativeStore); isSpeculative {
			speculative.declared.globalReads |= r.trace.globalReads
		}
		for _, read := range r.trace.reads {
			value, err := store.Get(read.Key, 0)
			if err != nil || !bytes.Equal(value, read.Row) || (value == nil) != (read.Row == nil) {
				return nil, false, kv.ErrStaleGuess
			}
		}
		r.VisitWrites(func(write Write) {
			if err == nil {
				err = store.Put(write.Key, write.Row)
			}
		})
		return results, err == nil, err
	}
}
