package snapshot_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

const (
	receiver   txn.NodeID = 1
	chunkBytes            = 1 << 10
	canary                = "canary"
)

// harness is the three replicas of eu, on real stores. Nodes 2 and 3 are the sources.
type harness struct {
	*testing.T
	random    *rand.Rand
	now       txn.Time
	stores    map[txn.NodeID]*storage.ReplaceableStore
	endpoints map[txn.NodeID]*snapshot.Endpoint
	roles     map[txn.NodeID]snapshot.Role
	inFlight  []message.Message
	// supplied holds the arguments of SupplyValues since each node's last checkpoint.
	supplied map[txn.NodeID][]storage.KeyVersion
	// contents holds the rows of each checkpoint of the sources, by its state.
	contents map[string][]storage.KeyVersion
}

func newHarness(t *testing.T, seed uint64) *harness {
	h := &harness{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), now: 1_000_000, contents: map[string][]storage.KeyVersion{},
		stores: map[txn.NodeID]*storage.ReplaceableStore{}, endpoints: map[txn.NodeID]*snapshot.Endpoint{},
		supplied: map[txn.NodeID][]storage.KeyVersion{},
		roles:    map[txn.NodeID]snapshot.Role{receiver: snapshot.Receiver, 2: snapshot.Source, 3: snapshot.Source},
	}
	for id := txn.NodeID(1); id <= 3; id++ {
		store, err := storage.OpenReplaceable(storage.Options{FS: vfs.NewMem(), Directory: "/data", CacheBytes: 1 << 20})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		h.stores[id] = store
		if h.restart(id); seed%2 == 0 {
			// Until a source has scanned its rows, its receiver keeps the old personal files.
			require.NoError(t, h.endpoints[id].TickBackfill(h.now))
		}
	}
	obsolete := storage.KeyVersion{Key: txn.NewKey(0, 9).AppendInt(1), Version: storage.Version{Row: row.Row{}.AppendInt(1)}}
	require.NoError(t, h.endpoints[receiver].WriteCheckpoint(storage.Checkpoint{Rows: []storage.KeyVersion{obsolete}, State: []byte("old")}))
	return h
}

func (h *harness) restart(id txn.NodeID) {
	if previous := h.endpoints[id]; previous != nil {
		require.NoError(h, previous.Close())
	}
	h.endpoints[id] = snapshot.NewEndpoint(snapshot.Config{
		Self: id, Topology: placement.NewUniformTopology([]string{"eu", "br"}, 1, 1), Store: h.stores[id],
		Random: h.random, Logger: slog.New(slog.DiscardHandler), ChunkBytes: chunkBytes,
		SupplyValues: func(rows []storage.KeyVersion) error {
			h.supplied[id] = append(h.supplied[id], rows...)
			return nil
		},
		Send: func(m message.Message) {
			require.NotContains(h, string(m.Public), canary)
			require.Less(h, len(m.Public)+len(m.Personal), 4*chunkBytes)
			m.From = id
			h.inFlight = append(h.inFlight, m)
		},
	})
}

func (h *harness) listRows(id txn.NodeID) (rows []storage.KeyVersion) {
	require.NoError(h, h.stores[id].Scan(txn.Span{Start: txn.Key{0}, End: txn.Key{0xFF}}, false, true, func(stored storage.KeyVersion) bool {
		rows = append(rows, stored)
		return true
	}))
	return rows
}

// writeCheckpoint inserts, replaces or deletes rowCount rows on both sources. Its states span chunks.
func (h *harness) writeCheckpoint(rowCount int) {
	state := bytes.Repeat(fmt.Append(nil, len(h.contents), " "), chunkBytes)
	checkpoint := storage.Checkpoint{State: state, PersonalState: append([]byte(canary), state...)}
	for _, id := range h.random.Perm(300)[:rowCount] {
		changed := storage.KeyVersion{Key: txn.NewKey(0, 1).AppendInt(int64(id))}
		if reference := (txn.Reference{Owner: txn.ID{Origin: 1, Serial: h.random.Uint64()}}); h.random.IntN(4) > 0 {
			changed.Position, changed.Row = txn.Position{Time: h.now}, row.Row{}.AppendReference(reference)
			changed.Personal = changed.Personal.Append(reference, fmt.Append(nil, canary, reference))
		}
		checkpoint.Rows = append(checkpoint.Rows, changed)
	}
	require.NoError(h, h.endpoints[2].WriteCheckpoint(checkpoint))
	require.NoError(h, h.endpoints[3].WriteCheckpoint(checkpoint))
	h.contents[string(state)] = h.listRows(2)
}

