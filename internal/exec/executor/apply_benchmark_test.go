package executor

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/storage"
)

// The generated logs resemble those of the reference workload at a high rate. Each transaction updates two rows and inserts one.
const (
	applyRoundInterval                            = 5 * time.Millisecond
	applyCrossBorderPercent, applyReplayedPercent = 7, 10
	applyRowCount, applyRowBytes                  = 50_000, 80
	// applyHashCount makes a program take about as long as the SQL of a trip.
	applyHashCount = 100
	// The reads are of the node's own home.
	applyReadRate, applyReaderCount = 60_000, 2
	// unpacedRate gives the batch sizes of the run that feeds the node as fast as it applies.
	unpacedRate = 150_000
)

var applyHomePercents = []int{30, 22, 20, 14, 9, 5}

// BenchmarkApplyRate feeds one Runner, with real storage and checkpoints, the logs of six homes while it serves point reads.
// An operation is one transaction, so use -benchtime with a count.
func BenchmarkApplyRate(b *testing.B) {
	b.Run("unpaced", func(b *testing.B) { measureApplyRate(b, unpacedRate, false) })
	for _, rate := range []int{15_000, 75_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) { measureApplyRate(b, rate, true) })
	}
}

func measureApplyRate(b *testing.B, rate int, isPaced bool) {
	// maxLead bounds how far the feed runs ahead of the node, as the window of a subscription does.
	const maxLead = 20 * applyRoundInterval
	roundSize := rate / int(time.Second/applyRoundInterval)
	rounds := generateRounds(1+b.N/roundSize, roundSize)
	runner := startBenchmarkRunner(b)
	awaitFrontiers := func(sealTime txn.Time) {
		for home := range applyHomePercents {
			for runner.GetFrontier(txn.Home(home)).Time < sealTime {
				time.Sleep(time.Millisecond)
			}
		}
	}
	runtime.GC()
	stopReaders := startReaders(runner, rate)
	startedAt, startCPU := time.Now(), readProcessCPU(b)
	b.ResetTimer()
	for index, batches := range rounds {
		if isPaced {
			time.Sleep(time.Until(startedAt.Add(time.Duration(index) * applyRoundInterval)))
		}
		runner.Update(func(x *Executor, now txn.Time) {
			for home := range batches {
				require.NoError(b, x.logs.appendDelivery(now, x.followers.byHome[home][0], &feed.Delivery{Batch: batches[home]}))
			}
		})
		signalWakeup(runner.runWakeup)
		awaitFrontiers(batches[0].Seal.Time.Add(-maxLead))
	}
	transactionCount := len(rounds) * roundSize
	for committedCount := 0; committedCount < transactionCount; time.Sleep(time.Millisecond) {
		runner.View(func(x *Executor) { committedCount = int(x.GetStatistics().CommittedCount) })
	}
	b.StopTimer()
	seconds, readDurations := time.Since(startedAt).Seconds(), stopReaders()
	b.ReportMetric(float64(transactionCount)/seconds, "transactions/s")
	b.ReportMetric(float64((readProcessCPU(b)-startCPU).Microseconds())/float64(transactionCount), "cpu-µs/transaction")
	b.ReportMetric(float64(len(readDurations))/seconds, "reads/s")
	if len(readDurations) > 0 {
		b.ReportMetric(float64(readDurations[len(readDurations)*999/1000].Microseconds()), "read-p99.9-µs")
	}
}

func startBenchmarkRunner(b *testing.B) *Runner {
	store, err := storage.OpenReplaceable(storage.Options{Directory: b.TempDir(), CacheBytes: 1 << 30})
	require.NoError(b, err)
	config := newTestConfig(func(message.Message) {})
	config.Topology = placement.NewUniformTopology([]string{"in", "eu", "us", "br", "jp", "au"}, 1, 1)
	config.Reads = readclient.New(config.Self, config.Topology, config.Send, config.Random)
	config.Storage, config.CacheBytes, config.Evaluate = store, 2<<30, evaluateGenerated
	x, err := New(ReadClock(), config)
	require.NoError(b, err)
	x.shards.SetReadable(true)
	runner := NewRunner(x)
	var group errgroup.Group
	group.Go(func() error { return runner.Run(b.Context(), 10*time.Second, store) })
	b.Cleanup(func() {
		require.NoError(b, group.Wait())
		require.NoError(b, store.Close())
	})
	return runner
}

