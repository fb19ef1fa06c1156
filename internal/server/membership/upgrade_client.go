package membership

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/server/config"
)

// GetUpgradeStatus returns the view of the first node that reaches a majority of the members, or else of the last that answers.
func (c *Client) GetUpgradeStatus(ctx context.Context) (*UpgradeStatus, error) {
	_, status, err := c.findUpgradeCoordinator(ctx)
	return status, err
}

// FinalizeUpgrade asks for the highest version that this build or any member supports, and returns the status afterwards.
func (c *Client) FinalizeUpgrade(ctx context.Context) (*UpgradeStatus, error) {
	node, _, err := c.findUpgradeCoordinator(ctx)
	if err != nil {
		return nil, err
	}
	status := new(UpgradeStatus)
	if err := c.callPath(ctx, node, http.MethodPost, UpgradePath, encodeJSON(Finalization{MinVersion: clusterversion.Max}), status); err != nil {
		return nil, err
	}
	return status, nil
}

// findUpgradeCoordinator asks one node of each region at most, since the others are likely to be behind the same cut.
func (c *Client) findUpgradeCoordinator(ctx context.Context) (coordinator config.Node, status *UpgradeStatus, _ error) {
	err, hasAnswered := errors.New("the cluster file lists none"), map[string]bool{}
	for _, node := range c.cluster.Nodes {
		if hasAnswered[node.Region] {
			continue
		}
		probeCtx, cancel := context.WithTimeout(ctx, statusTimeout)
		received := new(UpgradeStatus)
		err = c.callPath(probeCtx, node, http.MethodGet, UpgradePath, nil, received)
		if cancel(); err != nil {
			continue
		}
		if coordinator, status, hasAnswered[node.Region] = node, received, true; status.hasMajority() {
			break
		}
	}
	if status == nil {
		return config.Node{}, nil, fmt.Errorf("no node answers: %w", err)
	}
	return coordinator, status, nil
}

func (s *UpgradeStatus) hasMajority() bool {
	answerCount := 0
	for _, member := range s.Members {
		if member.Build != nil {
			answerCount++
		}
	}
	return 2*answerCount > len(s.Members)
}
