package changelog

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const testRelation = txn.FirstUserRelationID

type testNode struct {
	*Store
	t        *testing.T
	recorder *Recorder
	consumed atomic.Int64
}

func startNode(t *testing.T, maxBytes int64, buckets placement.BucketSet) *testNode {
	n := &testNode{t: t, Store: NewStore(Config{Directory: t.TempDir(), MaxBytes: maxBytes, MaxValueAge: time.Minute, Logger: slog.New(slog.DiscardHandler)})}
	n.AddConsumer(func(txn.Home) (txn.Seal, bool) { return txn.Seal{Time: txn.Time(n.consumed.Load())}, true })
	t.Cleanup(n.Start())
	n.recorder = NewRecorder(0, txn.Seal{}, buckets, n.Resume(nil).Output)
	return n
}

func (n *testNode) restart(state string, frontier txn.Time) {
	n.recorder = NewRecorder(0, txn.Seal{Time: frontier}, placement.GetAllBuckets(), n.Resume([]byte(state)).Output)
}

func (n *testNode) recordChanges(changes []Change, through txn.Seal) {
	for i := range changes {
		n.recorder.RecordChange(&changes[i])
	}
	n.recorder.Advance(through)
	n.recorder.Flush()
	n.runOnWriter(func() {})
	n.runOnWriter(n.enforceLimits)
}

func (n *testNode) runOnWriter(step func()) {
	done := make(chan struct{})
	n.mutex.Lock()
	n.enqueueLocked(func() {
		step()
		close(done)
	})
	n.mutex.Unlock()
	<-done
}

func (n *testNode) writeCheckpoint(state string) {
	n.recorder.MarkCheckpoint()
	require.NoError(n.t, n.Sync([]byte(state)))
}

func (n *testNode) readAll(after txn.Time) (changes []Change, isCovered bool) {
	request := Request{After: NewSealCursor(txn.Seal{Time: after}), Buckets: placement.GetAllBuckets(), HasValues: true}
	for {
		page := n.Read(request)
		if changes = append(changes, page.Changes...); !request.After.Less(page.Through) {
			return changes, page.Buckets == request.Buckets
		}
		request.After = page.Through
	}
}

func buildChange(time txn.Time, id, rowBytes int) Change {
	return Change{
		Position: txn.Position{Time: time, TieBreak: 1}, Key: txn.NewKey(0, testRelation).AppendInt(int64(id)),
		Row: row.Row{}.AppendString(string(make([]byte, rowBytes))),
	}
}

// buildChanges returns one change at each time from 1 to count.
func buildChanges(count, rowBytes int) (changes []Change) {
	for i := range count {
		changes = append(changes, buildChange(txn.Time(i+1), i, rowBytes))
	}
	return changes
}

func TestPagesAreOrderedAndBounded(t *testing.T) {
	n, expected := startNode(t, 1<<30, placement.GetAllBuckets()), buildChanges(5000, 1000)
	for id := range 20_000 {
		expected = append(expected, buildChange(6000, id, 1000))
	}
	executed := slices.Clone(expected)
	rand.New(rand.NewPCG(1, 2)).Shuffle(500, func(i, j int) { executed[10*i], executed[10*j] = executed[10*j], executed[10*i] })
	n.recordChanges(executed, txn.Seal{Time: 100})
	actual, _ := n.readAll(0)
	require.Equal(t, expected[:100], actual, "changes above a transaction in doubt must be withheld")
	n.recordChanges(nil, txn.Seal{Time: 6000})
	actual, _ = n.readAll(0)
	require.Equal(t, expected, actual)
	page := n.Read(Request{After: NewSealCursor(txn.Seal{Time: 5999}), Buckets: placement.GetAllBuckets()})
	require.Less(t, measureChanges(page.Changes), 2*pageBytes)
	require.Equal(t, txn.Seal{Time: 5999}, page.Through.GetCompleteSeal())
}

