package mirror

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

const homeLeader, mirrorLeader = txn.NodeID(1), txn.NodeID(4)

// testLink is the leader of a stream, a mirror's leader, and the mirror's log.
type testLink struct {
	t         *testing.T
	now       txn.Time
	publisher *feed.Publisher
	mirror    *Mirror
	homeTail  batchlog.Tail
	batches   []feed.EncodedBatch

	isStalled    bool
	uncommitted  [][]feed.EncodedBatch
	appendCount  int
	committed    batchlog.Tail
	certificates []txn.Certificate
	progress     map[txn.NodeID]uint64
	lastError    error
}

func newTestLink(t *testing.T, stream txn.Stream) *testLink {
	l := &testLink{t: t, now: 1e15, progress: map[txn.NodeID]uint64{}}
	topology := placement.NewUniformTopology([]string{"eu", "us"}, 1, 1)
	// The clock starts at an append time of the mirror's region.
	l.now = l.now.Add(topology.GetPhase(topology.GetLocation(mirrorLeader).Region, txn.BusyAppendInterval))
	l.publisher = feed.NewPublisher(topology, stream, l, func(m message.Message) {
		m.From = homeLeader
		if err := l.mirror.Receive(l.now, m); err != nil {
			l.lastError = err
		}
	})
	l.mirror = New(Config{
		Self: mirrorLeader, Topology: topology, Stream: stream,
		Send: func(m message.Message) {
			m.From = mirrorLeader
			request, err := feed.DecodeRequest(m)
			require.NoError(t, err)
			if m.To == homeLeader {
				l.publisher.Receive(l.now, request)
			}
		},
		SendCertificate: func(to txn.NodeID, certificate txn.Certificate) {
			require.Equal(t, homeLeader, to)
			require.Equal(t, txn.Certificate{Witness: 1, Seal: l.committed.Seal}, certificate)
			l.certificates = append(l.certificates, certificate)
		},
		SendProgress: func(to txn.NodeID, sequence uint64) { l.progress[to] = sequence },
	})
	l.mirror.StartLeading(l.now, l, l.committed)
	return l
}

func (l *testLink) GetSourceState() feed.SourceState {
	return feed.SourceState{FirstSequence: 1, LastSequence: uint64(len(l.batches)), Leader: homeLeader}
}

func (l *testLink) ReadBatches(sequence uint64, _ int) ([]feed.EncodedBatch, error) {
	return l.batches[sequence-1 : sequence], nil
}

func (l *testLink) CanAppend(maxInFlight int) bool { return len(l.uncommitted) < maxInFlight }

func (l *testLink) IsHandoverPending() bool { return false }

func (l *testLink) Append(batches []feed.EncodedBatch) error {
	l.uncommitted, l.appendCount = append(l.uncommitted, append([]feed.EncodedBatch(nil), batches...)), l.appendCount+1
	return nil
}

// sealBatch commits a batch at home, with a record and a personal section unless recordBytes is 0.
func (l *testLink) sealBatch(recordBytes int) {
	batch := txn.Batch{
		Sequence: l.homeTail.Sequence + 1, Seal: txn.Seal{Time: l.now}, PreviousHash: l.homeTail.Hash, Leader: homeLeader,
	}
	var sections [][]byte
	if recordBytes > 0 {
		batch.Entries, sections = []txn.Entry{{Record: make([]byte, recordBytes)}}, [][]byte{[]byte("alice")}
	}
	encoded := feed.EncodeBatch(&batch, sections)
	l.batches, l.homeTail = append(l.batches, encoded), batchlog.NewTail(&batch, encoded.Public)
}

func (l *testLink) advance(duration time.Duration) {
	for end := l.now.Add(duration); l.now < end; l.now = l.now.Add(time.Millisecond) {
		for ; !l.isStalled && len(l.uncommitted) > 0; l.uncommitted = l.uncommitted[1:] {
			for _, encoded := range l.uncommitted[0] {
				require.Empty(l.t, encoded.Personal)
				batch, err := txn.DecodeBatch(encoded.Public)
				require.NoError(l.t, err)
				require.NoError(l.t, l.committed.Extend(&batch, encoded.Public))
				require.NoError(l.t, l.mirror.ObserveCommit(&batch))
			}
		}
		require.NoError(l.t, l.publisher.Tick(l.now))
		require.NoError(l.t, l.mirror.Tick(l.now))
	}
}

