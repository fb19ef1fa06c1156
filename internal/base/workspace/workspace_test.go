package workspace_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// mapSource is the simplest possible Source.
type mapSource map[string]row.Row

func (m mapSource) Get(key txn.Key, _ kv.Flags) (row.Row, error) { return m[string(key)], nil }

func (m mapSource) listRows(span txn.Span) (rows workspace.SortedRows) {
	for key, value := range m {
		if value != nil && span.Contains(txn.Key(key)) {
			rows = append(rows, workspace.Write{Key: txn.Key(key), Row: value})
		}
	}
	slices.SortFunc(rows, func(a, b workspace.Write) int { return bytes.Compare(a.Key, b.Key) })
	return rows
}

func (m mapSource) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	return m.listRows(span).Scan(span, flags, visit)
}

func (m mapSource) Put(key txn.Key, value row.Row) error {
	m[string(key)] = value
	return nil
}

func (mapSource) Resolve(txn.Reference) ([]byte, bool) { return nil, false }

func buildKey(elements ...int64) txn.Key {
	key := txn.NewKey(0, 1)
	for _, element := range elements {
		key = key.AppendInt(element)
	}
	return key
}

func generateRows(random *rand.Rand) mapSource {
	rows := mapSource{}
	for range 12 {
		rows[string(buildKey(random.Int64N(20)))] = row.Row(nil).AppendInt(random.Int64N(100))
	}
	return rows
}

type store interface {
	workspace.Source
	Put(txn.Key, row.Row) error
}

// runProgram makes the reads, writes and limited scans that seed determines, and returns what it saw.
func runProgram(seed uint64, s store) (transcript []string, err error) {
	random := rand.New(rand.NewPCG(seed, 0))
	for i := 0; i < 8 && err == nil; i++ {
		number := random.Int64N(20)
		switch key := buildKey(number); random.IntN(5) {
		case 0:
			var value row.Row
			value, err = s.Get(key, 0)
			transcript = append(transcript, fmt.Sprintf("%x", value))
		case 1:
			err = s.Put(key, row.Row(nil).AppendInt(int64(i)))
		case 2:
			err = s.Put(key, nil)
		default:
			limit, span := 1+random.IntN(4), txn.Span{Start: key, End: buildKey(number + random.Int64N(10))}
			err = s.Scan(span, kv.Reverse*kv.Flags(random.IntN(2)), func(key txn.Key, value row.Row) (bool, error) {
				transcript = append(transcript, fmt.Sprintf("%x %x", key, value))
				limit--
				return limit > 0, nil
			})
		}
	}
	return transcript, err
}

func newReplay(record *txn.Record, rows mapSource) *workspace.Replay {
	var inputs workspace.Inputs
	for _, access := range record.Footprint.Keys {
		inputs.Keys = append(inputs.Keys, workspace.KeyInput{Row: rows[string(access.Key)]})
	}
	for _, access := range record.Footprint.Spans {
		inputs.SpanRows = append(inputs.SpanRows, rows.listRows(access.Span)...)
	}
	var replay workspace.Replay
	replay.Reset(record, &inputs, nil)
	return &replay
}

// A replay on the guessed rows always stays in its footprint. On other rows it either aborts or sees
// exactly what an unconfined execution sees.
func TestReplayEqualsDirectExecutionOrAborts(t *testing.T) {
	abortCount, survivorCount := 0, 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 1))
		guessed, changed := generateRows(random), generateRows(random)
		recorder := workspace.NewRecorder(guessed, 0, txn.ID{})
		recorded, err := runProgram(seed, recorder)
		require.NoError(t, err)
		record := &txn.Record{Footprint: recorder.GetAccesses().BuildFootprint()}

		replayed, err := runProgram(seed, newReplay(record, guessed))
		require.NoError(t, err, "seed %d", seed)
		expected, _ := runProgram(seed, guessed)
		require.Equal(t, expected, recorded, "seed %d", seed)
		require.Equal(t, expected, replayed, "seed %d", seed)

		if replayed, err = runProgram(seed, newReplay(record, changed)); err != nil {
			require.ErrorIs(t, err, kv.ErrStaleGuess)
			abortCount++
			continue
		}
		survivorCount++
		expected, _ = runProgram(seed, changed)
		require.Equal(t, expected, replayed, "seed %d", seed)
	}
	require.Greater(t, min(abortCount, survivorCount), 300)
}

func TestOnlyValuesStoredAtHomeEnterThePersonalSection(t *testing.T) {
	owner := txn.ID{Origin: 1, Serial: 2}
	stored, compared := txn.Reference{Owner: owner, Slot: 1}, txn.Reference{Owner: owner, Slot: 2}
	recorder := workspace.NewRecorder(mapSource{}, 0, owner)
	recorder.Define(stored, []byte("stored"))
	recorder.Define(compared, []byte("compared"))
	require.NoError(t, recorder.Put(buildKey(1), row.Row(nil).AppendReference(stored)))
	err := recorder.Put(txn.NewKey(1, 1).AppendInt(1), row.Row(nil).AppendReference(compared))
	require.True(t, sqlerr.HasCode(err, sqlerr.InsufficientPrivilege))

	section, slots := personal.BuildSection(recorder.IterateStoredValues)
	require.Equal(t, []uint32{1}, slots)
	require.True(t, bytes.Contains(section, []byte("stored")))
	require.False(t, bytes.Contains(section, []byte("compared")))

	record := &txn.Record{Footprint: recorder.GetAccesses().BuildFootprint(), ReferenceOwner: owner, PersonalSlots: slots}
	require.NoError(t, newReplay(record, nil).Put(buildKey(1), row.Row(nil).AppendReference(stored)))
	require.ErrorIs(t, newReplay(record, nil).Put(buildKey(1), row.Row(nil).AppendReference(compared)), kv.ErrStaleGuess)
}

func TestWideningCoversLaterMovesOfAKey(t *testing.T) {
	recordWrite := func(key txn.Key) *workspace.Accesses {
		recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
		require.NoError(t, recorder.Put(key, nil))
		return recorder.GetAccesses()
	}
	for _, test := range []struct {
		first, second      txn.Key
		level              workspace.Widening
		mayCrossPartitions bool
		covered, uncovered txn.Key
	}{
		{buildKey(1, 5), buildKey(1, 7), workspace.WidenTail, false, buildKey(1, 900), buildKey(1, 6)},
		{buildKey(1, 5), buildKey(1, 7), workspace.WidenPrefix, true, buildKey(1, 0), buildKey(2, 7)},
		{buildKey(5), buildKey(7), workspace.WidenTail, true, buildKey(900), buildKey(6)},
		{buildKey(5, 1), buildKey(7, 1), workspace.WidenPrefix, false, buildKey(7, 0), buildKey(8, 1)},
	} {
		declared, latest := recordWrite(test.first), recordWrite(test.second)
		declared.Widen(latest, test.level, test.mayCrossPartitions)
		declared.Unite(latest)
		record := &txn.Record{Footprint: declared.BuildFootprint()}
		require.NoError(t, newReplay(record, nil).Put(test.covered, nil))
		require.ErrorIs(t, newReplay(record, nil).Put(test.uncovered, nil), kv.ErrStaleGuess)
	}
}