func TestRestartContinuesFromItsCheckpoint(t *testing.T) {
	for state, frontier := range map[string]txn.Time{"first": 10, "second": 20, "foreign": 25} {
		n, changes := startNode(t, 1<<30, placement.GetAllBuckets()), buildChanges(40, 10)
		n.recordChanges(changes[:10], txn.Seal{Time: 10})
		n.writeCheckpoint("first")
		n.recordChanges(changes[10:20], txn.Seal{Time: 15})
		n.writeCheckpoint("second")
		n.recordChanges(changes[20:30], txn.Seal{Time: 30})
		n.restart(state, frontier)
		n.recordChanges(changes[frontier:], txn.Seal{Time: 40})
		actual, isCovered := n.readAll(0)
		if require.Equal(t, state != "foreign", isCovered, state); !isCovered {
			changes = changes[frontier:]
			actual, _ = n.readAll(frontier)
		}
		require.Equal(t, changes, actual, state)
	}
}

func TestDamagedFilesAreNeverServed(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"missing":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 200) },
		"corrupt": func(path string) error {
			data, _ := os.ReadFile(path)
			data[len(data)-5] ^= 1
			return os.WriteFile(path, data, 0o600)
		},
	} {
		n := startNode(t, 1<<20, placement.GetAllBuckets())
		for _, change := range buildChanges(30, 1000) {
			n.recordChanges([]Change{change}, change.Position.GetSeal())
		}
		n.writeCheckpoint("state")
		require.NoError(t, damage(buildSegmentPath(n.logs[0].Load().directory, 1)))
		_, isCovered := n.readAll(0)
		require.False(t, isCovered, name)
		n.restart("state", 30)
		n.recordChanges(nil, txn.Seal{Time: 31})
		_, isCovered = n.readAll(0)
		require.False(t, isCovered, name)
	}
}

func TestRetentionFollowsConsumersUpToTheLimit(t *testing.T) {
	const maxBytes = 1 << 20
	n, changes := startNode(t, maxBytes, placement.GetAllBuckets()), buildChanges(200, 1000)
	for i, change := range changes {
		n.recordChanges(changes[i:i+1], change.Position.GetSeal())
	}
	n.writeCheckpoint("first")
	n.writeCheckpoint("second")
	findFloor := func() (floor txn.Time) {
		for after := range txn.Time(len(changes)) {
			if actual, isCovered := n.readAll(after); isCovered {
				require.Equal(t, changes[after:], actual)
			} else {
				floor = after + 1
			}
		}
		return floor
	}
	require.LessOrEqual(t, n.GetByteCount(), int64(maxBytes))
	require.InDelta(t, 90, int(findFloor()), 10)
	n.consumed.Store(150)
	n.runOnWriter(n.dropConsumedSegments)
	floor := findFloor()
	require.InDelta(t, 146, int(floor), 4)
	n.restart("second", 200)
	n.recordChanges(nil, txn.Seal{Time: 200})
	require.Equal(t, floor, findFloor())
}

func TestPersonalValuesStayInMemory(t *testing.T) {
	const canary = "canary-value"
	n, changes := startNode(t, 1<<30, placement.GetAllBuckets()), buildChanges(3, 10)
	n.recorder.HasValues, changes[1].Personal = true, []byte(canary)
	n.recordChanges(changes, txn.Seal{Time: 3})
	n.writeCheckpoint("state")
	actual, _ := n.readAll(0)
	require.Equal(t, changes, actual)
	page := n.Read(Request{After: NewSealCursor(txn.Seal{}), Buckets: placement.GetAllBuckets(), HasValues: true})
	public, private := encodePage(0, page)
	require.NotContains(t, string(public), canary)
	decoded, err := decodePage(public[8:], private)
	require.NoError(t, err)
	require.Equal(t, page, decoded)
	paths, _ := filepath.Glob(filepath.Join(n.Directory, "*", "*"))
	require.Len(t, paths, 1)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.True(t, bytes.Contains(data, changes[1].Key))
	require.NotContains(t, string(data), canary)
	n.runOnWriter(func() { n.MaxValueAge = -time.Second })
	n.runOnWriter(n.enforceLimits)
	actual, _ = n.readAll(0)
	require.Nil(t, actual[1].Personal)
}

