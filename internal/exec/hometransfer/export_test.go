package hometransfer

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	sourceKeyCount   = 9000
	sourceCacheBytes = 4 << 20
)

type singleEra struct{}

func (singleEra) GetNewestEra() txn.Era              { return 0 }
func (singleEra) GetDigest(txn.Era) (uint64, bool)   { return 0, true }
func (singleEra) GetSource(txn.Era) workspace.Source { return nil }

// testSource is a node that executes writes to home 0, and exports that home to node 4.
type testSource struct {
	*Endpoint
	t      *testing.T
	store  *storage.Store
	now    txn.Time
	serial uint64
	// rows holds the newest version of each key, in key order.
	rows  []storage.KeyVersion
	reply []byte
}

// evaluateWrite runs a program that consists of a key and its new row.
func evaluateWrite(_ workspace.Source, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
	r := codec.NewReader(program)
	return nil, true, store.Put(txn.DecodeKey(&r), r.GetBytes())
}

func newTestSource(t *testing.T) *testSource {
	store, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "data"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	s, topology := &testSource{t: t, store: store, now: 1_700_000_000_000_000}, placement.NewUniformTopology([]string{"eu", "us"}, 1, 1)
	s.Endpoint = NewEndpoint(Config{
		Self: 1, Topology: topology, Send: func(m message.Message) { s.reply = m.Public }, Random: rand.New(rand.NewPCG(1, 0)), PageKeyCount: 32,
		Shards: shard.NewEngine(shard.Config{
			Self: 1, Topology: topology, Storage: store, Eras: singleEra{}, Evaluate: evaluateWrite, Limits: shard.Limits{CacheBytes: sourceCacheBytes},
			OnOutcome: func(shard.Outcome) {},
		}),
	})
	for i := range int64(sourceKeyCount) {
		s.rows = append(s.rows, storage.KeyVersion{Key: txn.NewKey(0, txn.RelationID(1+3*i/sourceKeyCount)).AppendInt(i)})
	}
	return s
}

// advance executes one batch after duration, which writes or deletes writeCount random keys.
func (s *testSource) advance(duration time.Duration, writeCount int) {
	s.now = s.now.Add(duration)
	batch := txn.Batch{Seal: txn.Seal{Time: s.now}}
	for entryIndex, rowIndex := range s.Random.Perm(sourceKeyCount)[:writeCount] {
		s.serial++
		written := &s.rows[rowIndex]
		written.Version = storage.Version{Position: txn.NewLocalPosition(batch.Seal, txn.Stream{}, uint32(entryIndex))}
		if s.Random.IntN(4) > 0 {
			written.Row = row.Row(nil).AppendInt(int64(s.serial)).AppendString(strings.Repeat("x", 500))
		}
		var program codec.Writer
		program.PutBytes(written.Key)
		program.PutBytes(written.Row)
		record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 1, Serial: s.serial}, Homes: txn.NewHomeSet(0)}, Program: program}
		record.Footprint.Keys = []txn.KeyAccess{{Key: written.Key, Mode: txn.Write}}
		batch.Entries = append(batch.Entries, txn.Entry{Index: uint32(entryIndex), Record: record.Encode()})
	}
	require.NoError(s.t, s.Shards.Append(txn.Stream{}, &batch, make([][]byte, writeCount)))
	require.NoError(s.t, s.Shards.Run(s.now))
	s.Tick(s.now, false)
	s.Shards.Tick(s.now, 0)
}

func (s *testSource) writeCheckpoint() {
	snapshot := s.Shards.TakeSnapshot()
	require.NoError(s.t, s.store.WriteCheckpoint(storage.Checkpoint{Rows: snapshot.ListRows()}))
	s.Shards.FinishCheckpoint(snapshot)
}

func (s *testSource) sendRequest(request pageRequest) {
	var w codec.Writer
	request.encode(&w)
	require.NoError(s.t, s.Step(s.now, message.Message{From: 4, Kind: message.HomePageRequest, Public: w}))
}

// The first pages come from pinned versions, and the later ones from a checkpoint with more changed keys than
// one tick captures.
func TestSlowExportUnderWritesFinishesInBoundedMemory(t *testing.T) {
	const pageInterval = 6 * time.Second
	s := newTestSource(t)
	s.advance(time.Second, sourceKeyCount)
	s.writeCheckpoint()
	s.advance(time.Second, sourceKeyCount/10)
	expected := slices.DeleteFunc(slices.Clone(s.rows), func(stored storage.KeyVersion) bool { return stored.Row == nil })
	startedAt := s.now
	c := cursor{request: pageRequest{round: 1, seal: shard.GetWindowEnd(txn.Seal{Time: s.now})}}
	s.sendRequest(c.request)
	s.advance(pageInterval, sourceKeyCount/2)
	require.True(t, s.IsCheckpointAwaited())

	var actual []storage.KeyVersion
	for c.request.start = getHomeSpan(0).Start; !c.isFinished(); s.advance(pageInterval, 100) {
		s.sendRequest(c.request)
		r := codec.NewReader(s.reply)
		decodePageRequest(&r, s.homeCount)
		require.Equal(t, replyPage, r.GetByte(), "reply after %v", s.now.Sub(startedAt))
		received := decodePage(&r)
		actual, c.request.start = append(actual, received.rows...), received.end
		s.writeCheckpoint()
	}
	require.Greater(t, s.now.Sub(startedAt), 20*time.Minute)
	require.Equal(t, expected, actual)
	require.Less(t, s.Shards.GetStatistics().CacheBytes, 2*sourceCacheBytes)
	s.advance(progressTimeout, 0)
	require.Empty(t, s.exports)
}
