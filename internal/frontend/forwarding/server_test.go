package forwarding_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/forwarding"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/principal"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	selectName = "SELECT name FROM users WHERE home = 'eu' AND id = 1"
	canary     = "canary"
)

var environment = sql.Environment{Role: principal.Principal{User: "tester", IsUnregistered: true}.Encode(), ReferenceOwner: txn.ID{Origin: 1, Serial: 1}}

// testZone is the read client of a gateway, and the Server of the node that owns partition 1 of home eu.
type testZone struct {
	t              *testing.T
	engine         *sql.Engine
	store          *kvtest.Store
	topology       *placement.Topology
	gateway, owner txn.NodeID
	client         *readclient.Client
	server         *forwarding.Server
	snapshot       readclient.Snapshot

	frontier txn.Seal
	status   shard.ReadStatus
	now      time.Time
	readTime time.Duration

	reads         []shard.ReadRequest
	messages      []message.Message
	wakeups, jobs []func()
}

func newTestZone(t *testing.T) *testZone {
	regions, frontier := []string{"eu", "us"}, txn.Seal{Era: 1, Time: 100}
	z := &testZone{
		t: t, engine: sql.NewEngine(regions), store: kvtest.NewStore(0), topology: placement.NewUniformTopology(regions, 1, 2), frontier: frontier,
		snapshot: readclient.Snapshot{Era: 1, Position: txn.Position{Era: 1, Time: 90}, Barrier: frontier, CoversErasures: true},
	}
	z.owner = z.findOwner(1)
	z.gateway = 3 - z.owner
	for _, text := range []string{
		"CREATE TABLE items (home region, owner int, id int, note text, PRIMARY KEY (home, owner, id))",
		"CREATE TABLE global.rates (id int PRIMARY KEY)",
		"INSERT INTO items SELECT 'eu', 1, n, CASE WHEN n > 2990 THEN repeat('x', 20000) END FROM generate_series(1, 3000) n",
		"CREATE TABLE users (home region, id int, name personal.text, PRIMARY KEY (home, id))",
		"INSERT INTO users VALUES ('eu', 1, '" + canary + "')",
	} {
		transaction := z.engine.NewTransaction(environment)
		call, err := transaction.Bind(z.prepare(text), nil)
		require.NoError(t, err)
		_, err = transaction.Run(z.loadCatalog(), z.store, call, sql.Reconnaissance)
		require.NoError(t, err)
	}
	z.client = readclient.New(z.gateway, z.topology, func(m message.Message) {
		m.From, z.messages = z.gateway, append(z.messages, m)
		require.NoError(t, z.server.Receive(m))
	}, rand.New(rand.NewPCG(1, 2)))
	z.server = forwarding.NewServer(forwarding.Config{
		Schedule: func(job func()) { z.jobs = append(z.jobs, job) }, Now: func() time.Time { return z.now },
		Executions: &forwarding.ExecutionPool{
			Self: z.owner, Topology: z.topology, Engine: z.engine, Shards: z,
			FindEra: func(era txn.Era) (*catalog.Catalog, *globallog.Snapshot) {
				if era != 1 {
					return nil, nil
				}
				return z.loadCatalog(), globallog.NewEmptySnapshot()
			},
		},
		Send: func(m message.Message) {
			m.From, z.messages = z.messages[len(z.messages)-1].To, append(z.messages, m)
			require.NoError(t, z.client.Step(0, m))
		},
	})
	return z
}

func (z *testZone) findOwner(partition int64) txn.NodeID {
	return z.GetBucketMaps().GetZoneMap(1, 0).GetOwner(txn.NewKey(0, 0).AppendInt(partition).GetBucket())
}

func (z *testZone) loadCatalog() *catalog.Catalog {
	c, err := z.engine.LoadCatalog(z.store)
	require.NoError(z.t, err)
	return c
}

func (z *testZone) prepare(text string) *sql.Prepared {
	statements, err := parser.Parse(text)
	require.NoError(z.t, err)
	prepared, err := z.engine.Prepare(z.loadCatalog(), statements[0], nil)
	require.NoError(z.t, err)
	return prepared
}