func (l *testLink) sealBatches(count, recordBytes int, interval time.Duration) {
	for range count {
		l.sealBatch(recordBytes)
		l.advance(interval)
	}
}

func TestCertificatesAndProgressDescribeOnlyCommittedBatches(t *testing.T) {
	l := newTestLink(t, txn.Stream{})
	l.isStalled = true
	l.sealBatches(3, 10, time.Second)
	require.Empty(t, l.certificates)
	require.Equal(t, map[txn.NodeID]uint64{1: 0, 2: 0, 3: 0}, l.progress)

	l.isStalled = false
	l.advance(time.Millisecond)
	require.Equal(t, []txn.Certificate{{Witness: 1, Seal: l.homeTail.Seal}}, l.certificates)
	l.advance(progressInterval)
	require.Len(t, l.certificates, 1+int(progressInterval/certificateRepeatInterval))
	require.Equal(t, map[txn.NodeID]uint64{1: 3, 2: 3, 3: 3}, l.progress)
}

func TestGlobalStreamGetsProgressButNoCertificates(t *testing.T) {
	l := newTestLink(t, txn.GlobalStream)
	l.sealBatches(1, 10, 2*time.Second)
	require.Empty(t, l.certificates)
	require.Equal(t, map[txn.NodeID]uint64{1: 1, 2: 1, 3: 1, 4: 1, 5: 1, 6: 1}, l.progress)
}

func TestAppendsAreCoalescedAndMoreSoWhenIdle(t *testing.T) {
	l := newTestLink(t, txn.Stream{})
	l.sealBatches(1000, 10, time.Millisecond)
	require.Equal(t, 99, l.appendCount)

	l.sealBatches(300, 0, 10*time.Millisecond)
	l.appendCount = 0
	l.sealBatches(100, 0, 10*time.Millisecond)
	require.Equal(t, 20, l.appendCount)

	l.sealBatches(1, 10, txn.LoadedAppendInterval+2*time.Millisecond)
	require.Equal(t, l.homeTail, l.committed)
}

func TestNewLeaderResumesAfterTheCommittedBatches(t *testing.T) {
	l := newTestLink(t, txn.Stream{})
	l.sealBatches(5, 10, 10*time.Millisecond)
	l.isStalled = true
	l.sealBatches(20, 10, 10*time.Millisecond)
	l.mirror.StopLeading()
	l.uncommitted, l.isStalled = nil, false
	l.mirror.StartLeading(l.now, l, l.committed)
	l.advance(100 * time.Millisecond)
	require.Equal(t, l.homeTail, l.committed)
}

func TestForkIsRefused(t *testing.T) {
	l := newTestLink(t, txn.Stream{})
	l.sealBatches(2, 10, 10*time.Millisecond)
	require.False(t, l.mirror.IsForked())
	l.homeTail.Hash++
	l.sealBatches(2, 10, 2*time.Second)
	require.ErrorIs(t, l.lastError, batchlog.ErrFork)
	require.True(t, l.mirror.IsForked())
	require.EqualValues(t, 2, l.committed.Sequence)
}

func TestFetchingPausesWhileAppendsDoNotCommit(t *testing.T) {
	l := newTestLink(t, txn.Stream{})
	l.isStalled = true
	l.sealBatches(220, 512<<10, 10*time.Millisecond)
	require.Less(t, l.mirror.leader.pendingBytes, 81<<20, "16 MiB until the pause, a window of 64 MiB and one batch")
	l.isStalled = false
	l.advance(time.Second)
	require.Equal(t, l.homeTail, l.committed)
}

func TestMirrorAppendsFullEntriesWithoutWaitingForTheInterval(t *testing.T) {
	const batchCount = 20
	l := newTestLink(t, txn.Stream{})
	l.sealBatches(batchCount, maxEntryBytes*2/3, 2*time.Millisecond)
	l.advance(2 * txn.LoadedAppendInterval)
	require.EqualValues(t, batchCount, l.committed.Sequence)
}
