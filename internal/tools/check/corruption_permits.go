package check

import (
	"os"
	"regexp"
	"time"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// publicationDelay allows for the time between a node's log line and its gateway's learning of the change.
const publicationDelay = 100 * time.Millisecond

// maxRepairDuration bounds a permit, so that a slow repair is still a violation.
const maxRepairDuration = 15 * time.Second

// repairPattern matches a node's log from its discovery of a corrupt file to the end of the repair.
var repairPattern = regexp.MustCompile(`(?m)^time=(\S+) level=WARN msg="this node needs a snapshot.* cause=.*corrupt.*\n(?:.*\n)*?time=(\S+) level=INFO msg="this node has caught up"`)

// corruption is a file that was corrupted. Its node may first read the damaged block long after the fault has ended.
type corruption struct {
	selectors  []string
	injectedAt time.Time
}

// permitRepairs lets the node of each corruption return 57P03 during one later repair that its log reports.
func (r *run) permitRepairs() error {
	origin := time.Now().Add(-r.workload.ReadClock())
	for _, c := range r.corruptions {
		for _, node := range r.manifest.Nodes {
			if !isSelected(node, c.selectors) {
				continue
			}
			log, err := os.ReadFile(node.LogFile)
			if err != nil {
				return err
			}
			start, end, isFound := findRepair(string(log), c.injectedAt)
			if isFound {
				r.permits = append(r.permits, history.ErrorPermit{
					Code: codeCatchingUp, Node: node.Name, Start: start.Sub(origin), End: start.Sub(origin) + min(end.Sub(start)+publicationDelay, maxRepairDuration),
				})
			}
		}
	}
	return nil
}

// findRepair returns the first completed repair in log that began after injectedAt.
func findRepair(log string, injectedAt time.Time) (start, end time.Time, isFound bool) {
	for _, match := range repairPattern.FindAllStringSubmatch(log, -1) {
		start, startError := time.Parse(time.RFC3339, match[1])
		end, endError := time.Parse(time.RFC3339, match[2])
		if startError == nil && endError == nil && start.After(injectedAt) {
			return start, end, true
		}
	}
	return time.Time{}, time.Time{}, false
}