func (*testZone) IsReadingDisk() bool { return false }

func (z *testZone) GetFrontier(txn.Home) txn.Seal { return z.frontier }

func (z *testZone) GetBucketMaps() *placement.BucketMaps { return placement.NewBucketMaps(z.topology) }

func (z *testZone) TryReadOrPark(request *shard.ReadRequest, wake func()) (shard.ReadResult, bool) {
	if !z.frontier.Covers(request.Position) || z.frontier.Less(request.Barrier) {
		if wake != nil {
			z.wakeups = append(z.wakeups, wake)
		}
		return shard.ReadResult{Status: shard.ReadBehind}, false
	}
	z.reads, z.now = append(z.reads, *request), z.now.Add(z.readTime)
	span, flags := request.Span, kv.WithPersonal
	if span.End == nil {
		span.End = span.Start.GetSuccessor()
	}
	if request.IsReverse {
		flags |= kv.Reverse
	}
	page := shard.ReadResult{Status: z.status, Position: txn.Position{Era: 1, Time: 50}}
	require.NoError(z.t, z.store.Scan(span, flags, func(key txn.Key, stored row.Row) (bool, error) {
		if len(page.Rows) == request.Limit {
			page.Resume = key
			return false, nil
		}
		found := storage.KeyVersion{Key: key, Version: storage.Version{Row: stored}}
		for reference := range stored.IterateReferences() {
			plain, _ := z.store.Resolve(reference)
			found.Personal = found.Personal.Append(reference, plain)
		}
		page.Rows = append(page.Rows, found)
		return true, nil
	}))
	return page, true
}

// queueStatement forwards text to z.owner, whichever node owns its partition. The channel gets the result.
func (z *testZone) queueStatement(text string) chan readclient.StatementResult {
	results := make(chan readclient.StatementResult, 1)
	var call codec.Writer
	_, isEncoded := z.engine.EncodeRemoteCall(&call, z.prepare(text), nil, &sql.RemoteCall{Role: environment.Role})
	require.True(z.t, isEncoded, text)
	request := readclient.StatementRequest{Snapshot: z.snapshot, Call: call}
	z.client.QueueStatement(0, z.owner, &request, func(result readclient.StatementResult) { results <- result })
	return results
}

func (z *testZone) forwardStatement(text string) readclient.StatementResult {
	results := z.queueStatement(text)
	z.client.Flush()
	require.Len(z.t, results, 1, text)
	return <-results
}

func runAll(callbacks *[]func()) {
	for ; len(*callbacks) > 0; *callbacks = (*callbacks)[1:] {
		(*callbacks)[0]()
	}
}

func TestStatementsShareMessagesAndReadAtTheirSnapshot(t *testing.T) {
	const selectIDs = "SELECT id FROM items WHERE home = 'eu' AND owner = 1 AND id <= 100 ORDER BY id DESC"
	z := newTestZone(t)
	names, ids := z.queueStatement(selectName), z.queueStatement(selectIDs)
	z.client.Flush()
	require.Len(t, z.messages, 2)
	require.NotContains(t, string(z.messages[1].Public), canary)
	require.Contains(t, string(z.messages[1].Personal), canary)
	require.Equal(t, txn.Time(50), (<-names).Newest.Time)
	require.Equal(t, z.snapshot.Barrier, z.reads[0].Barrier)
	for _, read := range z.reads {
		require.Equal(t, z.snapshot.Position, read.Position)
	}
	dataRows, rowCount, _ := sql.SplitRemoteResult((<-ids).Rows)
	require.Equal(t, 100, rowCount)
	var expected []byte
	for id := 100; id > 0; id-- {
		expected, _ = (&pgproto3.DataRow{Values: [][]byte{fmt.Append(nil, id)}}).Encode(expected)
	}
	require.Equal(t, expected, dataRows)
}

