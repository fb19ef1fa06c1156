package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A cross-border record is validated if it commits with a txn.Verdict of each of its homes. It commits only after each
// home's seal has passed it, so every node then has the same verdicts. A validated record installs their writes: it gathers
// only the rows that it may supersede, exchanges no inputs and runs no program. Its gateway has the results.

// Verdicts is those that the logs of Homes hold for one record.
type Verdicts struct {
	Homes txn.HomeSet
	// Writes is the concatenation of their Writes.
	Writes []byte
}

// Merge adds other. The two may overlap, since a repeated effect replaces the equal earlier one.
func (v *Verdicts) Merge(other Verdicts) {
	if v.Homes |= other.Homes; len(v.Writes) == 0 {
		v.Writes = other.Writes
	} else if len(other.Writes) > 0 {
		v.Writes = slices.Concat(v.Writes, other.Writes)
	}
}

// addVerdicts follows the routing of the batch of home that has verdicts. Those of a finished record are ignored.
func (e *Engine) addVerdicts(home txn.Home, verdicts []txn.Verdict) {
	for i := range verdicts {
		added := Verdicts{Homes: txn.NewHomeSet(home), Writes: verdicts[i].Writes}
		if t := e.transactions[verdicts[i].Position]; t != nil {
			t.verdicts.Merge(added)
		} else if record := e.deferred.byPosition[verdicts[i].Position]; record != nil {
			record.verdicts.Merge(added)
		}
	}
}

// executeValidated follows the gathering of t, below detachedPartVersion. A node that only reads for t has nothing to do.
func (e *Engine) executeValidated(t *transaction) error {
	if t.exchange != nil && !slices.Contains(t.exchange.writers, e.Self) {
		e.conclude(t, evaluation{})
		return nil
	}
	return e.execute(t)
}

// verdictsFlag is in the accepted homes of a checkpoint's pending record if its verdicts follow.
const verdictsFlag = txn.Global

func encodeAccepted(w *codec.Writer, accepted txn.HomeSet, verdicts Verdicts) {
	if verdicts.Homes == 0 {
		w.PutUint(uint64(accepted))
		return
	}
	w.PutUint(uint64(accepted.With(verdictsFlag)))
	w.PutUint(uint64(verdicts.Homes))
	w.PutBytes(verdicts.Writes)
}

// detachedFlag is in the installed homes of a checkpoint's pending record if that is a detached part. Its accepted homes are
// then only the home of the part.
const detachedFlag = txn.Global

func decodeInstalled(r *codec.Reader) (installed txn.HomeSet, isDetached bool) {
	installed = txn.HomeSet(r.GetUint())
	return installed.Without(detachedFlag), installed.Contains(detachedFlag)
}

func decodeAccepted(r *codec.Reader) (accepted txn.HomeSet, verdicts Verdicts) {
	if accepted = txn.HomeSet(r.GetUint()); accepted.Contains(verdictsFlag) {
		verdicts = Verdicts{Homes: txn.HomeSet(r.GetUint()), Writes: r.GetBytes()}
	}
	return accepted.Without(verdictsFlag), verdicts
}
