package readclient

import (
	"math/rand/v2"
	"testing"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

// Replicas answer with the time at which they get a request, and messages are delayed at random. An index
// below the time of its request's mark could miss a write that was acknowledged before the read began.
func TestIndexIsNeverOlderThanItsMark(t *testing.T) {
	topology, random := placement.NewUniformTopology([]string{"eu", "us"}, 1, 1), rand.New(rand.NewPCG(1, 2))
	var inFlight []message.Message
	client := New(1, topology, func(m message.Message) { inFlight = append(inFlight, m) }, random)
	firstMark, mark, markedAt := client.TakeMark(), client.TakeMark(), txn.Time(0)
	requestCount, answerCount := 0, 0
	for now := txn.Time(1); now < 20_000 || len(inFlight) > 0; now++ {
		switch action := random.IntN(10); {
		case action == 0:
			mark, markedAt = client.TakeMark(), now
		case action < 5 && now < 20_000:
			home, minTime := txn.Home(random.IntN(10)/9), markedAt
			requestCount++
			client.RequestIndexSince(now*100, mark, txn.NewHomeSet(0, home), func(index ReadIndex) {
				if answerCount++; index[home].Time < minTime {
					t.Fatalf("the index of home %d is from time %d, before its mark at %d", home, index[home].Time, minTime)
				}
			})
		case len(inFlight) > 0:
			index := random.IntN(len(inFlight))
			m := inFlight[index]
			inFlight = append(inFlight[:index], inFlight[index+1:]...)
			if m.Kind == message.ReadIndexRequest {
				inFlight = append(inFlight, answerRequest(topology, m, txn.Seal{Time: now}))
			} else if err := client.Step(now*100, m); err != nil {
				t.Fatal(err)
			}
		}
	}
	if roundCount := int(client.TakeMark() - firstMark); answerCount != requestCount || roundCount > requestCount/2 {
		t.Errorf("%d rounds answered %d of %d requests", roundCount, answerCount, requestCount)
	}
}

func answerRequest(topology *placement.Topology, request message.Message, seal txn.Seal) message.Message {
	r := codec.NewReader(request.Public)
	var replicas []logserver.ReplicaProgress
	for _, stream := range topology.ListStreams() {
		replicas = append(replicas, logserver.ReplicaProgress{Stream: stream, Appended: seal})
	}
	reply := logserver.NewReadIndexReply(1, r.GetUint(), replicas)
	reply.From = request.To
	return reply
}
