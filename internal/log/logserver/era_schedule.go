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
	// An unconfirmed replica may hold eras that a recovery has given up.
	if r := s.findReplica(newGroupID(txn.GlobalStream, false)); r != nil && r.log.IsHistoryConfirmed() {
		s.eraSchedule.mirroredStart = r.log.GetTail().Seal
	}
	if !previous.hasReceivedSchedule && previous.mirroredStart.Era > 0 {
		BroadcastEraSchedule(s.config.Topology, s.region, []txn.Seal{previous.mirroredStart}, s.config.Send)
	}
}

// executorEra is the newest start in the last schedule of this node's executor.
type executorEra struct {
	start      txn.Seal
	receivedAt txn.Time
}

// IsEraLost reports whether start cannot follow known in the global log. Start times ascend with the eras, and a
// recovered global log opens an era at once. So a higher era with an earlier start is one that the recovery has given up.
func IsEraLost(start, known txn.Seal) bool { return start.Era > known.Era && start.Time < known.Time }

// dropLostEras removes the starts that contradict the newest one that this node knows.
func (s *Server) dropLostEras(now txn.Time, from txn.NodeID, starts []txn.Seal) []txn.Seal {
	if from == s.config.Self && len(starts) > 0 {
		s.executorEra = executorEra{start: starts[len(starts)-1], receivedAt: now}
	}
	var known txn.Seal
	if r := s.findReplica(newGroupID(txn.GlobalStream, false)); r != nil {
		known = r.log.GetTail().Seal
	} else if !now.HasElapsed(s.executorEra.receivedAt, eraScheduleTimeout) {
		// This start may be postponed beyond that of the next era, so it must not outlast an executor that has stopped.
		known = s.executorEra.start
	}
	return slices.DeleteFunc(starts, func(start txn.Seal) bool { return IsEraLost(start, known) })
}