// advance delivers, duplicates or drops one message, and reports whether the snapshot is installed.
func (h *harness) advance() bool {
	h.now = h.now.Add(20 * time.Millisecond)
	for id := txn.NodeID(1); id <= 3; id++ {
		h.endpoints[id].Tick(h.now, h.roles[id])
	}
	if len(h.inFlight) == 0 {
		return false
	}
	index, choice := h.random.IntN(len(h.inFlight)), h.random.IntN(10)
	m := h.inFlight[index]
	if choice != 0 {
		h.inFlight = append(h.inFlight[:index], h.inFlight[index+1:]...)
	}
	if choice == 1 {
		return false
	}
	isInstalled, err := h.endpoints[m.To].Step(h.now, h.roles[m.To], m)
	require.NoError(h, err)
	return isInstalled
}

func (h *harness) loadReceiverState() (state, personalState string) {
	public, private, err := h.stores[receiver].LoadState()
	require.NoError(h, err)
	return string(public), string(private)
}

// The sources keep checkpointing, messages are lost, reordered and duplicated, and any node may restart.
func TestSnapshotEqualsOneCheckpointOfTheSource(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := newHarness(t, seed)
			h.writeCheckpoint(250)
			for step := 0; !h.advance(); step++ {
				require.Less(t, step, 10_000, "the transfer does not finish")
				state, _ := h.loadReceiverState()
				require.Contains(t, []string{"old", storage.IncompleteState}, state)
				if h.random.IntN(25) == 0 {
					h.writeCheckpoint(10)
				}
				if step == 15 {
					h.restart(txn.NodeID(1 + seed%3))
				}
			}
			state, personalState := h.loadReceiverState()
			require.Equal(t, canary+state, personalState)
			require.NotEmpty(t, h.contents[state])
			require.Equal(t, h.contents[state], h.listRows(receiver))
		})
	}
}

func TestReceiverKeepsItsFilesUntilASourceCanReplaceThem(t *testing.T) {
	h := newHarness(t, 0)
	requireUnchanged := func() {
		for range 500 {
			require.False(t, h.advance())
		}
		state, _ := h.loadReceiverState()
		require.Equal(t, "old", state)
	}
	requireUnchanged() // the sources have no checkpoint
	h.roles[2], h.roles[3] = snapshot.Idle, snapshot.Idle
	h.writeCheckpoint(50)
	requireUnchanged()

	h.roles[3] = snapshot.Source
	for step := 0; !h.advance(); step++ {
		require.Less(t, step, 10_000, "the transfer does not finish")
	}
	require.Equal(t, h.listRows(3), h.listRows(receiver))
}

// The harness checks the public part of each message.
func TestNodeOfAnotherRegionGetsNoPersonalValue(t *testing.T) {
	h := newHarness(t, 0)
	h.writeCheckpoint(50)
	var received []byte
	for number := range uint64(100) {
		var request codec.Writer
		request.PutFixed64(1)
		request.PutUint(number)
		request.PutBool(false)
		_, err := h.endpoints[2].Step(h.now, snapshot.Source, message.Message{From: 4, Kind: message.SnapshotRequest, Public: request})
		require.NoError(t, err)
		require.Empty(t, h.inFlight[number].Personal)
		received = append(received, h.inFlight[number].Public...)
	}
	require.Contains(t, string(received), "0 0 0 0 ", "the transfer has not reached the state")
}

func TestRequestFromANodeWithoutTheSameBucketsIsIgnored(t *testing.T) {
	h := newHarness(t, 0)
	h.writeCheckpoint(50)
	h.endpoints[receiver].Tick(h.now, snapshot.Receiver)
	request := h.inFlight[0]
	request.From, h.inFlight = 7, nil
	_, err := h.endpoints[request.To].Step(h.now, snapshot.Source, request)
	require.NoError(t, err)
	require.Empty(t, h.inFlight)
}
