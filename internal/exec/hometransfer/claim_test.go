package hometransfer

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

// Each region has a gap in the other's log. After the start delay, both execute a transaction of their own home with world.
// The coordinators' nodes have no part in those, so neither sees contention.
func TestOnlyOneOfTwoSimultaneousRoundsDetachesWorld(t *testing.T) {
	const startTime = txn.Time(1_700_000_000_000_000)
	topology, now := placement.NewUniformTopology([]string{"eu", "us"}, 1, 1), startTime
	linkedAt := startTime.Add(2 * startDelay)
	var queue []message.Message
	var endpoints []*Endpoint
	for index := range topology.GetNodeCount() {
		self := txn.NodeID(index + 1)
		e := NewEndpoint(Config{
			Self: self, Topology: topology, Shards: shard.NewEngine(shard.Config{Self: self, Topology: topology, Storage: &storagetest.Memory{}}),
			Send:   func(m message.Message) { m.From = self; queue = append(queue, m) },
			Random: rand.New(rand.NewPCG(uint64(self), 0)), Logger: slog.New(slog.DiscardHandler),
		})
		require.False(t, e.TryCrossGap(1-e.region, txn.Seal{Time: now.Add(-time.Minute)}))
		endpoints = append(endpoints, e)
	}
	fillSurvey := func(m message.Message) []byte {
		reply, responder := decodeSurvey(new(codec.NewReader(m.Public)), topology.GetHomes().Count()), topology.GetLocation(m.From).Region
		if now >= linkedAt && m.From != m.To {
			reply.homes[responder].frontier.Time, reply.homes[responder].links.shared[world].Time, reply.homes[world].frontier.Time = now, linkedAt, now
		}
		return reply.encode()
	}

	var beginningRegions txn.HomeSet
	for ; beginningRegions == 0 && now.Sub(startTime) < 2*priorityDelay; now = now.Add(surveyInterval) {
		for _, e := range endpoints {
			e.Tick(now, topology.GetLocation(e.Self).Zone == 0)
		}
		for ; len(queue) > 0; queue = queue[1:] {
			m := queue[0]
			if m.Kind == message.HomeSurveyReply {
				m.Public = fillSurvey(m)
			}
			if m.Kind == message.Submit {
				beginningRegions = beginningRegions.With(topology.GetLocation(m.From).Region)
			} else {
				require.NoError(t, endpoints[m.To-1].Step(now, m))
			}
		}
	}
	require.Equal(t, txn.NewHomeSet(eu), beginningRegions)
	require.Equal(t, txn.NewHomeSet(us, world), endpoints[0].coordinator.round.homes)
}

func TestRestartedNodeAnswersNoSurveyForTheLifetimeOfAClaim(t *testing.T) {
	const startTime = txn.Time(1_700_000_000_000_000)
	topology, reply := placement.NewUniformTopology([]string{"eu", "us"}, 1, 1), message.Message{}
	e := NewEndpoint(Config{
		Self: 1, Topology: topology, Shards: shard.NewEngine(shard.Config{Self: 1, Topology: topology, Storage: &storagetest.Memory{}}),
		Send: func(m message.Message) { reply = m },
	})
	isAnswered := func(elapsed time.Duration) bool {
		var request codec.Writer
		putTime(startTime, &request)
		request.PutUint(0)
		request.PutBool(false)
		require.NoError(t, e.Step(startTime.Add(elapsed), message.Message{From: 4, Kind: message.HomeSurveyRequest, Public: request}))
		return reply.Kind == message.HomeSurveyReply
	}
	e.Tick(startTime, false)
	require.False(t, isAnswered(claimLifetime-time.Second))
	require.True(t, isAnswered(claimLifetime))
	require.False(t, decodeSurvey(new(codec.NewReader(reply.Public)), topology.GetHomes().Count()).isWorldClaimed)
}
