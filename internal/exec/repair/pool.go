package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/log/sequencer"
)

const (
	minBatchBudget = 2 * time.Millisecond
	workerCount    = 4
	// requestsPerWorker makes a worker's share of a round take longer than its wake-up.
	requestsPerWorker = 8
)

// ComputeBatchBudget returns how long a leader that seals at sealInterval waits for the repairs of one batch, which delays every
// record of that batch. A busy node has larger batches and starts its workers later, and each missed repair is a replay in every zone.
func ComputeBatchBudget(sealInterval time.Duration) time.Duration {
	return max(minBatchBudget, sealInterval)
}

// Pool is a sequencer.Repairer that runs programs on its own goroutines, so that neither a compilation nor a slow
// program delays a batch beyond the budget.
type Pool struct {
	config    Config
	getBudget func() time.Duration
	rounds    chan *round
	// timer and isBudgetExhausted belong to the leader's goroutine.
	timer             *time.Timer
	isBudgetExhausted bool
}

// round is one call of RunRepairs, which its workers may outlast.
type round struct {
	requests                 []sequencer.RepairRequest
	repairs                  []atomic.Pointer[sequencer.Repair]
	nextIndex, finishedCount atomic.Int64
	finished                 chan struct{}
}

// NewPool returns a Pool that repairs nothing before Run. getBudget usually calls ComputeBatchBudget.
func NewPool(config Config, getBudget func() time.Duration) *Pool {
	return &Pool{config: config, getBudget: getBudget, rounds: make(chan *round, workerCount), timer: time.NewTimer(minBatchBudget)}
}

// Run returns when ctx has ended.
func (p *Pool) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for {
				select {
				case r := <-p.rounds:
					r.runRequests(&p.config)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	workers.Wait()
	return nil
}

func (r *round) runRequests(config *Config) {
	count := int64(len(r.requests))
	for index := r.nextIndex.Add(1) - 1; index < count; index = r.nextIndex.Add(1) - 1 {
		r.repairs[index].Store(config.RunRepair(&r.requests[index]))
		if r.finishedCount.Add(1) == count {
			close(r.finished)
		}
	}
}

// ResetBudget implements sequencer.Repairer.
func (p *Pool) ResetBudget() {
	p.timer.Reset(p.getBudget())
	p.isBudgetExhausted = false
}

// IsBudgetExhausted implements sequencer.Repairer.
func (p *Pool) IsBudgetExhausted() bool { return p.isBudgetExhausted }

// RunRepairs implements sequencer.Repairer.
func (p *Pool) RunRepairs(requests []sequencer.RepairRequest) []*sequencer.Repair {
	repairs := make([]*sequencer.Repair, len(requests))
	if p.isBudgetExhausted || len(requests) == 0 {
		return repairs
	}
	r := &round{requests: requests, repairs: make([]atomic.Pointer[sequencer.Repair], len(requests)), finished: make(chan struct{})}
	for remainingCount := min(1+len(requests)/requestsPerWorker, workerCount); !p.isBudgetExhausted && r.finishedCount.Load() < int64(len(requests)); {
		rounds := p.rounds
		if remainingCount == 0 {
			rounds = nil
		}
		select {
		case rounds <- r:
			remainingCount--
		case <-r.finished:
		case <-p.timer.C:
			p.isBudgetExhausted = true
			r.nextIndex.Store(int64(len(requests)))
		}
	}
	for i := range repairs {
		repairs[i] = r.repairs[i].Load()
	}
	return repairs
}
