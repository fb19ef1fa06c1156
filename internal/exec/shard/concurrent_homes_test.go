package shard_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

// startHomeGoroutines gives every turn of engine that is not empty a goroutine, and returns their group.
func startHomeGoroutines(engine *shard.Engine) *sync.WaitGroup {
	group := new(sync.WaitGroup)
	engine.InlineTurnKeyCount = 0
	engine.StartHome = func(home txn.Home) {
		group.Go(func() {
			for hasWork := true; hasWork; {
				hasWork = engine.RunHome(home).HasMoreWork
			}
		})
	}
	return group
}

// Any wait for the turn of eu would be a deadlock here.
func TestStalledHomeDelaysNoOtherHomeAndNoRead(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(1)})
	stalled, resumed := make(chan struct{}), make(chan struct{})
	slow := h.newRecord(step{Key: account, Row: buildBalance(2)})
	h.engine.Evaluate = func(global workspace.Source, store kv.Store, program []byte, encodeResults bool) ([]byte, bool, error) {
		if bytes.Equal(program, slow.Program) {
			close(stalled)
			<-resumed
		}
		return evaluateStep(global, store, program, encodeResults)
	}
	group := startHomeGoroutines(h.engine)
	h.seal(eu, slow, nil)
	<-stalled

	other := h.newRecord(step{Key: txn.NewKey(br, 1).AppendInt(1), Row: buildBalance(3)})
	other.Homes = txn.NewHomeSet(br)
	h.seal(br, other, nil)
	for h.outcomes[other.ID.Serial] == 0 {
		time.Sleep(time.Millisecond)
		h.engine.Tick(h.now, 0)
		require.NoError(t, h.engine.Run(h.now))
	}
	require.Nil(t, h.buildQuarantine(h.now))
	require.Len(t, h.engine.CollectDigests(), 3)
	h.requireBalance(1)

	close(resumed)
	group.Wait()
	require.True(t, h.engine.IsPending(&slow.Header), "the status of a record is unknown until OnExecuted has it")
	require.False(t, h.engine.HasFinishedThrough(eu, h.engine.GetFrontier(eu)))
	require.NoError(t, h.engine.Run(h.now))
	require.False(t, h.engine.IsPending(&slow.Header))
	h.requireBalance(2)
}

// mixBalance makes the result of a sequence of transactions depend on their order.
func mixBalance(mixed, balance int64) int64 { return (mixed*31 + balance + 1) % 1_000_003 }

// evaluateMix runs a program that is a list of keys.
func evaluateMix(_ workspace.Source, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
	var keys []txn.Key
	var mixed int64
	err := json.Unmarshal(program, &keys)
	for _, key := range keys {
		stored, getErr := store.Get(key, 0)
		if stored == nil {
			stored = buildBalance(0)
		}
		mixed = mixBalance(mixed, getBalance(stored))
		err = errors.Join(err, getErr, store.Put(key, buildBalance(mixed)))
	}
	return nil, true, err
}

// mixLogs generates the logs of eu and br, and executes them serially.
type mixLogs struct {
	random      *rand.Rand
	recordCount uint64
	balances    map[string]int64
}

func (l *mixLogs) generateRecord(homes txn.HomeSet, seal txn.Seal) []byte {
	l.recordCount++
	record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 1, Serial: l.recordCount}, Homes: homes}}
	if homes.Count() > 1 {
		record.View, record.Position = txn.InitialView, txn.NewCrossBorderPosition(txn.Seal{Time: seal.Time - 1}, record.ID)
	}
	var keys []txn.Key
	var mixed int64
	for home := range homes.All() {
		for _, id := range slices.Sorted(slices.Values(l.random.Perm(24)[:1+l.random.IntN(3)])) {
			key := txn.NewKey(home, 1).AppendInt(int64(id))
			mixed = mixBalance(mixed, l.balances[string(key)])
			keys, l.balances[string(key)] = append(keys, key), mixed
			record.Footprint.Keys = append(record.Footprint.Keys, txn.KeyAccess{Key: key, Mode: txn.Write})
		}
	}
	record.Program, _ = json.Marshal(keys)
	return record.Encode()
}

// appendRound gives engine one batch of each home.
func (l *mixLogs) appendRound(t *testing.T, engine *shard.Engine, seal txn.Seal) {
	crossBorder := l.generateRecord(txn.NewHomeSet(eu, br), seal)
	for _, home := range []txn.Home{eu, br} {
		batch := txn.Batch{Seal: seal, Certificates: []txn.Certificate{{Witness: br, Seal: seal}}, Entries: []txn.Entry{{Record: crossBorder}}}
		for index := range uint32(3) {
			batch.Entries = append(batch.Entries, txn.Entry{Index: 1 + index, Record: l.generateRecord(txn.NewHomeSet(home), seal)})
		}
		require.NoError(t, engine.Append(txn.Stream{Home: home}, &batch, nil))
	}
}

// Each restart continues from a checkpoint that was taken while the homes were running.
func TestConcurrentHomesMatchSerialExecutionAcrossRestarts(t *testing.T) {
	var store storagetest.Memory
	var engine *shard.Engine
	executed := map[uint64]bool{}
	startEngine := func() {
		engine = shard.NewEngine(shard.Config{
			Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "br"}, 1, 1), Storage: &store, Eras: singleEra{},
			Evaluate: evaluateMix, Limits: shard.Limits{CacheBytes: 16 << 10}, WorkLimits: shard.WorkLimits{InlineKeyCount: 16, SliceKeyCount: 5},
			OnOutcome: func(outcome shard.Outcome) {
				require.False(t, executed[outcome.ID.Serial])
				executed[outcome.ID.Serial] = true
			},
		})
		startHomeGoroutines(engine)
	}
	now := txn.Time(1_000_000)
	runTick := func() {
		engine.Tick(now, 0)
		require.NoError(t, engine.Run(now))
	}
	startEngine()
	logs := mixLogs{random: rand.New(rand.NewPCG(1, 0)), balances: map[string]int64{}}
	for range 1000 {
		now = now.Add(10 * time.Millisecond)
		logs.appendRound(t, engine, txn.Seal{Time: now})
		for runTick(); logs.recordCount-uint64(len(executed)) > 100; runTick() {
			time.Sleep(time.Microsecond)
		}
		if logs.random.IntN(8) > 0 {
			continue
		}
		snapshot := engine.TakeSnapshot()
		for ; snapshot == nil; snapshot = engine.TakeSnapshot() {
			time.Sleep(time.Microsecond)
			runTick()
		}
		engine.Stop()
		store.WriteCheckpoint(buildCheckpoint(snapshot))
		startEngine()
		r := codec.NewReader(store.State)
		require.NoError(t, engine.Restore(&r, store.PersonalState))
	}
	for ; uint64(len(executed)) < logs.recordCount; runTick() {
		time.Sleep(time.Microsecond)
	}
	for key, expected := range logs.balances {
		result, _ := engine.TryRead(&shard.ReadRequest{Span: txn.Span{Start: txn.Key(key)}, Mode: shard.ReadGuessing})
		require.Equal(t, expected, getBalance(result.Rows[0].Row))
	}
	engine.Stop()
}
