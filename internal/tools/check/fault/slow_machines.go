package fault

import (
	"context"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func buildSlowNode(t targets) Fault {
	return Fault{
		Description: fmt.Sprintf("stop %s for %d ms of every 100", t.node.Name, devcluster.DefaultPausePercent), Impaired: []string{t.node.Name}, Repair: healCluster,
		Inject: func(ctx context.Context, cluster *devcluster.Cluster) error {
			return cluster.Throttle(ctx, t.node.Name, devcluster.DefaultPausePercent)
		},
	}
}

func buildSlowDisk(t targets) Fault {
	delay := drawDuration(t.random, 20*time.Millisecond, 500*time.Millisecond)
	return Fault{
		Description: fmt.Sprintf("delay the syncs of %s by %v", t.node.Name, delay), Impaired: []string{t.node.Name}, Repair: healCluster,
		Inject: func(ctx context.Context, cluster *devcluster.Cluster) error {
			return cluster.DelaySyncs(ctx, t.node.Name, delay)
		},
	}
}

func buildLossyLink(t targets) Fault {
	lossPercent := []float64{0.1, 1, 10}[t.random.IntN(3)]
	return Fault{
		Description: fmt.Sprintf("lose %v%% of the packets of %s", lossPercent, t.node.Name), Impaired: []string{t.node.Name}, Repair: healCluster,
		Inject: func(ctx context.Context, cluster *devcluster.Cluster) error {
			return cluster.LosePackets(ctx, t.node.Name, lossPercent)
		},
	}
}
