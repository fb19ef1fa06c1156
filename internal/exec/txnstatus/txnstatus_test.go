package txnstatus

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestDamagedTicketIsRefused(t *testing.T) {
	ticket := Ticket{Header: txn.Header{
		ID: txn.ID{Origin: 3, Serial: 1 << 60}, Expiry: 1e15, Homes: 5, View: 2, Position: txn.Position{Era: 1, Time: 9, TieBreak: 7}, Buckets: []txn.Bucket{11},
	}}
	text := ticket.String()
	parsed, isValid := ParseTicket(text)
	require.True(t, isValid)
	require.Equal(t, ticket, parsed)
	for i := range text {
		for _, damaged := range []string{text[:i], text[:i] + string(text[i]^1) + text[i+1:], text + "00"} {
			_, isValid := ParseTicket(damaged)
			require.False(t, isValid, damaged)
		}
	}
}

func newRecord(origin txn.NodeID, serial uint64, reported txn.SerialRange) *txn.Record {
	return &txn.Record{Header: txn.Header{ID: txn.ID{Origin: origin, Serial: serial}, Expiry: txn.Time(serial)}, Reported: reported}
}

func findState(j *Journal, origin txn.NodeID, serial uint64) State {
	return j.Find(&Ticket{Header: newRecord(origin, serial, txn.SerialRange{}).Header}, func() bool { return false }).State
}

func TestJournalKeepsOnlyUnreportedOutcomes(t *testing.T) {
	const unknownSerial = 50
	j := NewJournal(MaxEntryCount)
	j.Record(newRecord(2, 10, txn.SerialRange{}), txn.Position{}, true)
	for serial := uint64(1); serial <= 100; serial++ {
		reported := txn.SerialRange{Start: 1, End: serial}
		if serial > unknownSerial {
			reported.Start = unknownSerial + 1
		}
		j.Record(newRecord(1, serial, reported), txn.Position{}, true)
	}
	require.Equal(t, 3, j.GetEntryCount())

	encode := j.Capture()
	j.Record(newRecord(1, 101, txn.SerialRange{Start: 1, End: 101}), txn.Position{}, false)
	var w codec.Writer
	encode(&w)
	restored, r := NewJournal(MaxEntryCount), codec.NewReader(w)
	restored.Restore(&r)
	require.NoError(t, r.Finish())
	require.Equal(t, Committed, findState(restored, 1, unknownSerial))
	require.Equal(t, Committed, findState(restored, 2, 10))
	require.Equal(t, Aborted, findState(j, 1, 101))
}

func TestDiscardedCommitIsNeverReportedAsAborted(t *testing.T) {
	const capacity, recordCount = 16, 100
	j := NewJournal(capacity)
	for serial := uint64(1); serial <= recordCount; serial++ {
		j.Record(newRecord(1, serial, txn.SerialRange{}), txn.Position{}, true)
		require.LessOrEqual(t, j.GetEntryCount(), capacity)
	}
	for serial := uint64(1); serial <= recordCount; serial++ {
		require.Contains(t, []State{Forgotten, Committed}, findState(j, 1, serial))
	}
	require.Equal(t, Committed, findState(j, 1, recordCount))
	require.Equal(t, Aborted, findState(j, 1, recordCount+1))

	j.Forget(txn.Time(0).Add(sweepInterval * 2))
	require.Zero(t, j.GetEntryCount())
	require.Equal(t, Forgotten, findState(j, 1, recordCount))
}

func BenchmarkRecord(b *testing.B) {
	const originCount, inFlightCount = 16, 64
	j, record := NewJournal(MaxEntryCount), &txn.Record{}
	for i := uint64(0); b.Loop(); i++ {
		record.ID = txn.ID{Origin: txn.NodeID(i % originCount), Serial: i/originCount + inFlightCount}
		record.Reported.End = i / originCount
		j.Record(record, txn.Position{}, true)
	}
}

func TestEntryTableMatchesAMap(t *testing.T) {
	const serialCount = 4 * pageSerialCount
	random, table, expected := rand.New(rand.NewPCG(1, 1)), newEntryTable(), map[txn.ID]entry{}
	drawID := func() txn.ID {
		return txn.ID{Origin: txn.NodeID(1 + random.IntN(2)), Serial: random.Uint64N(serialCount)}
	}
	for now := range txn.Time(20_000) {
		switch id, end := drawID(), random.Uint64N(serialCount); random.IntN(200) {
		case 0:
			table.deleteExpired(now - 300)
			maps.DeleteFunc(expected, func(_ txn.ID, e entry) bool { return e.expiry <= now-300 })
		case 1, 2, 3, 4:
			table.deleteRange(id.Origin, txn.SerialRange{Start: id.Serial, End: end})
			maps.DeleteFunc(expected, func(other txn.ID, _ entry) bool {
				return other.Origin == id.Origin && id.Serial <= other.Serial && other.Serial < end
			})
		default:
			expected[id] = entry{id: id, expiry: now}
			table.put(expected[id])
		}
		id := drawID()
		found, _ := table.find(id)
		require.Equal(t, expected[id], found)
		require.Len(t, expected, table.count)
	}
	require.ElementsMatch(t, slices.Collect(maps.Values(expected)), table.listEntries())
}
