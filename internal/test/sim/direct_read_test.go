package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/net/eventloop"
)

const (
	directReadCount = 48
	pointReadText   = `SELECT balance, name FROM accounts WHERE home = $1 AND id = $2`
)

// startZoneWithAccounts returns the gateway of a zone of three nodes, whose region has directReadCount accounts.
func startZoneWithAccounts(t *testing.T) *node {
	s, err := newSimulation(Options{Seed: 1, RegionCount: 1, NodesPerZone: 3, PartitionCount: 1, HasDefaultLimits: true})
	require.NoError(t, err)
	t.Cleanup(s.stopSessions)
	s.network.heal()
	s.startAllNodes()
	s.schedule(0, s.createSchema)
	s.runFor(5 * time.Second)
	n := s.nodes[s.topology.ListZoneNodes(0, 1)[2]-1]
	requireCommit(t, n, `INSERT INTO accounts (home, id, balance, name) SELECT $1, i, i, 'canary' FROM generate_series(0, $2::bigint) i`, n.region, int64(directReadCount))
	s.runFor(100 * time.Millisecond)
	return n
}

func TestDirectReadsShareMessagesAndRunOnce(t *testing.T) {
	t.Parallel()
	for name, areOwnersBehind := range map[string]bool{"current owners": false, "owners behind the read index": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startZoneWithAccounts(t)
			s, counts, isLogDelayed := n.simulation, map[message.Kind]int{}, areOwnersBehind
			var delayed []message.Message
			s.network.isBlocked = func(m message.Message) bool {
				if isLogDelayed && m.Kind == message.SliceBatches && s.topology.GetLocation(m.To).Zone == 1 {
					delayed = append(delayed, m)
					return true
				}
				if m.From == n.id || m.To == n.id {
					counts[m.Kind]++
				}
				return false
			}
			requireCommit(t, s.nodes[0], `UPDATE accounts SET balance = id + 1000 WHERE home = $1`, n.region)
			clear(counts)
			var reads []*sqlTransaction
			for id := range int64(directReadCount) {
				reads = append(reads, &sqlTransaction{sqlRequest: sqlRequest{calls: s.buildCalls(pointReadText, n.region, id), timeout: statementTimeout}})
				n.startSQLTransaction(reads[id])
			}
			if areOwnersBehind {
				for counts[message.StatementRequest] == 0 {
					s.runFor(100 * time.Microsecond)
				}
				s.runFor(time.Millisecond)
				require.Less(t, counts[message.StatementReply], 2, "no owner is behind")
				isLogDelayed = false
				for _, m := range delayed {
					s.nodes[m.From-1].sendDirectly(m)
				}
			}
			s.runFor(50 * time.Millisecond)
			for id, read := range reads {
				require.NoError(t, read.err)
				require.Len(t, read.responses, 1)
				require.Equal(t, []string{"SELECT 1", fmt.Sprint(id + 1000), "canary"}, read.responses[0].fields)
			}
			require.Zero(t, n.host.gateway.DirectReadCounts.Declined.Load())
			for _, kind := range []message.Kind{message.ReadIndexRequest, message.ReadIndexReply, message.StatementRequest, message.StatementReply} {
				require.Equal(t, 2, counts[kind], "messages of kind %d", kind)
			}
		})
	}
}

// The read arrived before both writes, and its gateway reaches it only after them.
func TestDelayedDirectReadJoinsNoGlobalRowsOfALaterEra(t *testing.T) {
	t.Parallel()
	n := startZoneWithAccounts(t)
	s, mark := n.simulation, n.reads.TakeMark()
	n.reads.RequestIndex(n.readClock(s.now), txn.NewHomeSet(n.region), func(readclient.ReadIndex) {})
	s.runFor(20 * time.Millisecond)
	s.network.isBlocked = func(m message.Message) bool { return m.To == n.id && m.Kind == message.ReadIndexReply }
	requireCommit(t, s.nodes[0], `UPDATE accounts SET balance = 100 WHERE home = $1 AND id = 1`, n.region)
	rate := requireCommit(t, s.nodes[0], `INSERT INTO global.rates (id, amount) VALUES (1000, $1)`, int64(7))
	for n.executor.GetFrontier(n.region).Era < rate.endToken.Era {
		s.runFor(time.Millisecond)
	}
	calls := s.buildCalls(`SELECT balance, amount FROM accounts a JOIN global.rates r ON r.id = 1000 WHERE home = $1 AND a.id = 1`, n.region)
	read := &sqlTransaction{sqlRequest: sqlRequest{calls: calls, timeout: statementTimeout}}
	n.startSQLTransaction(read)
	n.host.sessions[0].settings.ArrivalMark = mark
	s.runFor(20 * time.Millisecond)
	require.Len(t, read.responses, 1)
	require.Equal(t, []string{"SELECT 1", "100", "7"}, read.responses[0].fields)
}

