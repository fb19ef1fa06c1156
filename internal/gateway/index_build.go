package gateway

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sqlerr"
	"github.com/domicile-db/domicile/internal/txn"
)

// buildIndexes completes the indexes that committed DDL left building. Writers maintain such an index
// from its era on, so indexing the existing rows in later transactions makes it whole. An index that
// cannot be completed is dropped. outcome is that of the DDL.
func (s *session) buildIndexes(outcome shard.Outcome, results []*sql.Result) error {
	var failure error
	for _, result := range results {
		for i, index := range result.PendingIndexes {
			for _, home := range result.PendingIndexHomes[i] {
				if failure == nil {
					failure = s.backfillIndex(index, home)
				}
			}
			if err := s.finishIndex(index, failure == nil); sqlerr.HasCode(err, sqlerr.QueryCanceled) || sqlerr.HasCode(err, sqlerr.AdminShutdown) {
				return newLostResultsError(outcome, "the index is defined but incomplete: resume it with CREATE INDEX IF NOT EXISTS, or drop it")
			} else if failure == nil {
				failure = err
			}
		}
	}
	return failure
}

// finishIndex publishes or drops a building index. It outlasts any outage of the global log, because
// an error that means "not applied" would be false while the definition exists.
func (s *session) finishIndex(index txn.RelationID, publishes bool) error {
	// The index must be dropped after a cancel too. A second cancel ends the wait.
	s.startCall()
	for {
		_, err := s.runInternal("CALL domicile.finish_index($1, $2)", value.NewInt(int64(index)), value.NewBool(publishes))
		if !slices.ContainsFunc(transientCodes, func(code sqlerr.Code) bool { return sqlerr.HasCode(err, code) }) {
			return err
		}
		select {
		case <-time.After(pollInterval):
		case <-s.gateway.Stopped:
			return newShutdownError()
		}
	}
}

// transientCodes are the errors of a global write that a later attempt may not meet.
var transientCodes = []sqlerr.Code{sqlerr.HomeUnavailable, sqlerr.StatementCompletionUnknown, sqlerr.InsufficientResources}

func (s *session) backfillIndex(index txn.RelationID, home string) error {
	for cursor := value.Null; ; {
		result, err := s.runInternal("SELECT domicile.backfill_index($1, $2, $3)", value.NewInt(int64(index)), value.NewText(home), cursor)
		if sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
			// The index is dropped whatever the outcome of this step, whose ID would mislead the client.
			return sqlerr.New(sqlerr.HomeUnavailable, "home %q did not confirm a step of the index build", home)
		} else if err != nil {
			return err
		}
		if cursor = result.Rows[0][0]; cursor.IsNull() {
			return nil
		}
	}
}

// runInternal sequences one statement of the gateway's own, without a timeout.
func (s *session) runInternal(text string, arguments ...value.Value) (*sql.Result, error) {
	t, err := s.newInternalTransaction(sql.InternalCall{Text: text, Arguments: arguments})
	if err != nil {
		return nil, err
	}
	s.deadline = time.Time{}
	results, err := s.write(t)
	if err != nil {
		return nil, err
	}
	return results[0], nil
}
