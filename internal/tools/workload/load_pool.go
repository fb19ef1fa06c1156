package workload

import (
	"cmp"
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
)

// loadPool runs each insertion at an owner of its first row, so that the reads of a group of riders are local.
type loadPool struct {
	target      *Target
	regionIndex int
	// routes is nil if the owners are unknown.
	routes *regionRoutes
	token  string
	insert func(context.Context, *session, insertion) error
	// sessions holds those of each worker, by gateway index.
	sessions []map[int]*session
}

func (p *loadPool) close() {
	for _, sessions := range p.sessions {
		for _, s := range sessions {
			s.close()
		}
	}
}

func (p *loadPool) selectSession(worker int, partitionValue int64) *session {
	gatewayIndex := worker
	if p.routes != nil {
		owners := p.routes.ownerSets[p.routes.findOwnerSet(partitionValue)]
		gatewayIndex = owners[(worker+p.target.DriverIndex)%len(owners)]
	}
	if p.sessions[worker][gatewayIndex] == nil {
		p.sessions[worker][gatewayIndex] = newSession(p.target, p.regionIndex, gatewayIndex, p.token)
	}
	return p.sessions[worker][gatewayIndex]
}

// runInsertions uses this driver's share of sessionCount workers. The second field of a row is its partition value.
func (p *loadPool) runInsertions(ctx context.Context, sessionCount int, insertions iter.Seq[insertion]) error {
	workers, ctx := errgroup.WithContext(ctx)
	workerCount := 1 + (sessionCount-1)/p.target.DriverCount
	idleWorkers := make(chan int, workerCount)
	for worker := range workerCount {
		if idleWorkers <- worker; worker == len(p.sessions) {
			p.sessions = append(p.sessions, map[int]*session{})
		}
	}
	for next := range insertions {
		if len(next.rows) == 0 {
			continue
		}
		select {
		case worker := <-idleWorkers:
			s := p.selectSession(worker, next.rows[0][1].(int64))
			workers.Go(func() error {
				err := p.insert(ctx, s, next)
				if err == nil {
					idleWorkers <- worker
				}
				return err
			})
		case <-ctx.Done():
			return cmp.Or(workers.Wait(), context.Cause(ctx))
		}
	}
	return workers.Wait()
}