func TestDirectReadThatHasTimedOutIsNotRepeated(t *testing.T) {
	t.Parallel()
	n := startZoneWithAccounts(t)
	s, mark := n.simulation, n.reads.TakeMark()
	s.network.isBlocked = func(m message.Message) bool { return m.From == n.id && m.Kind == message.ReadIndexRequest }
	read := &sqlTransaction{sqlRequest: sqlRequest{calls: s.buildCalls(pointReadText, n.region, int64(1)), timeout: 50 * time.Millisecond}}
	n.startSQLTransaction(read)
	s.runFor(time.Second)
	require.True(t, sqlerr.HasCode(read.err, sqlerr.QueryCanceled), "%v", read.err)
	require.EqualValues(t, 1, n.reads.TakeMark()-mark, "rounds of the read index")
}

// taskQueue is an eventloop.Scheduler that does not allocate.
type taskQueue struct{ tasks []*eventloop.Task }

func (q *taskQueue) Schedule(task *eventloop.Task) { q.tasks = append(q.tasks, task) }

func (q *taskQueue) runTasks() {
	for index := 0; index < len(q.tasks); index++ {
		q.tasks[index].Run()
	}
	q.tasks = q.tasks[:0]
}

// The simulation stands still, and the test delivers the messages, so only the gateway and the owners allocate.
func TestAllocationsOfDirectReads(t *testing.T) {
	n := startZoneWithAccounts(t)
	s, queue := n.simulation, &taskQueue{}
	mark := n.reads.TakeMark()
	for id := range int64(directReadCount) {
		// This fills the owners' caches through another gateway, so that all read groups of n run on queue.
		requireCommit(t, s.nodes[n.id-2], pointReadText, n.region, id)
	}
	n.reads.RequestIndex(n.readClock(s.now), txn.NewHomeSet(n.region), func(readclient.ReadIndex) {})
	s.runFor(50 * time.Millisecond)
	var messages []message.Message
	s.network.isBlocked = func(m message.Message) bool {
		messages = append(messages, m)
		return true
	}
	// Under half an allocation for each read is for the messages. The shard copies a row's personal values, since an erasure zeroes them.
	for text, maxAllocationCount := range map[string]float64{
		`SELECT balance FROM accounts WHERE home = $1 AND id = $2`: 0.5,
		pointReadText: 1.5,
	} {
		settings, sessions, reads := make([]gateway.Settings, directReadCount), make([]gateway.Session, directReadCount), make([]gateway.DirectRead, directReadCount)
		for id := range sessions {
			eventloop.Start(queue, func(task *eventloop.Task) { settings[id].Task = task.NewCallback(func() {}) })
			queue.runTasks()
			sessions[id] = n.host.gateway.OpenSession(&settings[id])
			reads[id].Statement = &gateway.Statement{Parsed: s.buildCalls(text, n.region, int64(id))[0].statement}
			reads[id].Parameters = [][]byte{[]byte(s.topology.GetHomeName(n.region)), fmt.Append(nil, id)}
		}
		var output []byte
		servedCount := 0
		const runCount = 20
		allocationCount := testing.AllocsPerRun(runCount, func() {
			for id, session := range sessions {
				settings[id].ArrivalMark = mark
				session.BeginRead(&reads[id])
			}
			queue.runTasks()
			for index := 0; index < len(messages); index++ {
				if m := messages[index]; m.Kind == message.StatementRequest {
					n.check(s.nodes[m.To-1].host.forwarded.Receive(m))
				} else {
					n.check(n.reads.Step(n.readClock(s.now), m))
				}
			}
			queue.runTasks()
			messages = messages[:0]
			for _, session := range sessions {
				var status gateway.ReadStatus
				if output, _, status = session.PollRead(output[:0]); status == gateway.ReadServed && len(output) > 0 {
					servedCount++
				}
			}
		})
		require.Equal(t, (runCount+1)*directReadCount, servedCount)
		t.Logf("%v allocations for %d times %s", allocationCount, directReadCount, text)
		require.LessOrEqual(t, allocationCount/directReadCount, maxAllocationCount, text)
	}
	require.NoError(t, s.failure)
}
