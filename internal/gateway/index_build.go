package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sqlerr"
	"github.com/domicile-db/domicile/internal/txn"
)

// buildIndexes completes the indexes that committed DDL left building. Writers maintain such an index
// from its era on, so indexing the existing rows in later transactions makes it whole. An index that
// cannot be completed is dropped.
func (s *session) buildIndexes(results []*sql.Result) error {
	var failure error
	for _, result := range results {
		for i, index := range result.PendingIndexes {
			for _, home := range result.PendingIndexHomes[i] {
				if failure == nil {
					failure = s.backfillIndex(index, home)
				}
			}
			// The index must be dropped after a cancel too.
			s.startCall()
			_, err := s.runInternal("CALL domicile.finish_index($1, $2)", value.NewInt(int64(index)), value.NewBool(failure == nil))
			if failure == nil {
				failure = err
			}
		}
	}
	return failure
}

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
