package versionlog

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// model drives a Log the way that a shard does, and keeps every version of every key.
type model struct {
	*testing.T
	log          *Log
	random       *rand.Rand
	history      map[string][]storage.Version
	stored       map[string]storage.Version
	retention    Retention
	now          txn.Time
	durableEpoch uint64
}

func newModel(t *testing.T, seed uint64, capacityBytes int) *model {
	m := &model{
		T: t, log: New(capacityBytes), random: rand.New(rand.NewPCG(seed, 0)), now: 100 * second,
		history: map[string][]storage.Version{}, stored: map[string]storage.Version{},
		retention: Retention{
			Horizons: []txn.Time{0}, Pins: map[string]txn.Position{},
			IsDiscarded: func(txn.Key) bool { return false }, OnEvictDeletion: func(txn.Key, txn.Position) {},
		},
	}
	// Addresses wrap around during the test.
	m.log.first = address(math.MaxUint32>>m.log.shift-50) << m.log.shift
	m.log.next, m.log.cleanedAt = m.log.first, m.log.first
	return m
}

func (m *model) drawKey() txn.Key {
	return txn.NewKey(0, 1).AppendInt(m.random.Int64N(1 + m.random.Int64N(1<<m.random.IntN(11))))
}

func (m *model) load(key txn.Key) Hash {
	hash := m.log.ComputeHash(key)
	if stored := m.stored[string(key)]; m.log.Use(key, hash) == nil {
		m.log.Fill(key, hash, &stored)
	}
	return hash
}

func (m *model) write(key txn.Key, version storage.Version) {
	m.now += txn.Time(1 + m.random.IntN(20_000))
	version.Position = txn.Position{Time: m.now}
	m.log.Write(key, m.load(key), &version)
	m.history[string(key)] = append(m.history[string(key)], version)
}

func (m *model) drawBytes() []byte {
	if length := m.random.IntN(1 << m.random.IntN(11)); length > 0 {
		return bytes.Repeat([]byte{byte(m.now)}, length)
	}
	return nil
}

func (m *model) store(changes Changes) {
	rows := ListRows(changes)
	for index, isInserted := range ListInsertions(changes) {
		changed := rows[index]
		require.Equal(m, m.stored[string(changed.Key)].Row == nil, isInserted)
		m.stored[string(changed.Key)] = changed.Version
	}
	m.durableEpoch++
}

func (m *model) clean() {
	m.retention.Horizons[0] = m.now - 3*second
	m.log.Clean(m.now, m.durableEpoch, func() *Retention { return &m.retention })
}

func (m *model) requireVersion(key txn.Key, position txn.Position) {
	var expected storage.Version
	for _, version := range m.history[string(key)] {
		if !position.Less(version.Position) {
			expected = version
		}
	}
	m.load(key)
	found, _ := m.log.FindVersion(key, position)
	require.Equal(m, expected, found.GetVersion())
}

func TestCleaningKeepsWhatSnapshotsPinsAndCheckpointsNeed(t *testing.T) {
	for seed := range uint64(8) {
		m := newModel(t, seed, 8<<10<<seed)
		var changes *Changes
		for range 15_000 {
			switch key, choice := m.drawKey(), m.random.IntN(1000); {
			case choice < 500:
				m.write(key, storage.Version{Row: m.drawBytes(), Personal: m.drawBytes()})
			case choice < 800:
				m.requireVersion(key, txn.Position{Time: m.now - txn.Time(m.random.Int64N(int64(3*second)))})
			case choice < 980:
				m.clean()
			case choice < 990 && changes == nil:
				changes = new(m.log.TakeChanges())
			case choice < 990:
				m.store(*changes)
				changes = nil
			case len(m.retention.Pins) < 5:
				m.retention.Pins[string(key)] = txn.Position{Time: m.now}
			default:
				for pinned, position := range m.retention.Pins {
					m.requireVersion(txn.Key(pinned), position)
				}
				clear(m.retention.Pins)
			}
		}
		if changes != nil {
			m.store(*changes)
		}
		clear(m.retention.Pins)
		for range 2000 {
			m.now += second
			m.store(m.log.TakeChanges())
			m.clean()
		}
		require.False(t, m.log.GetByteCount() > max(m.log.capacityBytes, 2*m.log.indexBytes), "seed %d", seed)
		for key, versions := range m.history {
			require.Equal(t, versions[len(versions)-1], m.stored[key])
		}
	}
}

func TestReplacedValuesAreZeroedOnceNothingMayReadThem(t *testing.T) {
	m, key, value := newModel(t, 1, 1<<20), txn.NewKey(0, 1), []byte("replaced value")
	isInMemoryAfterCheckpoint := func() bool {
		m.store(m.log.TakeChanges())
		m.clean()
		return bytes.Contains(bytes.Join(m.log.segments, nil), value)
	}
	m.write(key, storage.Version{Row: []byte{1}, Personal: value})
	before := txn.Position{Time: m.now}
	m.write(key, storage.Version{Row: []byte{2}})
	require.True(t, isInMemoryAfterCheckpoint(), "a snapshot may read it")
	m.now += 10 * second
	m.retention.Pins[string(key)] = before
	require.True(t, isInMemoryAfterCheckpoint(), "a pending transaction may read it")

	m.log.ErasePersonal(key, txn.Position{Time: m.now})
	require.False(t, isInMemoryAfterCheckpoint())
	found, _ := m.log.FindVersion(key, before)
	require.Equal(t, storage.Version{Position: before, Row: []byte{1}}, found.GetVersion())

	clear(m.retention.Pins)
	m.write(key, storage.Version{Row: []byte{3}, Personal: value})
	m.write(key, storage.Version{Row: []byte{4}})
	m.now += 10 * second
	require.False(t, isInMemoryAfterCheckpoint())
}

func TestSweepEvictsDiscardedRows(t *testing.T) {
	m, key := newModel(t, 1, 1<<20), txn.NewKey(0, 1)
	m.write(key, storage.Version{Row: []byte{1}})
	m.store(m.log.TakeChanges())
	m.retention.IsDiscarded = func(txn.Key) bool { return true }
	m.clean()
	require.NotNil(t, m.log.Find(key, m.log.ComputeHash(key)))
	m.now = m.now.Add(sweepInterval)
	m.log.RequestSweep()
	m.clean()
	require.Nil(t, m.log.Find(key, m.log.ComputeHash(key)))
}
