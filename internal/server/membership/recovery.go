package membership

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
)

// RecoveryPath is where the HTTP port of a node serves its ReplicaReports, and takes an AcceptedLoss.
const RecoveryPath = "/recovery"

// ReplicaReport describes one log replica to `domicile recover`. Nodes are named by their process.
type ReplicaReport struct {
	Node   string `json:"node"`
	Region string `json:"region"`
	// Home and Partition name the stream. A regional replica in another region than Home is a mirror.
	Home          string   `json:"home"`
	Partition     int      `json:"partition"`
	IsCrossRegion bool     `json:"cross_region"`
	Voters        []string `json:"voters"`
	IsRejoining   bool     `json:"rejoining"`
	HasLeader     bool     `json:"has_leader"`
	// End is the seal of the last batch, committed or not.
	End txn.Seal `json:"end"`
	// CheckpointsBeyondEnd lists the nodes whose checkpoint includes a later batch.
	CheckpointsBeyondEnd []string `json:"checkpoints_beyond_end"`
}

// AcceptedLoss is an operator's decision that the logs of Regions, and the cross-region logs, continue from
// the longest copy on the nodes other than AbandonedNodes.
type AcceptedLoss struct {
	Regions        []string `json:"regions"`
	AbandonedNodes []string `json:"abandoned_nodes"`
}

// RecoveryHost is the process whose replicas RecoveryPath serves.
type RecoveryHost interface {
	ListReplicas() ([]ReplicaReport, error)
	AcceptLoss(AcceptedLoss)
}

// RegisterRecoveryHandlers adds RecoveryPath to mux.
func RegisterRecoveryHandlers(mux *http.ServeMux, host RecoveryHost) {
	serveReplicas := func(w http.ResponseWriter, _ *http.Request) {
		replicas, err := host.ListReplicas()
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		serveJSON(w, replicas)
	}
	mux.HandleFunc("GET "+RecoveryPath, serveReplicas)
	mux.HandleFunc("POST "+RecoveryPath, newPostHandler(func(_ context.Context, loss AcceptedLoss) error {
		if len(loss.Regions) == 0 {
			return errors.New("regions is empty")
		}
		host.AcceptLoss(loss)
		return nil
	}, serveReplicas))
}

// callRecoveryPath calls nodes concurrently. It returns the replicas of those that answer, and the errors of the others.
func (c *Client) callRecoveryPath(ctx context.Context, nodes []config.Node, method string, body []byte) ([]ReplicaReport, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	reports, errs := make([][]ReplicaReport, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() { errs[i] = c.callPath(ctx, node, method, RecoveryPath, body, &reports[i]) })
	}
	calls.Wait()
	return slices.Concat(reports...), errors.Join(errs...)
}

// PlanRecovery asks every node for its replicas, and changes nothing.
func (c *Client) PlanRecovery(ctx context.Context, regions []string) (*RecoveryPlan, error) {
	for _, region := range regions {
		if !slices.Contains(c.cluster.Regions, region) {
			return nil, fmt.Errorf("unknown region %q, expected one of %q", region, c.cluster.Regions)
		}
	}
	replicas, err := c.callRecoveryPath(ctx, c.cluster.Nodes, http.MethodGet, nil)
	if len(replicas) == 0 || errors.Is(err, errRefused) {
		return nil, fmt.Errorf("list the log replicas: %w", err)
	}
	return buildRecoveryPlan(c.cluster, regions, replicas), nil
}

// ApplyRecovery sends plan to its participants, and waits until the regional logs of its regions have resumed.
func (c *Client) ApplyRecovery(ctx context.Context, plan *RecoveryPlan) error {
	replicas, err := c.callRecoveryPath(ctx, plan.participants, http.MethodPost, encodeJSON(plan.AcceptedLoss))
	for err == nil {
		if !slices.ContainsFunc(replicas, func(r ReplicaReport) bool { return plan.isRegional(r) && (r.IsRejoining || !r.HasLeader) }) {
			return nil
		}
		c.reportProgress("waiting for the log replicas to elect leaders and catch up")
		time.Sleep(clientPollInterval)
		replicas, err = c.callRecoveryPath(ctx, plan.participants, http.MethodGet, nil)
	}
	return fmt.Errorf("%w; repeat the command to continue", err)
}
