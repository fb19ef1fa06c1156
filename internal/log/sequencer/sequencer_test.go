package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

const (
	startTime = txn.Time(1_700_000_000_000_000)
	// The regions are nodes 1 to 3, 4 to 6 and 7 to 9.
	localNode, foreignNode = txn.NodeID(2), txn.NodeID(4)
	eraLead                = 500 * time.Millisecond
)

// testLog is a log whose appends commit at the next step, unless it is stalled.
type testLog struct {
	*Sequencer
	t           *testing.T
	now         txn.Time
	isStalled   bool
	isSlow      bool
	uncommitted []feed.EncodedBatch
	committed   []txn.Batch
	personal    []byte
	tail        batchlog.Tail
}

func newTestLog(t *testing.T, home txn.Home, partitionCount int) *testLog {
	l := &testLog{t: t, now: startTime, Sequencer: New(Config{
		Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "us", "br"}, partitionCount, 1),
		Stream: txn.Stream{Home: home}, GetEraLead: func() time.Duration { return eraLead },
	})}
	l.StartLeading(l.now, l, l.tail)
	l.advance(0)
	return l
}

func (l *testLog) CanAppend(maxInFlight int) bool { return len(l.uncommitted) < maxInFlight }

func (l *testLog) IsHandoverPending() bool { return l.isSlow }

func (l *testLog) Append(batches []feed.EncodedBatch) error {
	l.uncommitted = append(l.uncommitted, batches...)
	return nil
}

// advance ticks now and then every 100 microseconds, through the end of duration.
func (l *testLog) advance(duration time.Duration) {
	for end := l.now.Add(duration); ; l.now += 100 {
		require.NoError(l.t, l.Tick(l.now))
		for !l.isStalled && len(l.uncommitted) > 0 {
			encoded := l.uncommitted[0]
			batch, err := txn.DecodeBatch(encoded.Public)
			require.NoError(l.t, err)
			require.Greater(l.t, batch.Seal.Time, l.tail.Seal.Time)
			require.NoError(l.t, l.tail.Extend(&batch, encoded.Public))
			require.NoError(l.t, l.ObserveCommit(&batch))
			l.uncommitted, l.committed = l.uncommitted[1:], append(l.committed, batch)
			l.personal = append(l.personal, encoded.Personal...)
		}
		if l.now >= end {
			return
		}
	}
}

// replaceLeader starts another replica on what a truncation would leave of the committed batches.
func (l *testLog) replaceLeader() {
	retentionTime := l.GetRetentionTime()
	l.Sequencer, l.uncommitted = New(l.config), nil
	for i := range l.committed {
		if l.committed[i].Seal.Time >= retentionTime {
			require.NoError(l.t, l.ObserveCommit(&l.committed[i]))
		}
	}
	l.StartLeading(l.now, l, l.tail)
}

func (l *testLog) newRecord(serial uint64) *txn.Record {
	return &txn.Record{Header: txn.Header{
		ID: txn.ID{Origin: localNode, Serial: serial}, Expiry: l.now.Add(time.Second), Homes: txn.NewHomeSet(l.config.Stream.Home),
	}}
}

func (l *testLog) newFragment(serial uint64, at txn.Time) *txn.Record {
	record := l.newRecord(serial)
	record.View, record.Position = txn.InitialView, txn.NewCrossBorderPosition(txn.Seal{Time: at}, record.ID)
	return record
}

func (l *testLog) submit(records ...*txn.Record) {
	for _, record := range records {
		require.NoError(l.t, l.Submit(localNode, record.Encode(), nil))
	}
}

// findSeals returns the seals of the committed batches that hold record.
func (l *testLog) findSeals(record *txn.Record) []txn.Seal {
	var seals []txn.Seal
	for _, batch := range l.committed {
		for _, entry := range batch.Entries {
			header, err := txn.DecodeHeader(entry.Record)
			require.NoError(l.t, err)
			if header.ID == record.ID {
				seals = append(seals, batch.Seal)
			}
		}
	}
	return seals
}

// listSealOffsets returns the committed seal times in microseconds since startTime.
func (l *testLog) listSealOffsets() []int {
	var offsets []int
	for _, batch := range l.committed {
		offsets = append(offsets, int(batch.Seal.Time-startTime))
	}
	return offsets
}

