package executor

import (
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/changelog"
)

// recordGlobalChanges follows the start of the Executor, and each new era.
func (s *logSubscriber) recordGlobalChanges() {
	changes, era := s.shards.Changes, s.history.GetNewestEra()
	switch {
	case changes.Output == nil:
		return
	case changes.Select(s.history.GetSnapshot(era)).Homes == 0:
		changes.Output(changelog.NewStopBatch(txn.Global))
		s.globalRecorder = nil
		return
	case s.globalRecorder == nil:
		s.globalRecorder = changelog.NewRecorder(txn.Global, changelog.GetEraEnd(era), placement.GetAllBuckets(), changes.Output)
	default:
		s.history.VisitNewestChanges(func(position txn.Position, write workspace.Write, previous row.Row) {
			s.globalRecorder.RecordChange(&changelog.Change{Position: position, Key: write.Key, Row: write.Row, Previous: previous})
		})
	}
	s.globalRecorder.Advance(changelog.GetEraEnd(era))
	s.globalRecorder.Flush()
}
