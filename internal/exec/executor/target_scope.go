package executor

import (
	"cmp"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
)

// mirrorQuorumTimeout is how long a starting node waits for the region's mirrors while its own home's log answers.
const mirrorQuorumTimeout = 5 * time.Second

// targetScope selects the homes with which a node must catch up. The mirrors are on other nodes than the home's log, and
// can lack a quorum while that has one. The node then catches up with its own home only. No result depends on that choice,
// because each read of another home waits for the position that its own mode requires.
type targetScope struct {
	// isOwnHomeOnly applies to one request, after one for all homes has failed.
	isOwnHomeOnly bool
	// mirrorsSilentSince is when the home's log first answered without the mirrors, or 0.
	mirrorsSilentSince txn.Time
	// mark, unless nil, precedes the unanswered requests for all homes. Over slow links, only a repeated request gets a round's result.
	mark *uint64
}

// selectMark returns the argument of readclient.Client.RequestIndexSince for the next request.
func (s *targetScope) selectMark(current uint64) uint64 {
	if s.isOwnHomeOnly {
		return current
	}
	s.mark = cmp.Or(s.mark, &current)
	return *s.mark
}

func (s *targetScope) selectHomes(topology *placement.Topology, region txn.Home) txn.HomeSet {
	if s.isOwnHomeOnly {
		return txn.NewHomeSet(region)
	}
	return topology.GetHomes()
}

// acceptIndex takes the reply for the result of selectHomes, and returns the target, or nil if there is none.
func (s *targetScope) acceptIndex(now txn.Time, index readclient.ReadIndex) readclient.ReadIndex {
	switch {
	case !s.isOwnHomeOnly && index == nil:
		s.isOwnHomeOnly = true
	case !s.isOwnHomeOnly:
		*s = targetScope{}
	case index == nil:
		*s = targetScope{mark: s.mark}
	default:
		*s = targetScope{mirrorsSilentSince: cmp.Or(s.mirrorsSilentSince, now), mark: s.mark}
		if !now.HasElapsed(s.mirrorsSilentSince, mirrorQuorumTimeout) {
			return nil
		}
	}
	return index
}
