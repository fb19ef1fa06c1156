package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// MissingClusterIDError reports that a node with data has not started while empty disks lack the cluster ID. They refuse its
// connections, so it cannot ask them for the key of its personal files, and it reports no log without that key.
type MissingClusterIDError struct {
	startingNodes []string
	plan          *RecoveryPlan
}

func (e *MissingClusterIDError) Error() string {
	return fmt.Sprintf("%s did not start within %v, and may wait for the key holders among %s, whose empty disks have no cluster ID",
		strings.Join(e.startingNodes, ", "), startTimeout, strings.Join(e.plan.nodesWithoutID, ", "))
}

// buildStartTimeoutError returns a MissingClusterIDError if the adoption of the cluster ID may let one of awaited start.
func (c *Client) buildStartTimeoutError(regions, awaited []string, reports []RecoveryReport) error {
	plan := &RecoveryPlan{AcceptedLoss: AcceptedLoss{Regions: regions}, cluster: c.cluster}
	plan.addParticipants(reports)
	isStartingWithID := func(r RecoveryReport) bool { return r.IsStarting && r.ClusterID != "" }
	if len(plan.Obstacles) == 0 && len(plan.nodesWithoutID) > 0 && slices.ContainsFunc(reports, isStartingWithID) {
		return &MissingClusterIDError{startingNodes: awaited, plan: plan}
	}
	return fmt.Errorf("%s did not start within %v; repeat the command to continue", strings.Join(awaited, ", "), startTimeout)
}

// AdoptClusterID gives the cluster ID to the empty disks of missing, and returns the plan that follows. It resumes no log.
func (c *Client) AdoptClusterID(ctx context.Context, missing *MissingClusterIDError) (*RecoveryPlan, error) {
	if err := c.prepareRecovery(ctx, missing.plan); errors.Is(err, errRefused) {
		return nil, err
	}
	return c.waitForPlan(ctx, missing.plan.Regions, missing.plan.participants)
}
