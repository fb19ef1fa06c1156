package logserver

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// runnerCluster is runners on real files in one process, with a client on node 1.
type runnerCluster struct {
	t          testing.TB
	runners    []*Runner
	inbox      chan message.Message
	subscriber *feed.Subscriber
	stop       func()
}

func startRunnerCluster(t testing.TB, directory string, regionNames ...string) *runnerCluster {
	c := &runnerCluster{t: t, inbox: make(chan message.Message, 1024)}
	topology := placement.NewUniformTopology(regionNames, 1, 1)
	for i := range topology.GetNodeCount() {
		self := txn.NodeID(i + 1)
		runner, err := NewRunner(Config{
			Self: self, Topology: topology, FS: vfs.Default, Directory: filepath.Join(directory, strconv.Itoa(i)),
			Storage: raftlog.Options{SegmentAge: time.Second}, Rand: rand.New(rand.NewPCG(uint64(i), 0)),
			Send: func(m message.Message) { c.send(self, m) }, GetEraLead: func() time.Duration { return 0 },
		}, slog.Default())
		require.NoError(t, err)
		c.runners = append(c.runners, runner)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	for _, runner := range c.runners {
		group.Go(func() error { return runner.Run(ctx) })
	}
	c.stop = func() {
		cancel()
		require.NoError(t, group.Wait())
	}
	c.subscriber = feed.NewSubscriber(feed.SubscriberConfig{
		Self: 1, Sources: []txn.NodeID{1, 2, 3}, IsSliced: true, Send: func(m message.Message) { c.send(1, m) },
	})
	return c
}

func (c *runnerCluster) send(from txn.NodeID, m message.Message) {
	if m.From = from; m.Kind.IsForLogServer() {
		c.runners[m.To-1].Deliver(m)
		return
	}
	select {
	case c.inbox <- m:
	default:
	}
}

// waitForSection reads stream {0, 0} until a record has the expected personal section. It calls
// submit at the start and then periodically.
func (c *runnerCluster) waitForSection(expected string, submit func()) {
	retries, timeout := time.NewTicker(50*time.Millisecond), time.After(time.Minute)
	defer retries.Stop()
	submit()
	for {
		c.subscriber.Tick(readClock())
		select {
		case <-timeout:
			c.t.Fatalf("personal section %q was not delivered", expected)
		case <-retries.C:
			submit()
		case m := <-c.inbox:
			deliveries, err := c.subscriber.Receive(readClock(), m)
			require.NoError(c.t, err)
			for _, delivery := range deliveries {
				for _, section := range delivery.Personal {
					if string(section) == expected {
						return
					}
				}
			}
		}
	}
}

func (c *runnerCluster) submitToAllReplicas(record *txn.Record, section string) {
	for m := NewSubmit(1, txn.Stream{}, record.Encode(), []byte(section)); m.To <= 3; m.To++ {
		c.send(1, m)
	}
}

func (c *runnerCluster) commitRecord(serial uint64) {
	record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 1, Serial: serial}, Homes: txn.NewHomeSet(0)}}
	section := strconv.FormatUint(serial, 10)
	c.waitForSection(section, func() {
		record.Expiry = readClock().Add(5 * time.Second)
		c.submitToAllReplicas(&record, section)
	})
}

func TestRunnerCommitsAndRecoversOnRealFiles(t *testing.T) {
	directory := t.TempDir()
	c := startRunnerCluster(t, directory, "eu")
	c.commitRecord(42)
	require.Positive(t, c.runners[0].GetStatus().JobCount)
	c.stop()

	c = startRunnerCluster(t, directory, "eu")
	defer c.stop()
	c.waitForSection("42", func() {})
}

func TestLargestRecordCommits(t *testing.T) {
	c := startRunnerCluster(t, t.TempDir(), "eu")
	defer c.stop()
	record := txn.Record{Header: txn.Header{Homes: txn.NewHomeSet(0)}, Program: make([]byte, 64<<20)}
	var submittedAt txn.Time
	c.commitRecord(1)
	c.waitForSection("large", func() {
		if now := readClock(); now.HasElapsed(submittedAt, 3*time.Second) {
			submittedAt, record.Expiry = now, now.Add(5*time.Second)
			c.submitToAllReplicas(&record, "large")
		}
	})
}

func TestFullInboxDropsSubmissionsFirst(t *testing.T) {
	runner := &Runner{wakeup: make(chan struct{}, 1), server: &Server{config: Config{Topology: placement.NewUniformTopology([]string{"eu"}, 1, 1)}}}
	payload := make([]byte, 1<<20-messageOverheadBytes)
	for _, kind := range []message.Kind{message.Submit, message.Raft} {
		for range 200 {
			runner.Deliver(message.Message{Kind: kind, Public: payload})
		}
	}
	require.Len(t, runner.inbox.messages, maxInboxBytes>>20)
	require.Equal(t, message.Raft, runner.inbox.messages[maxInboxBytes>>21].Kind)
	require.EqualValues(t, 400-maxInboxBytes>>20, runner.GetDroppedCount())
}

func TestClockProbeIsAnsweredWithoutATick(t *testing.T) {
	var replies []message.Message
	server, err := New(startTime, Config{
		Self: 1, Topology: placement.NewUniformTopology([]string{"eu"}, 1, 1), FS: vfs.NewMem(), Directory: "data",
		Rand: rand.New(rand.NewPCG(1, 0)), Send: func(m message.Message) { replies = append(replies, m) },
	})
	require.NoError(t, err)
	probe := NewClockProbe(1, 77)
	probe.From = 3
	require.NoError(t, server.Step(startTime, probe))
	require.Len(t, replies, 1)
	sentAt, receivedAt, err := DecodeClockReply(replies[0])
	require.NoError(t, err)
	require.Equal(t, []any{txn.NodeID(3), txn.Time(77), startTime}, []any{replies[0].To, sentAt, receivedAt})
}

// BenchmarkCommit measures back-to-back commits with a personal section on six regions in one process,
// without network delay.
func BenchmarkCommit(b *testing.B) {
	c := startRunnerCluster(b, b.TempDir(), "eu", "us", "br", "in", "jp", "au")
	defer c.stop()
	c.commitRecord(0)
	for serial := uint64(1); b.Loop(); serial++ {
		c.commitRecord(serial)
	}
}
