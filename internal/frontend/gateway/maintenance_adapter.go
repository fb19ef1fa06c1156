package gateway

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
	"github.com/domicile-db/domicile/internal/frontend/maintenance"
	"github.com/domicile-db/domicile/internal/sql"
)

// NewMaintenanceWorker returns the node's maintenance.Worker, without its IsPurgedFromBackups. Config.Purge must be set.
func (g *Gateway) NewMaintenanceWorker(expiredRows prometheus.Counter) *maintenance.Worker {
	return &maintenance.Worker{
		Gateway: maintenanceGateway{g}, Region: g.region, World: g.Topology.GetWorld(), Executor: g.Executor, Purge: g.Purge,
		ExpiredRows: expiredRows, IdempotencyKeyLifetime: g.IdempotencyKeyLifetime, Logger: g.Logger,
	}
}

// maintenanceGateway implements maintenance.Gateway.
type maintenanceGateway struct{ *Gateway }

func (g maintenanceGateway) ReadTimeBounds() (earlier, later txn.Time) { return g.readTimeBounds() }

func (g maintenanceGateway) ReadInstant() advisorylock.Instant { return g.readInstant() }

func (g maintenanceGateway) IsRestoring() bool { return g.isRestoring() }

func (g maintenanceGateway) ScanOwnBuckets(ctx context.Context, span txn.Span, visit func([]shard.KeyVersion) error) error {
	return g.scanOwnBuckets(ctx, span, visit)
}

func (g maintenanceGateway) GuessFirstRow(span txn.Span) (shard.ReadResult, error) {
	request := shard.ReadRequest{Span: span, Mode: shard.ReadGuessing, Limit: 1}
	return (&source{session: g.startInternalSession()}).readPage(g.getOwner(&request), &request)
}

func (g maintenanceGateway) WriteInternal(token txn.Position, calls ...sql.InternalCall) (txn.Position, error) {
	_, position, err := g.queryInternal(token, internalTimeout, calls...)
	return position, err
}

func (g maintenanceGateway) PublishQueuedResets(counterIDs []int64) error {
	_, err := g.publishQueuedResets(txn.Position{}, counterIDs)
	return err
}