func TestOwnerDeclinesWhatItCannotAnswerBriefly(t *testing.T) {
	z := newTestZone(t)
	z.snapshot.CoversErasures = false
	otherPartition := int64(2)
	for z.findOwner(otherPartition) == z.owner {
		otherPartition++
	}
	for reason, text := range map[string]string{
		"no erasure barrier": selectName,
		"another node":       fmt.Sprint("SELECT id FROM items WHERE home = 'eu' AND owner = ", otherPartition),
		"another home":       fmt.Sprint("SELECT id FROM items WHERE home = 'us' AND owner = ", otherPartition),
		"global table":       "SELECT (SELECT id FROM global.rates) FROM users WHERE home = 'eu' AND id = 1",
		"error":              "SELECT id / 0 FROM items WHERE home = 'eu' AND owner = 1 AND id = 1",
		"many steps":         "SELECT count(*) FROM items WHERE home = 'eu' AND owner = 1 AND id < 1200",
		"large result":       "SELECT note FROM items WHERE home = 'eu' AND owner = 1 AND id > 2996",
		"large rows":         "SELECT id FROM items WHERE home = 'eu' AND owner = 1 AND id > 2990",
	} {
		require.Equal(t, readclient.StatementResult{Status: readclient.StatementDeclined}, z.forwardStatement(text), reason)
	}
}

func TestOwnerReportsWhyItCannotRead(t *testing.T) {
	z := newTestZone(t)
	for _, z.status = range []shard.ReadStatus{shard.ReadBlocked, shard.ReadTooOld} {
		require.Equal(t, readclient.StatementBlocked, z.forwardStatement(selectName).Status)
	}
	z.status, z.snapshot.Era = shard.ReadServed, 2
	require.Equal(t, readclient.StatementBlocked, z.forwardStatement(selectName).Status)
	z.status, z.snapshot.Era = shard.ReadFailed, 1
	require.Equal(t, readclient.StatementFailed, z.forwardStatement(selectName).Status)
	z.messages = nil
	z.forwardStatement(selectName)
	require.Equal(t, z.topology.ListBucketReplicas(z.owner)[0], z.messages[0].To)
}

func TestStatementsWaitTogetherForTheFrontier(t *testing.T) {
	for _, expected := range []readclient.StatementStatus{readclient.StatementServed, readclient.StatementBehind, readclient.StatementFailed} {
		z := newTestZone(t)
		z.snapshot.Barrier.Time++
		first, second := z.queueStatement(selectName), z.queueStatement(selectName)
		z.client.Flush()
		require.Len(t, z.wakeups, 1)
		require.Empty(t, first)
		switch expected {
		case readclient.StatementServed:
			z.frontier.Time++
		case readclient.StatementFailed:
			z.client.Tick(txn.Time(0).Add(time.Second))
		}
		runAll(&z.wakeups)
		runAll(&z.jobs)
		require.Len(t, z.messages, 2)
		require.Equal(t, expected, (<-first).Status)
		require.Equal(t, expected, (<-second).Status)
	}
}

func TestSlowStorageMovesStatementsOffTheReceivingGoroutine(t *testing.T) {
	z := newTestZone(t)
	for _, z.readTime = range []time.Duration{10 * time.Millisecond, 0} {
		isInline := false
		for range 50 {
			results := z.queueStatement(selectName)
			z.client.Flush()
			isInline = len(results) > 0
			runAll(&z.jobs)
			require.Equal(t, readclient.StatementServed, (<-results).Status)
		}
		require.Equal(t, z.readTime == 0, isInline)
	}
}

func TestServerRefusesOtherRegionsAndMalformedRequests(t *testing.T) {
	z := newTestZone(t)
	z.forwardStatement(strings.Replace(selectName, "SELECT name", "SELECT '"+canary+"'", 1))
	request := z.messages[0]
	require.NotContains(t, string(request.Public), canary)
	request.From = z.topology.ListZoneNodes(1, 0)[0]
	require.ErrorContains(t, z.server.Receive(request), "outside this region")
	request.From, request.Public = z.gateway, request.Public[:len(request.Public)-1]
	require.Error(t, z.server.Receive(request))
	require.Len(t, z.messages, 2)
}
