package netbatch

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/cadence"
)

const testTimeout = time.Minute

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startPoller(t *testing.T, config Config) *Poller {
	p, err := NewPoller(config)
	checkNoError(t, err)
	t.Cleanup(func() { checkNoError(t, p.Close()) })
	return p
}

// connectPair returns the two ends of a connection, the first of which p has adopted.
func connectPair(t *testing.T, p *Poller) (*Socket, net.Conn) {
	return connectWrappedPair(t, p.AdoptClient)
}

func connectWrappedPair(t *testing.T, wrap func(net.Conn) (*Socket, error)) (wrapped *Socket, peer net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	checkNoError(t, err)
	peer, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	checkNoError(t, err)
	t.Cleanup(func() { _ = peer.Close() })
	accepted, err := listener.Accept()
	checkNoError(t, errors.Join(err, listener.Close()))
	wrapped, err = wrap(accepted)
	checkNoError(t, err)
	checkNoError(t, errors.Join(wrapped.SetDeadline(time.Now().Add(testTimeout)), peer.SetDeadline(time.Now().Add(testTimeout))))
	return wrapped, peer
}

// Writes of random sizes and pauses move the sockets between both sets and fill the kernel's buffers. The
// end of the input arrives together with its last bytes.
func TestEchoKeepsEveryByte(t *testing.T) {
	for _, wrap := range []func(net.Conn) (*Socket, error){
		startPoller(t, Config{GetIntervals: fixClientPoll(100 * time.Microsecond)}).AdoptClient,
		startPoller(t, Config{GetIntervals: fixClientPoll(time.Microsecond)}).AdoptClient,
		startPoller(t, Config{}).AdoptPeer,
	} {
		var group errgroup.Group
		for seed := range uint64(8) {
			adopted, peer := connectWrappedPair(t, wrap)
			random := rand.New(rand.NewPCG(seed, 0))
			expected := make([]byte, 8<<20)
			_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
			group.Go(func() error {
				_, err := io.CopyBuffer(adopted, adopted, make([]byte, 1000<<seed))
				return errors.Join(err, adopted.Close())
			})
			group.Go(func() error {
				for rest, writeCount := expected, 0; len(rest) > 0; writeCount++ {
					length := 1 + random.IntN(100)
					if writeCount%64 == 63 {
						length = random.IntN(6 << 20)
					} else if writeCount%64 > 16 {
						time.Sleep(time.Millisecond)
					}
					length, err := peer.Write(rest[:min(length, len(rest))])
					if rest = rest[length:]; err != nil {
						return err
					}
				}
				return peer.(*net.TCPConn).CloseWrite()
			})
			group.Go(func() error {
				time.Sleep(200 * time.Millisecond)
				actual, err := io.ReadAll(peer)
				if !bytes.Equal(actual, expected) {
					t.Errorf("seed %d: the echo of %d bytes differs from the %d bytes sent", seed, len(actual), len(expected))
				}
				return err
			})
		}
		checkNoError(t, group.Wait())
	}
}

func TestDeadlineAndCloseInterruptRead(t *testing.T) {
	adopted, peer := connectPair(t, startPoller(t, Config{GetIntervals: fixClientPoll(time.Millisecond)}))
	buffer := make([]byte, 1)
	checkNoError(t, adopted.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	if _, err := adopted.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read past its deadline returned %v", err)
	}
	_, err := peer.Write([]byte{1})
	checkNoError(t, errors.Join(err, adopted.SetReadDeadline(time.Time{})))
	_, err = adopted.Read(buffer)
	checkNoError(t, err)
	time.AfterFunc(10*time.Millisecond, func() { _ = adopted.Close() })
	if _, err := adopted.Read(buffer); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Read of a closed socket returned %v", err)
	}
}

// A mark from before its input was sent would let a read miss an acknowledged write.
func TestMarkFollowsInputAndIsConsumedOnce(t *testing.T) {
	var sentCount atomic.Uint64
	adopted, peer := connectPair(t, startPoller(t, Config{GetIntervals: fixClientPoll(5 * time.Microsecond), TakeMark: sentCount.Load}))
	go func() {
		for range 250 {
			_, _ = peer.Write([]byte{byte(sentCount.Add(1))})
			time.Sleep(rand.N(100 * time.Microsecond))
		}
	}()
	for buffer, markCount := make([]byte, 1), 0; buffer[0] < 250; {
		_, err := adopted.Read(buffer)
		checkNoError(t, err)
		mark := adopted.ConsumeMark()
		if mark != 0 {
			markCount++
		}
		if markCount == 0 || mark != 0 && mark < uint64(buffer[0]) || adopted.ConsumeMark() != 0 {
			t.Fatalf("byte %d has mark %d after %d marks, or has it twice", buffer[0], mark, markCount)
		}
	}
}

func TestOnlySocketsWithLongWaitsAreDelayed(t *testing.T) {
	p := startPoller(t, Config{GetIntervals: fixClientPoll(time.Millisecond)})
	adopted, _ := connectPair(t, p)
	adopted.mutex.Lock()
	defer adopted.mutex.Unlock()
	const long, short = time.Second, time.Microsecond
	for _, test := range []struct {
		name        string
		waits       []time.Duration
		expectedSet int
	}{
		{"pooled connection", []time.Duration{long}, p.delayedSet},
		{"interactive transactions", []time.Duration{long, short, short}, p.immediateSet},
		{"occasional burst", []time.Duration{short, long, long, long, long}, p.delayedSet},
		{"closed loop", []time.Duration{short}, p.immediateSet},
	} {
		for i := range 100 {
			adopted.recordWaitLocked(test.waits[i%len(test.waits)])
		}
		if adopted.set != test.expectedSet {
			t.Errorf("%s: the socket is in set %d, expected %d", test.name, adopted.set, test.expectedSet)
		}
	}
}

func TestDirectWriteReportsItsProgressAtTheDeadline(t *testing.T) {
	direct, peer := connectWrappedPair(t, startPoller(t, Config{}).AdoptPeer)
	var expectedLength int
	for data := make([]byte, 64<<20); expectedLength == 0; {
		checkNoError(t, direct.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
		var err error
		if expectedLength, err = direct.Write(data); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("Write returned %v, expected os.ErrDeadlineExceeded", err)
		}
	}
	checkNoError(t, direct.Close())
	length, err := io.Copy(io.Discard, peer)
	if checkNoError(t, err); int(length) != expectedLength {
		t.Fatalf("the peer received %d bytes, expected %d", length, expectedLength)
	}
}

// A mark from before the end of the previous statement would let a read miss what was acknowledged during it.
func TestInputGetsNoMarkWhileItsReaderIsBusy(t *testing.T) {
	var mark atomic.Uint64
	adopted, peer := connectPair(t, startPoller(t, Config{TakeMark: mark.Load}))
	buffer := make([]byte, 1)
	adopted.SetNonBlockingRead(true)
	if _, err := adopted.Read(buffer); !errors.Is(err, ErrWouldBlock) {
		t.Fatalf("Read without input returned %v", err)
	}
	adopted.SetNonBlockingRead(false)
	_, err := peer.Write(buffer)
	checkNoError(t, err)
	time.Sleep(50 * time.Millisecond)
	mark.Store(1)
	_, err = adopted.Read(buffer)
	if checkNoError(t, err); adopted.ConsumeMark() != 1 {
		t.Fatal("the mark precedes the Read")
	}
}

func fixClientPoll(interval time.Duration) func() cadence.Intervals {
	return func() cadence.Intervals { return cadence.Intervals{ClientPoll: interval} }
}
