package linkproxy

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
)

const (
	// proxyVariable makes the test binary run a proxy. Its value is the delay, then each forward address.
	proxyVariable = "LINKPROXY_BENCHMARK_PROXY"
	messageSize   = 128
	senderCount   = 4
	loadDuration  = 5 * time.Second
)

func TestMain(m *testing.M) {
	if fields := strings.Fields(os.Getenv(proxyVariable)); len(fields) > 0 {
		panic(runChildProxy(fields[0], fields[1:]))
	}
	os.Exit(m.Run())
}

func runChildProxy(delayText string, forwardAddresses []string) error {
	delay, err := time.ParseDuration(delayText)
	if err != nil {
		return err
	}
	config := Config{GetDelay: func(_, _ txn.NodeID) time.Duration { return delay }, Logger: slog.Default()}
	for i, address := range forwardAddresses {
		listener, err := net.FileListener(os.NewFile(uintptr(3+i), "listener"))
		if err != nil {
			return err
		}
		config.Nodes = append(config.Nodes, Node{Listener: listener, ForwardAddress: address})
	}
	proxy, err := New(config)
	if err != nil {
		return err
	}
	return proxy.Run(context.Background())
}

// startChildProxy runs the proxy in a process of its own, so that its CPU time can be measured.
func startChildProxy(b *testing.B, nodeCount int, delay time.Duration) (n *network, stop func() (cpuTime time.Duration)) {
	n = &network{t: b, proxy: &Proxy{}}
	command, setting := exec.Command(os.Args[0]), proxyVariable+"="+delay.String()
	for range nodeCount {
		node, listener := listenOnLoopback(b), listenOnLoopback(b)
		file, err := listener.File()
		require.NoError(b, err)
		defer func() { _ = file.Close() }()
		n.nodes, n.proxy.config.Nodes = append(n.nodes, node), append(n.proxy.config.Nodes, Node{Listener: listener})
		command.ExtraFiles, setting = append(command.ExtraFiles, file), setting+" "+node.Addr().String()
	}
	command.Env, command.Stderr = append(os.Environ(), setting), os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(b, command.Start())
	return n, func() time.Duration {
		require.NoError(b, command.Process.Kill())
		_ = command.Wait()
		return command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	}
}

// sendMessages writes timestamped messages to random connections, in one burst about every millisecond.
func sendMessages(connections []net.Conn, seed uint64, messagesPerSecond float64) error {
	random, message := rand.New(rand.NewPCG(seed, 0)), make([]byte, messageSize)
	start, sentCount := time.Now(), 0.0
	for ; time.Since(start) < loadDuration; time.Sleep(time.Millisecond) {
		for dueCount := time.Since(start).Seconds() * messagesPerSecond; sentCount < dueCount; sentCount++ {
			binary.NativeEndian.PutUint64(message, uint64(time.Now().UnixNano()))
			if _, err := connections[random.IntN(len(connections))].Write(message); err != nil {
				return err
			}
		}
	}
	return nil
}

// receiveTransitTimes returns the time from each write until the kernel queued the message at receiver.
// The kernel's timestamp excludes the wakeup of this goroutine, which a real network would add too.
func receiveTransitTimes(receiver net.Conn) (transitTimes []time.Duration, err error) {
	raw, err := receiver.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	message, control := make([]byte, messageSize), make([]byte, controlBufferSize)
	waitErr := raw.Read(func(descriptor uintptr) (isDone bool) {
		err = enableTimestamps(int(descriptor))
		for err == nil {
			count, arrival, readErr := readWithTimestamp(int(descriptor), message, control)
			if count != messageSize {
				return !isRetryable(readErr)
			}
			if !arrival.IsZero() {
				transitTimes = append(transitTimes, arrival.Sub(time.Unix(0, int64(binary.NativeEndian.Uint64(message)))))
			}
		}
		return true
	})
	return transitTimes, cmp.Or(err, waitErr)
}

func measureLoad(b *testing.B, nodeCount int, messagesPerSecond float64, delay time.Duration) {
	n, stopProxy := startChildProxy(b, nodeCount, delay)
	var senders, receivers []net.Conn
	for i := range nodeCount * nodeCount {
		if source, destination := txn.NodeID(i/nodeCount+1), txn.NodeID(i%nodeCount+1); source != destination {
			senders, receivers = append(senders, n.dialNode(source, destination)), append(receivers, n.acceptAtNode(destination))
		}
	}
	for _, receiver := range receivers {
		_, err := transport.ReadPreamble(receiver)
		require.NoError(b, err)
	}
	var sending, receiving errgroup.Group
	transitTimes := make([][]time.Duration, len(receivers))
	for i, receiver := range receivers {
		receiving.Go(func() (err error) {
			transitTimes[i], err = receiveTransitTimes(receiver)
			return err
		})
	}
	for seed := range uint64(senderCount) {
		sending.Go(func() error { return sendMessages(senders, seed, messagesPerSecond/senderCount) })
	}
	require.NoError(b, sending.Wait())
	for _, sender := range senders {
		require.NoError(b, sender.Close())
	}
	require.NoError(b, receiving.Wait())
	b.ReportMetric(stopProxy().Seconds()/loadDuration.Seconds(), "proxy-cores")
	sorted := slices.Sorted(slices.Values(slices.Concat(transitTimes...)))
	for _, percentile := range []int{1, 50, 99} {
		excess := sorted[len(sorted)*percentile/100] - delay
		b.ReportMetric(float64(excess.Microseconds()), fmt.Sprintf("excess-p%d-us", percentile))
	}
}

// BenchmarkLoad reports the proxy's CPU use, and by how much it exceeds the configured delay, with a
// connection for every ordered pair of 36 nodes.
func BenchmarkLoad(b *testing.B) {
	for _, messagesPerSecond := range []float64{200, 10_000, 100_000} {
		for _, delay := range []time.Duration{500 * time.Microsecond, 75 * time.Millisecond} {
			b.Run(fmt.Sprintf("rate=%.0f/delay=%s", messagesPerSecond, delay), func(b *testing.B) {
				for b.Loop() {
					measureLoad(b, 36, messagesPerSecond, delay)
				}
			})
		}
	}
}

// BenchmarkRuntimeTimer shows how long the Go runtime takes for a 500 µs timer in an idle process.
func BenchmarkRuntimeTimer(b *testing.B) {
	for b.Loop() {
		time.Sleep(500 * time.Microsecond)
	}
}

// BenchmarkThroughput sends 512 MiB over one link.
func BenchmarkThroughput(b *testing.B) {
	for _, delay := range []time.Duration{500 * time.Microsecond, 150 * time.Millisecond} {
		b.Run(delay.String(), func(b *testing.B) {
			sender, receiver := startNetwork(b, delay, "", "eu", "us").openLink(1, 2)
			data := make([]byte, 512<<20)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				go func() { _, _ = sender.Write(data) }()
				_, err := io.CopyN(io.Discard, receiver, int64(len(data)))
				require.NoError(b, err)
			}
		})
	}
}
