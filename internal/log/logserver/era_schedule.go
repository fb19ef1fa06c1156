package logserver

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The executors schedule eras, so that a home log enters none that its region cannot execute yet. While all of them await
// snapshots, the replicas of the global log's mirror do so instead: other regions need the home's seals in the new era.

// eraScheduleTimeout is how long a replica of that mirror must have received no schedule. It also exceeds the executors'
// postponement of a late era.
const eraScheduleTimeout = time.Second

type eraScheduleState struct {
	checkedAt txn.Time
	// mirroredStart is the seal of the global log's mirror at checkedAt.
	mirroredStart txn.Seal
	// hasReceivedSchedule is set if an EraSchedule has arrived since checkedAt.
	hasReceivedSchedule bool
}

// BroadcastEraSchedule sends starts to each node of region that has a replica of its home's log or of the global log's mirror.
func BroadcastEraSchedule(topology *placement.Topology, region txn.Home, starts []txn.Seal, send message.Sender) {
	var recipients []txn.NodeID
	for _, stream := range topology.ListStreams() {
		if stream.Home == region || stream == txn.GlobalStream {
			recipients = append(recipients, topology.ListReplicas(region, stream)...)
		}
	}
	slices.Sort(recipients)
	for _, recipient := range slices.Compact(recipients) {
		send(NewEraSchedule(recipient, starts))
	}
}

func (s *Server) tickEraSchedule(now txn.Time) {
	previous := s.eraSchedule
	if !now.HasElapsed(previous.checkedAt, eraScheduleTimeout) {
		return
	}
	s.eraSchedule = eraScheduleState{checkedAt: now}
	if r := s.findReplica(newGroupID(txn.GlobalStream, false)); r != nil && r.log.IsHistoryConfirmed() {
		s.eraSchedule.mirroredStart = r.log.GetTail().Seal
	}
	if !previous.hasReceivedSchedule && previous.mirroredStart.Era > 0 {
		BroadcastEraSchedule(s.config.Topology, s.region, []txn.Seal{previous.mirroredStart}, s.config.Send)
	}
}