func TestMergedAddsBecomeOneChangeEach(t *testing.T) {
	n, key := startNode(t, 1<<30, placement.GetAllBuckets()), txn.NewKey(0, testRelation).AppendInt(1)
	var expected []Change
	for balance, amount := int64(100), int64(1); amount <= 10; balance, amount = balance+amount, amount+1 {
		position := txn.Position{Time: txn.Time(amount), TieBreak: 1}
		n.recorder.RecordPendingAdd(position, key, []row.Delta{{Amount: amount}})
		expected = append(expected, Change{Position: position, Key: key, Previous: row.Row{}.AppendInt(balance), Row: row.Row{}.AppendInt(balance + amount)})
	}
	n.writeCheckpoint("state")
	n.restart("state", 10)
	n.recorder.RecordAddRun(txn.Position{}, &expected[3])
	n.recorder.RecordChange(&expected[4])
	n.recorder.RecordAddRun(expected[4].Position, &expected[9])
	n.recordChanges(nil, txn.Seal{Time: 10})
	actual, _ := n.readAll(0)
	require.Equal(t, expected, actual)
}

// Nodes 1 and 3 start with all buckets, and pass the odd ones to nodes 2 and 4 in era 1. Node 2 fails during the read.
func TestReaderFollowsMovesAndFailures(t *testing.T) {
	var oddBuckets placement.BucketSet
	for bucket := txn.Bucket(1); bucket < txn.BucketCount; bucket += 2 {
		oddBuckets.Add(bucket)
	}
	allBuckets, expected := placement.GetAllBuckets(), buildChanges(12_000, 1000)
	for i := range expected[2000:] {
		expected[2000+i].Position.Era = 1
	}
	var failedNode atomic.Uint32
	clients := map[txn.NodeID]*Client{}
	for id := txn.NodeID(1); id <= 4; id++ {
		bucketsByEra := []placement.BucketSet{allBuckets, allBuckets.Subtract(oddBuckets)}
		if id%2 == 0 {
			bucketsByEra = []placement.BucketSet{{}, oddBuckets}
		}
		n := startNode(t, 1<<30, bucketsByEra[0])
		n.recorder.SetBuckets(1, bucketsByEra[1])
		n.recordChanges(slices.DeleteFunc(slices.Clone(expected), func(c Change) bool {
			return !bucketsByEra[c.Position.Era].Contains(c.Key.GetBucket())
		}), GetEraEnd(1))
		clients[id] = NewClient(id, n.Store, func() []txn.NodeID { return []txn.NodeID{1, 2, 3, 4} }, func(m message.Message) {
			if m.From = id; uint32(m.To) != failedNode.Load() && clients[m.To].Receive(m) != nil {
				panic(fmt.Sprint("malformed message of kind ", m.Kind))
			}
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var actual []Change
	for reader := clients[1].OpenReader(Request{After: NewSealCursor(txn.Seal{}), Buckets: allBuckets}); len(actual) < len(expected); {
		page, err := reader.Next(ctx)
		require.NoError(t, err)
		if actual = append(actual, page.Changes...); len(actual) > 3000 {
			failedNode.Store(2)
		}
	}
	require.Equal(t, expected, actual)
	failedNode.Store(0)
	_, err := clients[1].OpenReader(Request{Buckets: allBuckets}).Next(ctx)
	require.ErrorIs(t, err, ErrNotRetained)
}

func TestReaderPrefersANodeThatHasTheValues(t *testing.T) {
	expected, clients := buildChanges(3, 10), map[txn.NodeID]*Client{}
	expected[1].Personal = []byte("value")
	for id := txn.NodeID(1); id <= 3; id++ {
		n := startNode(t, 1<<30, placement.GetAllBuckets())
		n.recorder.HasValues = true
		switch n.recordChanges(expected, txn.Seal{Time: 3}); id {
		case 1:
			n.writeCheckpoint("state")
			n.restart("state", 3)
			n.recordChanges(nil, txn.Seal{Time: 3})
		case 2:
			n.runOnWriter(n.logs[0].Load().dropAllValues)
		}
		clients[id] = NewClient(id, n.Store, func() []txn.NodeID { return []txn.NodeID{1, 2, 3} }, func(m message.Message) {
			if m.From = id; clients[m.To].Receive(m) != nil {
				panic(fmt.Sprint("malformed message of kind ", m.Kind))
			}
		})
	}
	page, err := clients[1].OpenReader(Request{After: NewSealCursor(txn.Seal{}), Buckets: placement.GetAllBuckets(), HasValues: true}).Next(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, page.Changes)
}
