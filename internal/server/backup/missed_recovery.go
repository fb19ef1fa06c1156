package backup

import (
	"context"
	"os"
	"path/filepath"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/filesync"
)

// A node that was down during a recovery has had no NoteRecovery, but the others may yet repeat lost erasures. So it withholds
// personal values too, until the ledger has none that the rows lack.

// historyFileName is in Config.DataDirectory. It has the last result of GetHistoryID whose recovery the node has seen or checked.
const historyFileName = "backup-history"

func (a *Agent) getHistoryPath() string { return filepath.Join(a.DataDirectory, historyFileName) }

func (a *Agent) loadKnownHistory() {
	if a.Path != "" {
		content, _ := os.ReadFile(a.getHistoryPath()) // an unreadable file only repeats the check
		a.recovery.startHistoryID.Store(new(string(content)))
	}
}

// hasMissedRecovery is false once followHistory has completed its check.
func (a *Agent) hasMissedRecovery() bool {
	known := a.recovery.startHistoryID.Load()
	return known != nil && clusterversion.GetActive() >= 5 && a.GetHistoryID() != *known && a.GetHistoryID() != a.GetClusterID()
}

// followHistory runs until ctx ends.
func (a *Agent) followHistory(ctx context.Context) {
	var storedID string
	for pause := pollInterval; a.Path != "" && clock.SleepUnlessDone(ctx, pause); {
		if !a.Runner.IsCaughtUp() {
			continue
		}
		if pause = recoveryCheckInterval; a.hasMissedRecovery() {
			if listing, err := callUnlessObsolete(ctx, nil, a.listBackups); err != nil || a.mayHaveLostErasures(ctx, listing) {
				continue
			}
		}
		a.recovery.startHistoryID.Store(nil)
		if id := a.GetHistoryID(); id != storedID && id != a.GetClusterID() && filesync.ReplaceFile(a.getHistoryPath(), []byte(id), 0o600) == nil {
			storedID = id
		}
	}
}
