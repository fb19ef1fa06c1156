package workload

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// loadPool runs the transactions of a group of riders at an owner of its first rider, so that their reads are local.
type loadPool struct {
	target      *Target
	regionIndex int
	// routes is nil if the owners are unknown.
	routes *regionRoutes
	token  string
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

func (p *loadPool) selectSession(worker int, riderID int64) *session {
	gatewayIndex := worker
	if p.routes != nil {
		owners := p.routes.ownerSets[p.routes.findOwnerSet(riderID)]
		gatewayIndex = owners[(worker+p.target.DriverIndex)%len(owners)]
	}
	if p.sessions[worker][gatewayIndex] == nil {
		p.sessions[worker][gatewayIndex] = newSession(p.target, p.regionIndex, gatewayIndex, p.token)
	}
	return p.sessions[worker][gatewayIndex]
}

// visitGroups calls visit for each of groups, on this driver's share of sessionCount workers.
func (p *loadPool) visitGroups(ctx context.Context, groups [][]int64, sessionCount int, visit func(context.Context, *session, []int64) error) error {
	var nextIndex atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	workerCount := min(1+(sessionCount-1)/p.target.DriverCount, len(groups))
	for len(p.sessions) < workerCount {
		p.sessions = append(p.sessions, map[int]*session{})
	}
	for worker := range workerCount {
		workers.Go(func() error {
			for index := nextIndex.Add(1) - 1; index < int64(len(groups)); index = nextIndex.Add(1) - 1 {
				if err := visit(ctx, p.selectSession(worker, groups[index][0]), groups[index]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}
