package linkproxy

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func newCut(a, b txn.NodeID) Fault {
	return Fault{SideA: []txn.NodeID{a}, SideB: []txn.NodeID{b}, IsCut: true}
}

// Writes of random sizes cross while the delay changes. Each sender closes as soon as it has written
// everything, so the proxy must also drain its queue before it closes the other side.
func TestStreamsArriveIntactWhileDelayChanges(t *testing.T) {
	n := startNetwork(t, 2*time.Millisecond, "", "eu", "us", "br")
	var group errgroup.Group
	links := []link{{Source: 1, Destination: 2}, {Source: 2, Destination: 1}, {Source: 3, Destination: 1}}
	sent, received := make([][]byte, len(links)), make([][]byte, len(links))
	for i, l := range links {
		sender, receiver := n.openLink(l.Source, l.Destination)
		sent[i] = generateBytes(byte(i), 16<<20)
		group.Go(func() error {
			random := rand.New(rand.NewPCG(uint64(i), 0))
			for rest := sent[i]; len(rest) > 0; {
				count, err := sender.Write(rest[:min(len(rest), 1+random.IntN(1<<random.IntN(17)))])
				if err != nil {
					return err
				}
				rest = rest[count:]
			}
			return sender.Close()
		})
		group.Go(func() (err error) {
			received[i], err = io.ReadAll(receiver)
			return err
		})
	}
	for range 20 {
		require.NoError(t, n.proxy.AddFault(Fault{SideA: []txn.NodeID{1}, SideB: []txn.NodeID{2}, Delay: 10 * time.Millisecond}))
		time.Sleep(2 * time.Millisecond)
		n.proxy.Heal()
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, group.Wait())
	for i := range links {
		require.True(t, bytes.Equal(sent[i], received[i]), "link %v", links[i])
	}
	require.Zero(t, n.getQueuedBytes())
}

func TestDelaysAccumulateAndAreNeverShort(t *testing.T) {
	const delay = 20 * time.Millisecond
	n := startNetwork(t, delay, "", "eu", "us")
	sender, receiver := n.openLink(1, 2)
	for expected := delay; expected <= 3*delay; expected += delay {
		start := time.Now()
		writeText(t, sender, "x")
		requireText(t, receiver, "x")
		require.GreaterOrEqual(t, time.Since(start), expected-deliveryTolerance)
		require.NoError(t, n.proxy.AddFault(Fault{SideA: []txn.NodeID{2}, SideB: []txn.NodeID{1}, Delay: delay}))
	}
}

func TestHealReleasesDelayedBytes(t *testing.T) {
	n := startNetwork(t, 0, "", "eu", "us")
	sender, receiver := n.openLink(1, 2)
	require.NoError(t, n.proxy.AddFault(Fault{SideA: []txn.NodeID{1}, SideB: []txn.NodeID{2}, Delay: MaxDelay}))
	writeText(t, sender, "delayed")
	requireSilence(t, receiver)
	n.proxy.Heal()
	requireText(t, receiver, "delayed")
}

func TestCutIsSilentAndHealClosesOnlyCutConnections(t *testing.T) {
	n := startNetwork(t, 0, "", "eu", "us", "br")
	sender, receiver := n.openLink(1, 2)
	reverseSender, reverseReceiver := n.openLink(2, 1)
	otherSender, otherReceiver := n.openLink(1, 3)
	require.NoError(t, n.proxy.AddFault(newCut(1, 2)))

	writeText(t, sender, "lost")
	requireSilence(t, receiver)
	requireSilence(t, sender)
	require.NoError(t, reverseSender.Close())
	requireSilence(t, reverseReceiver)
	writeText(t, otherSender, "during")
	requireText(t, otherReceiver, "during")

	n.proxy.Heal()
	for _, connection := range []net.Conn{sender, receiver, reverseReceiver} {
		requireClosed(t, connection)
	}
	writeText(t, otherSender, "after")
	requireText(t, otherReceiver, "after")
	sender, receiver = n.openLink(1, 2)
	writeText(t, sender, "again")
	requireText(t, receiver, "again")
}