// startReaders returns a function that stops the readers, and returns the sorted durations of their reads.
func startReaders(runner *Runner, transactionRate int) (stop func() []time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	interval := time.Second * applyReaderCount / time.Duration(min(applyReadRate, transactionRate))
	durations := make([][]time.Duration, applyReaderCount)
	var group errgroup.Group
	for index := range durations {
		group.Go(func() error {
			for dueAt := time.Now(); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				for now := time.Now(); dueAt.Before(now); dueAt = dueAt.Add(interval) {
					request := shard.ReadRequest{Span: txn.Span{Start: buildGeneratedKey(0, 0, rand.IntN(applyRowCount))}, Limit: 1}
					startedAt := time.Now()
					request.Position = runner.GetFrontier(0).GetLastPosition()
					runner.TryRead(&request)
					durations[index] = append(durations[index], time.Since(startedAt))
				}
			}
			return nil
		})
	}
	return func() []time.Duration {
		cancel()
		_ = group.Wait()
		return slices.Sorted(slices.Values(slices.Concat(durations...)))
	}
}

func buildGeneratedKey(home txn.Home, relationIndex, id int) txn.Key {
	return txn.NewKey(home, txn.FirstUserRelationID+txn.RelationID(relationIndex)).AppendInt(int64(id))
}

// evaluateGenerated rewrites the keys of program, each of which follows its length.
func evaluateGenerated(_ *globallog.Snapshot, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
	sum := sha256.Sum256(program)
	for range applyHashCount {
		sum = sha256.Sum256(sum[:])
	}
	for ; len(program) > 0; program = program[1+program[0]:] {
		if err := store.Put(program[1:1+program[0]], buildGeneratedRow(int(sum[0]))); err != nil {
			return nil, false, err
		}
	}
	return nil, true, nil
}

func buildGeneratedRow(value int) row.Row {
	built := make(row.Row, 0, 2*applyRowBytes)
	for len(built) < applyRowBytes {
		built = built.AppendInt(int64(value+len(built)) << 32)
	}
	return built
}

// generateRounds returns the batches of each round, by home.
func generateRounds(roundCount, roundSize int) (rounds [][]txn.Batch) {
	random, seal := rand.New(rand.NewPCG(1, 0)), txn.Seal{Time: ReadClock()}
	for round := range roundCount {
		seal.Time = seal.Time.Add(applyRoundInterval)
		batches := make([]txn.Batch, len(applyHomePercents)+1)
		for home := range batches {
			batches[home] = txn.Batch{Sequence: uint64(round + 1), Seal: seal, Leader: 1, Certificates: []txn.Certificate{{Witness: 1, Seal: seal}}}
		}
		for index := range roundSize {
			record := generateRecord(random, 1+round*roundSize+index, seal)
			for home := range record.Homes.All() {
				batches[home].Entries = append(batches[home].Entries, txn.Entry{Index: uint32(len(batches[home].Entries)), Record: record.Encode()})
			}
		}
		rounds = append(rounds, batches)
	}
	return rounds
}

func drawHome(random *rand.Rand) (home txn.Home) {
	for percent := random.IntN(100); percent >= applyHomePercents[home]; home++ {
		percent -= applyHomePercents[home]
	}
	return home
}

func generateRecord(random *rand.Rand, serial int, seal txn.Seal) *txn.Record {
	home, percent := drawHome(random), random.IntN(100)
	other := home
	for percent < applyCrossBorderPercent && other == home {
		other = drawHome(random)
	}
	record := &txn.Record{Reported: txn.SerialRange{End: uint64(serial)}, PersonalHome: home}
	record.ID, record.Expiry = txn.ID{Origin: 1 + txn.NodeID(home)*placement.ZonesPerRegion, Serial: uint64(serial)}, seal.Time.Add(localLifetime)
	for _, key := range []txn.Key{
		buildGeneratedKey(min(home, other), 0, random.IntN(applyRowCount)), buildGeneratedKey(max(home, other), 1, random.IntN(applyRowCount)),
		buildGeneratedKey(max(home, other), 2, serial),
	} {
		record.Footprint.Keys = append(record.Footprint.Keys, txn.KeyAccess{Key: key, Mode: txn.Write})
		record.Program = append(append(record.Program, byte(len(key))), key...)
	}
	record.Homes, record.Buckets = record.Footprint.CollectHomes(), record.Footprint.CollectBuckets()
	if other != home {
		record.View, record.Position = txn.InitialView, txn.NewCrossBorderPosition(txn.Seal{Time: seal.Time - 1}, record.ID)
	}
	if percent < applyCrossBorderPercent+applyReplayedPercent {
		return record
	}
	writes, written := txn.WriteSet{Keys: record.Footprint.Keys}, buildGeneratedRow(serial)
	update := txn.Assignment{Row: written, Undo: txn.NewUndo(txn.Position{Time: 1}, written, written)}
	for _, assignment := range []txn.Assignment{update, update, {Row: written, WasAbsent: true}} {
		assignment.Encode(&writes.Assignments)
	}
	return record.BuildResolved(&writes, writes.Keys[0].Key.GetBucket())
}

func readProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