func TestSealsAreEarlyForRecordsAndRegularWhenIdle(t *testing.T) {
	l := newTestLog(t, 0, 1)
	l.advance(15 * time.Millisecond)
	l.submit(l.newRecord(1))
	l.advance(0)
	l.submit(l.newRecord(2))
	l.advance(15 * time.Millisecond)
	require.Equal(t, []int{0, 10_000, 15_000, 20_000, 30_000}, l.listSealOffsets())
}

func TestDormantLogSealsRarelyUntilThereIsDemand(t *testing.T) {
	l := newTestLog(t, 0, 1)
	countSealsInOneSecond := func() int {
		before := len(l.committed)
		l.advance(time.Second)
		return len(l.committed) - before
	}
	l.advance(txn.DormancyDelay)
	require.Equal(t, 20, countSealsInOneSecond())
	l.NoteDemand()
	require.Equal(t, 100, countSealsInOneSecond())
	l.advance(time.Second)
	require.Equal(t, 20, countSealsInOneSecond())
	l.submit(l.newRecord(1))
	require.Equal(t, 101, countSealsInOneSecond())
}

func TestPartitionsSealOnTheGrid(t *testing.T) {
	l := newTestLog(t, 0, 2)
	l.advance(time.Millisecond)
	l.submit(l.newRecord(2))
	l.now = l.now.Add(4 * time.Millisecond)
	l.advance(8 * time.Millisecond)
	require.Equal(t, []int{0, 5000, 10_000}, l.listSealOffsets())
}

func TestSealingStopsWhileAppendsDoNotCommit(t *testing.T) {
	l := newTestLog(t, 0, 1)
	l.isStalled = true
	for serial := range uint64(12) {
		l.submit(l.newRecord(serial))
		l.advance(time.Millisecond)
	}
	require.Len(t, l.uncommitted, maxEarlyInFlight)
	l.advance(time.Second)
	require.Len(t, l.uncommitted, maxInFlight)
}

func TestSealsKeepRisingWhenTheClockStepsBack(t *testing.T) {
	l := newTestLog(t, 0, 1)
	l.now = l.now.Add(-time.Hour)
	l.advance(20 * time.Millisecond)
	require.Equal(t, []int{0, 1, 2, 3}, l.listSealOffsets())
}

func TestRecordWaitsForItsTokenUntilItExpires(t *testing.T) {
	l := newTestLog(t, 0, 1)
	near, far, nextEra := l.newRecord(1), l.newRecord(2), l.newRecord(3)
	near.Position.Time, far.Position.Time, nextEra.Position.Era = l.now+17_000, far.Expiry, 1
	l.submit(near, far, nextEra)
	l.advance(2 * time.Second)
	require.Equal(t, []txn.Seal{{Time: startTime + 17_100}}, l.findSeals(near))
	require.Empty(t, l.findSeals(far))
	require.Empty(t, l.findSeals(nextEra))
	require.Zero(t, l.leader.queueBytes)
	require.Empty(t, l.leader.uncommittedIDs)
}

func TestRecordsOutsideTheirLifetimeAreDropped(t *testing.T) {
	l := newTestLog(t, 0, 1)
	l.advance(5 * time.Millisecond)
	expired, shortest, longest, tooLong := l.newRecord(1), l.newRecord(2), l.newRecord(3), l.newRecord(4)
	expired.Expiry, shortest.Expiry = l.now-1, l.now
	longest.Expiry, tooLong.Expiry = l.now.Add(txn.MaxRecordLifetime), l.now.Add(txn.MaxRecordLifetime)+1
	l.submit(expired, shortest, longest, tooLong)
	l.advance(50 * time.Millisecond)
	for record, expectedCount := range map[*txn.Record]int{expired: 0, shortest: 1, longest: 1, tooLong: 0} {
		require.Len(t, l.findSeals(record), expectedCount, "record %v", record.ID)
	}
}

func TestFragmentIsAcceptedOnlyAboveThePreviousSeal(t *testing.T) {
	l := newTestLog(t, 0, 1)
	l.advance(5 * time.Millisecond)
	late, inTime := l.newFragment(1, startTime), l.newFragment(2, startTime+1)
	l.submit(late, inTime)
	l.advance(50 * time.Millisecond)
	require.Empty(t, l.findSeals(late))
	require.Len(t, l.findSeals(inTime), 1)
}

