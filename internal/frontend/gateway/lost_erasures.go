package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// After a recovery, the nodes repeat the erasures that only the ledger of the backups has. Until then a client may neither read a
// personal value, which may be erased, nor write one, which the repetition would erase.

// repetitionTimeout covers the first check of the backups after a recovery.
const repetitionTimeout = 20 * time.Second

func (g *Gateway) isRepeatingErasures() bool {
	return g.IsRepeatingErasures != nil && g.IsRepeatingErasures()
}

// awaitRepetitions returns at once in the gateway's own sessions, one of which sends the repetitions.
func (s *session) awaitRepetitions() error {
	g := s.gateway
	if !g.isRepeatingErasures() || !s.isClient && !s.runsDeferredCall {
		return nil
	}
	return s.poll(func() bool { return !g.isRepeatingErasures() }, func(waited time.Duration) error {
		if waited < s.limitTimeout(repetitionTimeout) {
			return nil
		}
		return sqlerr.New(sqlerr.HomeUnavailable, "after 'domicile recover', the personal values of region %q wait until the erasures of its backups are repeated",
			g.Topology.GetHomeName(g.region)).WithHint("Run 'domicile backup list'. Mount the backups again, or delete them.")
	})
}

// awaitRepetitions also discards an erasure barrier that may precede them.
func (src *source) awaitRepetitions() error {
	if src.snapshot != nil {
		src.snapshot.hasBarrier = false
	}
	return src.session.awaitRepetitions()
}
