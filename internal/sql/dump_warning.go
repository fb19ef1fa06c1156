package sql

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxCountedCalls bounds the rows that warnOfOmittedCalls reads, so that a long queue cannot make a dump fail.
const maxCountedCalls = 1000

var errCallCountLimit = errors.New("the count of deferred calls has reached maxCountedCalls")

func init() { pgcatalog.WarnOfOmittedCalls = warnOfOmittedCalls }

// warnOfOmittedCalls adds a warning to c if domicile.deferred_calls has rows, which no dump contains. Reading the queues of other
// homes would make every dump fail during a cut.
func warnOfOmittedCalls(c *eval.Context) error {
	const stateColumnIndex = 3
	counts, qualifier := map[string]int{}, ""
	err := scanDeferredCalls(c, func(row ...value.Value) error {
		if counts[row[stateColumnIndex].GetText()]++; counts["pending"]+counts["failed"] == maxCountedCalls {
			return errCallCountLimit
		}
		return nil
	})
	if errors.Is(err, errCallCountLimit) {
		qualifier, err = "at least ", nil
	}
	if err == nil && len(counts) > 0 {
		c.AddNotice(sqlerr.New(sqlerr.Warning, "the dump omits the deferred calls of region %q: %s%d queued and %d failed",
			c.GetHomeName(c.Home), qualifier, counts["pending"], counts["failed"]).
			WithHint("For a move, stop the writers and wait until domicile.deferred_calls has no queued call in any region."))
	}
	return err
}
