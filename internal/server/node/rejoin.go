package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/server/membership"
)

const (
	// rejoinCheckInterval exceeds an ordinary verification, which is not logged.
	rejoinCheckInterval = 3 * time.Second
	// rejoinLogInterval is the time after which an unchanged reason is logged again.
	rejoinLogInterval = 30 * time.Second
)

// rejoinReasons describes the rejoining replicas of each phase.
var rejoinReasons = [...]string{
	raftlog.PhaseVerifying:  "have not verified that the disk is current",
	raftlog.PhaseTrailing:   "may lack entries that they have acknowledged",
	raftlog.PhaseFencing:    "have lost data",
	raftlog.PhaseCatchingUp: "are copying the data that they have lost",
	raftlog.PhaseActive:     "cannot release the exclusion of a peer",
}

// prepareMarkPath returns "" if the machine cannot keep a mark.
func (n *node) prepareMarkPath() string {
	path, err := membership.PrepareMarkPath(n.own, n.self)
	if err != nil {
		// An earlier mark would go on matching the files as they are now.
		n.logger.Warn("cannot keep a mark, so each start verifies the disk as after a reboot", "error", errors.Join(err, membership.RemoveMarks(n.own)))
	}
	return path
}

// checkReplicasActive returns why some log replicas do not vote, and what they wait for, or nil.
func (n *node) checkReplicasActive(includesCrossRegion bool) error {
	var counts [len(rejoinReasons)]int
	var awaitedNames [len(rejoinReasons)][]string
	status := n.logs.GetStatus()
	for _, replica := range status.Replicas {
		if replica.IsRejoining(includesCrossRegion) {
			counts[replica.Phase]++
			for _, peer := range replica.AwaitedPeers {
				awaitedNames[replica.Phase] = append(awaitedNames[replica.Phase], n.host.formatNodeName(peer))
			}
		}
	}
	var reasons []string
	for phase, names := range awaitedNames {
		slices.Sort(names)
		reason := fmt.Sprint(counts[phase], " ", rejoinReasons[phase])
		if len(names) > 0 {
			reason += " and wait for " + strings.Join(slices.Compact(names), ", ")
		}
		if counts[phase] > 0 {
			reasons = append(reasons, reason)
		}
	}
	if reasons == nil {
		return nil
	}
	return fmt.Errorf("%d log replicas are rejoining: %s", status.CountRejoiningReplicas(includesCrossRegion), strings.Join(reasons, "; "))
}

// logRejoinWaits logs the result of checkReplicasActive while that keeps failing, until ctx ends.
func (n *node) logRejoinWaits(ctx context.Context) error {
	var loggedReason string
	var loggedAt time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(rejoinCheckInterval):
		}
		err := n.checkReplicasActive(true)
		if err != nil && (err.Error() != loggedReason || time.Since(loggedAt) >= rejoinLogInterval) {
			loggedReason, loggedAt = err.Error(), time.Now()
			n.logger.Warn("log replicas do not vote yet; if the nodes that they wait for cannot return, see 'domicile recover'", "reason", err)
		}
	}
}
