package logserver

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
)

const (
	// minStallBytes is the size from which a message can hold up heartbeats noticeably.
	minStallBytes = 4 << 20
	// stallPerMiB allows for the copies of a record that the event loop makes for the log, for the
	// followers and for the subscribers, and for heartbeats that wait behind them on a link.
	stallPerMiB = 40 * time.Millisecond
)

// announceStall keeps a large record from causing an election. All groups share the event loop, so it
// concerns every group that this node leads.
func (s *Server) announceStall(m message.Message) {
	if byteCount := len(m.Public) + len(m.Personal); byteCount >= minStallBytes {
		for _, r := range s.replicas {
			r.log.AnnounceStall(stallPerMiB * time.Duration(byteCount>>20))
		}
	}
}
