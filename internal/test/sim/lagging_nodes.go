package sim

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// injectLaggingNodes withholds the logs from a few nodes for a moment, and now and then restarts one. Their gateways
// keep serving, so sessions meet owners that are behind, blocked or without old versions.
func (s *simulation) injectLaggingNodes() {
	isLagging := map[txn.NodeID]bool{}
	for range s.random.IntN(4) {
		isLagging[s.pickNode().id] = true
	}
	s.network.isBlocked = func(m message.Message) bool { return m.Kind == message.SliceBatches && isLagging[m.To] }
	if s.random.IntN(16) == 0 {
		s.restartNodes([]txn.NodeID{s.pickNode().id}, s.drawDuration(300*time.Millisecond))
	}
	s.scheduleUnlessDraining(s.drawDuration(200*time.Millisecond), s.injectLaggingNodes)
}

// runSQLClient adds to the usual SQL load.
func (s *simulation) runSQLClient() {
	switch n, choice := s.pickNode(), s.random.IntN(100); {
	case choice < 60:
		s.startSQLRead(n)
	case choice < 98:
		s.startSQLWrite(n)
	default:
		// The gateway proves the absence of this many keys with one scan.
		texts := [...]string{
			`INSERT INTO jobs SELECT $1, id, 2, 0 FROM generate_series(100, 164) AS id`,
			`INSERT INTO jobs VALUES ($1, 130, 2, 0)`,
			`DELETE FROM jobs WHERE home = $1 AND id >= 100`,
		}
		n.startSQLTransaction(s.newSQLTransaction(s.buildCalls(texts[s.random.IntN(len(texts))], n.region)))
	}
	s.scheduleUnlessDraining(s.drawDuration(2*clientInterval), s.runSQLClient)
}
