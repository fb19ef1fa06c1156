package gateway

import (
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/frontend/forwarding"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// NewForwardingServer returns the server for the statements that other gateways forward to this node.
func (g *Gateway) NewForwardingServer(send message.Sender, schedule func(job func())) *forwarding.Server {
	return forwarding.NewServer(forwarding.Config{Executions: g.executions, Send: send, Schedule: schedule, Now: g.Now})
}

func (g *Gateway) newExecutionPool() *forwarding.ExecutionPool {
	return &forwarding.ExecutionPool{
		Self: g.Self, Topology: g.Topology, Engine: g.Engine, Shards: g.Executor,
		FindEra: func(number txn.Era) (*catalog.Catalog, *globallog.Snapshot) {
			if era := g.findEra(number); era != nil {
				return era.catalog, era.global
			}
			return nil, nil
		},
	}
}

// findEra returns nil unless this node has the state of the era now.
func (g *Gateway) findEra(number txn.Era) *eraState {
	if cached := g.newestEra.Load(); cached != nil && cached.number == number {
		return cached
	}
	if g.getNewestEra() < number {
		return nil
	}
	era, _ := g.loadDeliveredEra(number)
	return era
}
