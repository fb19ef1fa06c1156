package fault

import (
	"context"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const (
	// maxFileLimit is below the space that a log file preallocates, so the next segment cannot start.
	maxFileLimit = 200 << 10
	// pastRetentionDuration makes logs with a bound of 1 MiB drop batches beyond their excerpts.
	pastRetentionDuration = 30 * time.Second
)

// buildFullDisk fails the writes of a node, a zone or a region, the log's first. The nodes exit by
// themselves. The repair also restarts any that has not.
func buildFullDisk(t targets) Fault {
	selector, maxBytes := t.chooseScope(), t.random.Uint64N(maxFileLimit)
	kill := newKill(selector)
	return Fault{
		Description: fmt.Sprintf("fail the writes of %s beyond byte %d of a file", selector, maxBytes), Impaired: kill.Impaired, StopsNodes: true,
		Inject: func(_ context.Context, cluster *devcluster.Cluster) error {
			return cluster.LimitFileSize(selector, maxBytes)
		},
		Repair: newSequence(kill.Inject, kill.Repair),
	}
}

// buildCutPastRetention cuts off or stops a region until the logs no longer hold what it lacks.
func buildCutPastRetention(t targets) Fault {
	f := []Fault{newRegionCut(t.node.Region), newRegionCut(t.node.Region), newKill(t.node.Region)}[t.random.IntN(3)]
	f.Description, f.Inject, f.MustSettle = f.Description+" past the logs' retention", newSequence(f.Inject, newSleep(pastRetentionDuration)), true
	// The region holds no complete copy of the other homes until it has recovered.
	f.DamagesDisk = true
	return f
}
