package purge

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestMissedDeadlineOutlastsItsErasure(t *testing.T) {
	tracker, erasedAt := Tracker{config: Config{Deadline: Deadline(time.Minute), Logger: slog.New(slog.DiscardHandler)}}, txn.Time(1)
	tracker.warnedAt = erasedAt.Add(2 * time.Minute)
	tracker.RecordBacklog(erasedAt.Add(time.Second), Backlog{Count: 1, OldestAt: erasedAt, IsComplete: true})
	tracker.RecordBacklog(erasedAt.Add(2*time.Minute), Backlog{Count: 1, OldestAt: erasedAt})
	require.Zero(t, tracker.GetBacklog().OverdueAt)
	tracker.RecordBacklog(erasedAt.Add(2*time.Minute), Backlog{Count: 1, OldestAt: erasedAt, IsComplete: true})
	tracker.RecordBacklog(erasedAt.Add(time.Hour), Backlog{})
	require.Equal(t, Backlog{OverdueAt: erasedAt.Add(2 * time.Minute), OverdueAge: 2 * time.Minute}, tracker.GetBacklog())
}