func TestOneWayCutKeepsTheReverseLink(t *testing.T) {
	n := startNetwork(t, 0, "", "eu", "us")
	sender, receiver := n.openLink(1, 2)
	reverseSender, reverseReceiver := n.openLink(2, 1)
	cut := newCut(1, 2)
	cut.IsOneWay = true
	require.NoError(t, n.proxy.AddFault(cut))
	writeText(t, sender, "lost")
	requireSilence(t, receiver)
	writeText(t, reverseSender, "delivered")
	requireText(t, reverseReceiver, "delivered")
}

func TestFaultsAndCapturesApplyToWhatTheAcceptorWrites(t *testing.T) {
	directory := t.TempDir()
	n := startNetwork(t, 0, directory, "eu", "us")
	dialer, acceptor := n.openLink(1, 2)
	require.NoError(t, n.proxy.AddFault(Fault{SideA: []txn.NodeID{2}, SideB: []txn.NodeID{1}, IsOneWay: true, Delay: MaxDelay}))
	writeText(t, acceptor, "delayed")
	requireSilence(t, dialer)
	n.proxy.Heal()
	requireText(t, dialer, "delayed")
	captured, err := os.ReadFile(filepath.Join(directory, "us-eu.bin"))
	require.NoError(t, err)
	require.Equal(t, "delayed", string(captured))

	require.NoError(t, n.proxy.AddFault(Fault{SideA: []txn.NodeID{2}, SideB: []txn.NodeID{1}, IsOneWay: true, IsCut: true}))
	writeText(t, acceptor, "lost")
	writeText(t, dialer, "delivered")
	requireText(t, acceptor, "delivered")
	requireSilence(t, dialer)
	n.proxy.Heal()
	requireClosed(t, dialer)
}

func TestLastBytesOfAStoppedAcceptorArriveAlthoughAWriteToItFails(t *testing.T) {
	n := startNetwork(t, 0, "", "eu", "us")
	dialer, acceptor := n.openLink(1, 2)
	require.NoError(t, n.proxy.AddFault(Fault{SideA: []txn.NodeID{2}, SideB: []txn.NodeID{1}, IsOneWay: true, Delay: MaxDelay}))
	writeText(t, acceptor, "last")
	require.NoError(t, acceptor.Close())
	for range 2 {
		writeText(t, dialer, "refused")
		requireSilence(t, dialer)
	}
	n.proxy.Heal()
	requireText(t, dialer, "last")
	requireClosed(t, dialer)
}

func TestCaptureKeepsAValueWholeThatAnotherConnectionInterrupts(t *testing.T) {
	directory := t.TempDir()
	n := startNetwork(t, 0, directory, "eu", "us")
	sender, receiver := n.openLink(1, 2)
	for _, text := range []string{"\x01\x00\x00\x00\x06\x00\x00\x00\x00CRC.can", "ary"} {
		writeText(t, sender, text)
		requireText(t, receiver, text)
		n.openLink(1, 2)
	}
	captured, err := os.ReadFile(filepath.Join(directory, "eu-us.bin"))
	require.NoError(t, err)
	require.Contains(t, string(captured), "canary")
}

func TestCutDropsBytesInFlight(t *testing.T) {
	n := startNetwork(t, 0, "", "eu", "us")
	sender, receiver := n.openLink(1, 2)
	require.NoError(t, n.proxy.AddFault(Fault{SideA: []txn.NodeID{1}, SideB: []txn.NodeID{2}, Delay: MaxDelay}))
	writeText(t, sender, "in flight")
	require.Eventually(t, func() bool { return n.getQueuedBytes() > 0 }, testTimeout, time.Millisecond)
	require.NoError(t, n.proxy.AddFault(newCut(1, 2)))
	require.Zero(t, n.getQueuedBytes())
	n.proxy.Heal()
	requireClosed(t, receiver)
}

