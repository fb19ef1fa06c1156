package stagebench

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

// reportInterval exceeds the latency of every attempt.
const reportInterval = 500 * time.Millisecond

// originSerials numbers the records of all gateways. Its slices are indexed by node.
type originSerials struct {
	topology *placement.Topology
	last     []atomic.Uint64
	// sampled is last at the latest multiple of reportInterval, and reported at the one before.
	sampled, reported []uint64
}

func newOriginSerials(topology *placement.Topology) *originSerials {
	length := topology.GetNodeCount() + 1
	return &originSerials{topology, make([]atomic.Uint64, length), make([]uint64, length), make([]uint64, length)}
}

// allocateID returns the ID and txn.Record.Reported of a record of a random gateway of region. It may be called concurrently.
func (o *originSerials) allocateID(region txn.Home) (txn.ID, txn.SerialRange) {
	nodes := o.topology.ListZoneNodes(region, rand.IntN(placement.ZonesPerRegion))
	origin := nodes[rand.IntN(len(nodes))]
	return txn.ID{Origin: origin, Serial: o.last[origin].Add(1)}, txn.SerialRange{Start: 1, End: o.reported[origin] + 1}
}

func (o *originSerials) advanceReported(now txn.Time) {
	for origin := 0; origin < len(o.last) && now.Sub(simulationStart)%reportInterval == 0; origin++ {
		o.reported[origin], o.sampled[origin] = o.sampled[origin], o.last[origin].Load()
	}
}

// simulatedClient is one driver of the workload, with the dry runs of its calls. Different clients run in parallel.
type simulatedClient struct {
	simulation   *simulation
	runner       dryRunner
	generateCall func() (workload.Call, bool)
	// credit is the fraction of a call that is due.
	rate, credit float64
	// queue holds calls to submit besides those of generateCall.
	queue []workload.Call
	// The last newCount of unanswered have not been sent.
	unanswered []*attempt
	newCount   int
}

func (c *simulatedClient) isIdle() bool { return len(c.queue)+len(c.unanswered) == 0 }

// run takes the answers that have arrived, and starts the retries and the calls of the next duration.
func (c *simulatedClient) run(duration time.Duration, isOffering bool) error {
	s, calls := c.simulation, c.queue
	c.queue = nil
	var retries []workload.Call
	c.unanswered = slices.DeleteFunc(c.unanswered, func(a *attempt) bool {
		switch {
		case a.answeredAt == 0 || a.answeredAt > s.now:
			return false
		case !a.isCommitted:
			retries = append(retries, a.call)
		case a.call.Finish != nil:
			a.call.Finish(a.result)
		}
		return true
	})
	if isOffering {
		c.credit += c.rate * duration.Seconds()
	}
	for ; c.credit >= 1; c.credit-- {
		if call, exists := c.generateCall(); exists {
			calls = append(calls, call)
		}
	}
	c.newCount = len(calls) + len(retries)
	for i, call := range append(calls, retries...) {
		a, mode := &attempt{call: call, sentAt: s.now.Add(rand.N(duration))}, sql.Reconnaissance
		if i >= len(calls) {
			mode = sql.ReconnaissanceAllBranches
		}
		a.record.ID, a.record.Reported = s.origins.allocateID(txn.Home(call.Region))
		if err := c.runner.completeAttempt(a, s.homes[call.Region].frontier, mode); err != nil {
			c.newCount = 0
			return err
		}
		c.unanswered = append(c.unanswered, a)
	}
	return nil
}

// takeNewAttempts returns those of the last run.
func (c *simulatedClient) takeNewAttempts() []*attempt {
	return c.unanswered[len(c.unanswered)-c.newCount:]
}