func TestFragmentGetsASealAtItsPositionAndItsCertificateIsAnnounced(t *testing.T) {
	l := newTestLog(t, 0, 1)
	var announced []txn.Certificate
	l.config.AnnounceCertificate = func(certificate txn.Certificate) { announced = append(announced, certificate) }
	l.submit(l.newFragment(1, startTime+4000))
	l.advance(6 * time.Millisecond)
	require.NoError(t, l.Certify(foreignNode, txn.Certificate{Witness: 1, Seal: txn.Seal{Time: startTime + 1000}}))
	l.advance(2 * time.Millisecond)
	covering := txn.Certificate{Witness: 1, Seal: txn.Seal{Time: startTime + 4000}}
	require.NoError(t, l.Certify(foreignNode, covering))
	require.Equal(t, []txn.Certificate{covering}, announced)
	l.advance(7 * time.Millisecond)
	require.Equal(t, []int{0, 5000, 10_000}, l.listSealOffsets())
	require.Equal(t, []txn.Certificate{covering}, l.tail.Certificates)
}

func TestCertificatesAndMirroredSequenceNeverDecrease(t *testing.T) {
	l := newTestLog(t, 0, 1)
	l.advance(50 * time.Millisecond)
	certificate := txn.Certificate{Witness: 1, Seal: l.committed[3].Seal}
	require.NoError(t, l.Certify(foreignNode, certificate))
	require.Error(t, l.Certify(localNode, txn.Certificate{Witness: 1, Seal: l.tail.Seal}))
	l.ReportMirrored(1, 4)
	l.advance(10 * time.Millisecond)
	require.Zero(t, l.tail.MirroredSequence, "region 2 has not reported")
	l.ReportMirrored(2, 3)
	l.advance(10 * time.Millisecond)

	l.replaceLeader()
	require.NoError(t, l.Certify(foreignNode, txn.Certificate{Witness: 1, Seal: l.committed[1].Seal}))
	l.advance(10 * time.Millisecond)
	require.Equal(t, []txn.Certificate{certificate}, l.tail.Certificates)
	require.EqualValues(t, 3, l.tail.MirroredSequence)
}

func TestResubmittedRecordRunsOnceAcrossLeaders(t *testing.T) {
	for _, home := range []txn.Home{0, txn.Global} {
		l := newTestLog(t, home, 1)
		record, lost := l.newRecord(1), l.newRecord(2)
		record.Expiry = l.now.Add(txn.MaxRecordLifetime)
		l.submit(record, record)
		l.advance(100 * time.Millisecond)
		l.isStalled = true
		l.submit(lost)
		l.advance(100 * time.Millisecond)
		require.Empty(t, l.findSeals(lost))
		l.isStalled = false
		for range 30 {
			l.replaceLeader()
			l.submit(record, lost)
			l.advance(20 * time.Millisecond)
			l.now = l.now.Add(l.now.Sub(startTime) / 3)
		}
		require.Len(t, l.findSeals(record), 1)
		require.Len(t, l.findSeals(lost), 1)
		require.Empty(t, l.committedIDs.members)
	}
}

func TestInvalidSubmissionsAreRefused(t *testing.T) {
	l := newTestLog(t, 0, 2)
	otherHome := l.newRecord(2)
	otherHome.Homes = txn.NewHomeSet(1)
	require.ErrorContains(t, l.Submit(localNode, otherHome.Encode(), nil), "does not touch home 0")
	require.ErrorContains(t, l.Submit(localNode, l.newRecord(1).Encode(), nil), "does not belong to partition 0")
	require.ErrorContains(t, l.Submit(foreignNode, l.newRecord(2).Encode(), []byte("bob")), "outside home 0")
	require.Error(t, l.Submit(localNode, []byte{1}, nil))
	require.NoError(t, l.Submit(localNode, l.newRecord(2).Encode(), []byte("alice")))
	l.advance(10 * time.Millisecond)
	require.Equal(t, feed.EncodePersonal([][]byte{[]byte("alice")}), l.personal)

	global := newTestLog(t, txn.Global, 1)
	require.ErrorContains(t, global.Submit(localNode, global.newRecord(1).Encode(), []byte("alice")), "personal section")
}