func TestConnectionOpenedDuringCutReachesNoNode(t *testing.T) {
	n := startNetwork(t, 0, "", "eu", "us")
	require.NoError(t, n.proxy.AddFault(newCut(1, 2)))
	first := n.dialNode(1, 2)
	requireSilence(t, first)
	second := n.dialNode(1, 2)
	requireClosed(t, first)
	require.NoError(t, n.nodes[1].SetDeadline(time.Now().Add(silenceWindow)))
	_, err := n.nodes[1].Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	n.proxy.Heal()
	requireClosed(t, second)
}

func TestStalledReceiverCausesBackpressure(t *testing.T) {
	n := startNetwork(t, time.Millisecond, "", "eu", "us")
	sender, receiver := n.openLink(1, 2)
	data := generateBytes(1, 2*maxStreamQueuedBytes)
	require.NoError(t, sender.SetWriteDeadline(time.Now().Add(time.Second)))
	writtenBytes, err := sender.Write(data)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.LessOrEqual(t, n.getQueuedBytes(), int64(maxStreamQueuedBytes+readBufferSize+chunkOverheadBytes))

	require.NoError(t, sender.Close())
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data[:writtenBytes], received))
}

func TestStoppedDestinationClosesSource(t *testing.T) {
	n := startNetwork(t, 0, "", "eu", "us")
	sender, receiver := n.openLink(1, 2)
	require.NoError(t, receiver.Close())
	requireClosed(t, sender)
	require.NoError(t, n.nodes[1].Close())
	requireClosed(t, n.dialNode(1, 2))
}

func TestInvalidPreambleIsRefused(t *testing.T) {
	n := startNetwork(t, 0, "", "eu", "us")
	for _, header := range [][]byte{
		[]byte("not a preamble"),
		link{Source: 0, Destination: 2}.Append(nil),
		link{Source: 3, Destination: 2}.Append(nil),
		link{Source: 2, Destination: 1}.Append(nil),
	} {
		requireClosed(t, n.dialWithHeader(2, header))
	}
	n.openLink(1, 2)
}

func TestCaptureHoldsExactlyTheBytesBetweenRegions(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "eu-br.bin"), []byte("previous run"), 0o644))
	n := startNetwork(t, 0, directory, "eu", "eu", "br")
	for destination, text := range map[txn.NodeID]string{2: "inside eu", 3: "to br"} {
		sender, receiver := n.openLink(1, destination)
		writeText(t, sender, text)
		requireText(t, receiver, text)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	actual := map[string]string{}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		actual[entry.Name()] = string(data)
	}
	preamble := string(link{Source: 1, Destination: 3}.Append(nil))
	require.Equal(t, map[string]string{"eu-br.bin": "previous run" + preamble + "to br", "br-eu.bin": ""}, actual)
}

func TestCaptureFailureStopsTheProxy(t *testing.T) {
	n := startNetwork(t, 0, t.TempDir(), "eu", "br")
	require.NoError(t, n.proxy.captures[regionPair{"eu", "br"}].Close())
	n.dialNode(1, 2)
	require.ErrorContains(t, n.waitForExit(), "capture: write")
}

func TestClientControlsFaults(t *testing.T) {
	n := startNetwork(t, 0, "", "eu", "us")
	server := httptest.NewServer(NewControlHandler(n.proxy))
	defer server.Close()
	client, ctx := Client{Address: server.Listener.Addr().String()}, t.Context()

	require.NoError(t, client.AddFault(ctx, newCut(1, 2)))
	require.ErrorContains(t, client.AddFault(ctx, newCut(1, 3)), "node ID is 3, expected 1 to 2")
	require.ErrorContains(t, client.AddFault(ctx, Fault{Delay: -time.Second}), "delay is -1s")
	faults, err := client.ListFaults(ctx)
	require.NoError(t, err)
	require.Equal(t, []Fault{newCut(1, 2)}, faults)
	require.NoError(t, client.Heal(ctx))
	require.Empty(t, n.proxy.ListFaults())
}
