package coordinator

import (
	"context"
	"fmt"

	"github.com/domicile-db/domicile/internal/server/backup"
)

// mayHaveLaterKeys reports whether only the nodes can tell if b, which may be of lineage, has keys that follow a restored position.
func (b *Backup) mayHaveLaterKeys(lineage string) bool {
	return !b.IsDeleted && (b.ID == "" || b.Lineage == lineage && b.IsContinuous)
}

// findSequenceBounds sets request.SequenceBounds from request.Newer. The keys in a damaged file are lost, so that only causes
// a warning. Any other unreadable backup is an error, unless ignoresUnreadable is set.
func (c *Cluster) findSequenceBounds(ctx context.Context, regions clientSet, request *backup.Request, ignoresUnreadable bool) error {
	if len(request.Newer) == 0 {
		return nil
	}
	responses, err := c.runJobs(ctx, regions, backup.FindSequenceBounds, request, "reading newer backups")
	for i, response := range responses {
		request.SequenceBounds = append(request.SequenceBounds, response.SequenceBounds...)
		for _, name := range response.ExhaustedSequences {
			if c.Progress != nil {
				fmt.Fprintf(c.Progress, "warning: later commits have used all values of sequence %s in region %s, so restart it or raise its limit\n", name, regions[i].Region)
			}
		}
		for _, unreadable := range response.UnreadableBackups {
			description := fmt.Sprintf("region %s cannot read all of backup %q, so sequences may repeat its keys: %s", regions[i].Region, unreadable.Name, unreadable.Error)
			if !unreadable.IsDamaged && !ignoresUnreadable {
				return fmt.Errorf("%s\nmake it readable, or repeat with --ignore-unreadable-backups and advance the sequences with setval before clients connect", description)
			} else if c.Progress != nil {
				fmt.Fprintln(c.Progress, "warning:", description)
				if !unreadable.IsDamaged {
					fmt.Fprintf(c.Progress, "warning: after a take-over, erasures stay pending until backup %q is readable or deleted\n", unreadable.Name)
				}
			}
		}
	}
	return err
}