func TestQueueAndBatchesAreBounded(t *testing.T) {
	l := newTestLog(t, 0, 1)
	section := make([]byte, maxBatchBytes*2/3)
	for serial := range uint64(200) {
		require.NoError(t, l.Submit(localNode, l.newRecord(serial).Encode(), section))
	}
	require.Less(t, l.leader.queueBytes, maxQueueBytes+maxBatchBytes)
	l.advance(txn.BusyAppendInterval)
	require.Len(t, l.committed[1].Entries, 1)
}

func TestHomeLogEntersTheHighestEraThatHasStarted(t *testing.T) {
	l := newTestLog(t, 0, 1)
	l.ScheduleEras([]txn.Seal{{Era: 3, Time: startTime + 25_000}, {Era: 2, Time: startTime + 21_000}})
	l.ScheduleEras([]txn.Seal{{Era: 1, Time: startTime + 15_000}})
	l.advance(30 * time.Millisecond)
	l.replaceLeader()
	l.ScheduleEras([]txn.Seal{{Era: 1, Time: startTime + 15_000}})
	l.advance(0)
	var eras []txn.Era
	for _, batch := range l.committed {
		eras = append(eras, batch.Seal.Era)
	}
	require.Equal(t, []txn.Era{0, 0, 1, 1, 3, 3, 3}, eras)
}

func TestGlobalLogOpensAnEraForEachBatchAndIsOtherwiseIdle(t *testing.T) {
	l := newTestLog(t, txn.Global, 1)
	record, expired := l.newRecord(1), l.newRecord(2)
	record.Expiry, record.Position.Era = l.now.Add(minEraInterval), 9
	l.submit(record)
	l.advance(time.Second)
	expired.Expiry = l.now - 1
	l.submit(expired)
	l.advance(time.Second)
	require.Equal(t, []int{500_000, 550_000}, l.listSealOffsets())
	require.Equal(t, []txn.Seal{{Era: 2, Time: startTime + 550_000}}, l.findSeals(record))
	require.Equal(t, 310*time.Millisecond, ComputeEraLead(100*time.Millisecond))
}

func TestOnlyTheFirstBatchOfALeadershipStartsATerm(t *testing.T) {
	l := newTestLog(t, 0, 1)
	l.advance(100 * time.Millisecond)
	firstTermLength := len(l.committed)
	l.StopLeading()
	l.StartLeading(l.now, l, l.tail)
	l.advance(100 * time.Millisecond)
	require.Greater(t, len(l.committed), firstTermLength+1)
	for i, batch := range l.committed {
		require.Equal(t, i == 0 || i == firstTermLength, batch.StartsTerm, "batch %d", i)
	}
}

func TestOnlyTheGlobalLogWaitsForAPendingHandover(t *testing.T) {
	for home, expectedCount := range map[txn.Home]int{0: 1, txn.Global: 0} {
		l := newTestLog(t, home, 1)
		record := l.newRecord(1)
		l.isSlow = true
		l.submit(record)
		l.advance(2 * minEraInterval)
		require.Len(t, l.findSeals(record), expectedCount)
		l.isSlow = false
		l.advance(minEraInterval)
		require.Len(t, l.findSeals(record), 1)
	}
}

func TestRecordIsAcceptedOnlyUnderTheSchemaOfItsBoundEra(t *testing.T) {
	l, schemaEra := newTestLog(t, 0, 1), txn.Era(0)
	l.config.FindSchemaEra = func(txn.Era) txn.Era { return schemaEra }
	l.ScheduleEras([]txn.Seal{{Era: 3, Time: startTime}})
	records := map[txn.Era]*txn.Record{}
	for boundEra := range txn.Era(4) {
		records[boundEra] = l.newRecord(uint64(boundEra))
		require.NoError(t, l.SubmitResolvable(localNode, records[boundEra].Encode(), nil, txn.Resolution{BoundEra: boundEra}))
	}
	listAcceptedEras := func() (eras []txn.Era) {
		l.advance(50 * time.Millisecond)
		for boundEra := range txn.Era(4) {
			if l.findSeals(records[boundEra]) != nil {
				eras = append(eras, boundEra)
			}
		}
		return eras
	}
	require.Equal(t, []txn.Era{0, 3}, listAcceptedEras(), "the schema of era 3 is unknown")
	schemaEra = 2
	require.Equal(t, []txn.Era{0, 2, 3}, listAcceptedEras())
	require.Empty(t, l.leader.held)
}
