package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

type testSegment struct {
	*Backup
	segment Segment
	path    string
	rows    []Row
}

func formatValue(index int) []byte { return fmt.Appendf(nil, "value-%06d", index) }

func writeTestSegment(t testing.TB, rowCount int) testSegment {
	directory := Directory{Path: t.TempDir(), Region: "eu"}
	require.NoError(t, directory.Create(Header{Name: "test", ID: "id"}))
	b, err := directory.Open("test", "id")
	require.NoError(t, err)
	t.Cleanup(b.Close)
	s, builder := testSegment{Backup: b}, b.NewSegment(0, 0, txn.Seal{Era: 1})
	for i := range rowCount {
		reference := txn.Reference{Slot: uint32(i)}
		s.rows = append(s.rows, Row{txn.NewKey(0, 1024).AppendInt(int64(i)), row.Row{}.AppendReference(reference), personal.Values{}.Append(reference, formatValue(i))})
		builder.Add(s.rows[i])
	}
	s.segment, err = builder.Write(1)
	require.NoError(t, err)
	s.path = filepath.Join(directory.Path, "test", s.segment.Name)
	return s
}

func (s testSegment) readFile(t testing.TB) []byte {
	data, err := os.ReadFile(s.path)
	require.NoError(t, err)
	return data
}

func TestEveryChangedByteAndTruncationIsDetected(t *testing.T) {
	s := writeTestSegment(t, 3)
	original := s.readFile(t)
	for offset := range original {
		flipped, zeroed := bytes.Clone(original), bytes.Clone(original)
		flipped[offset] ^= 1 << (offset % 8)
		clear(zeroed[offset:min(offset+slotHeaderLength+len(formatValue(0)), len(zeroed))])
		for _, data := range [][]byte{flipped, zeroed, original[:offset]} {
			require.NoError(t, os.WriteFile(s.path, data, 0o600))
			_, err := s.ReadSegment(s.segment)
			require.Error(t, err, "offset %d", offset)
		}
	}
	original[len(fileMagic)+3]++
	require.NoError(t, os.WriteFile(s.path, original, 0o600))
	_, err := s.ReadSegment(s.segment)
	require.ErrorContains(t, err, "format version 4")
}

func TestPurgeRemovesOnlyDeadValuesAndFinishesAnInterruptedOne(t *testing.T) {
	s := writeTestSegment(t, 5000)
	data := s.readFile(t)
	data[bytes.Index(data, formatValue(7))-slotHeaderLength] = slotPurged
	require.NoError(t, os.WriteFile(s.path, data, 0o600))
	index, err := s.PurgeSegment(s.segment.Name, newKeyFilter(s.rows[2500].Key))
	require.NoError(t, err)
	blocks, err := new(RowFinder).loadSegment(s.Backup, s.segment.Name)
	require.NoError(t, err)
	require.Greater(t, len(blocks.ranges), 3)
	keys := []txn.Key{s.rows[0].Key, blocks.ranges[1].firstKey, blocks.ranges[1].lastKey, s.rows[4999].Key}
	require.NoError(t, s.PurgeSubjects(s.segment.Name, index, keys, newKeyFilter(keys...)))

	data = s.readFile(t)
	for i := range s.rows {
		if newKeyFilter(keys...).IsErased(s.rows[i].Key) || i == 7 || i == 2500 {
			s.rows[i].Values = nil
		}
		require.Equal(t, s.rows[i].Values != nil, bytes.Contains(data, formatValue(i)), "row %d", i)
	}
	rows, err := s.ReadSegment(s.segment)
	require.NoError(t, err)
	require.Equal(t, s.rows, rows)
}

func TestAbandonedSegmentIsDeleted(t *testing.T) {
	s := writeTestSegment(t, 1)
	abandoned, running := filepath.Join(filepath.Dir(s.path), temporaryPrefix+"1"), filepath.Join(filepath.Dir(s.path), temporaryPrefix+"2")
	require.NoError(t, os.WriteFile(abandoned, nil, 0o600))
	require.NoError(t, os.WriteFile(running, nil, 0o600))
	names, err := s.ListSegmentNames(func(writer txn.NodeID, _ time.Time) bool { return writer == 1 })
	require.NoError(t, err)
	require.Equal(t, []string{s.segment.Name}, names)
	require.NoFileExists(t, abandoned)
	require.FileExists(t, running)
}

func TestDirectoryTouchesNothingElse(t *testing.T) {
	outside, directory := t.TempDir(), Directory{Path: t.TempDir(), Region: "eu"}
	require.NoError(t, directory.Create(Header{Name: "test"}))
	require.NoError(t, os.Symlink(outside, filepath.Join(directory.Path, "link")))
	for _, name := range []string{"", "..", "../escaped", outside, "a/b", ".region", "link", "test"} {
		require.Error(t, directory.Create(Header{Name: name}), name)
	}
	require.Error(t, directory.Delete("link"))
	entries, err := os.ReadDir(outside)
	require.NoError(t, err)
	require.Empty(t, entries)

	require.ErrorContains(t, Directory{Path: directory.Path, Region: "us"}.Create(Header{Name: "other"}), `region "eu"`)
	require.NoError(t, os.WriteFile(filepath.Join(directory.Path, "test", "notes.txt"), nil, 0o600))
	require.ErrorContains(t, directory.Delete("test"), "not part of a backup")
}

// newKeyFilter makes each row its own subject.
func newKeyFilter(erased ...txn.Key) Filter {
	return Filter{
		ListSubjects: func(found *Row) ([]txn.Key, error) { return []txn.Key{found.Key}, nil },
		IsErased: func(subject txn.Key) bool {
			return slices.ContainsFunc(erased, func(key txn.Key) bool { return bytes.Equal(key, subject) })
		},
	}
}

func TestLedgerIgnoresATornAppendAndDetectsEveryChangedByte(t *testing.T) {
	s, writer := writeTestSegment(t, 1), LedgerWriter{}
	expected := []Erasure{{Row: []byte("first")}, {Row: []byte("second")}}
	require.NoError(t, writer.Append(s.Backup, expected[:1]))
	s.path = filepath.Join(filepath.Dir(s.path), writer.fileName)
	firstLength := len(s.readFile(t))
	require.NoError(t, writer.Append(s.Backup, expected[1:]))
	original, offsets := s.readFile(t), LedgerOffsets{}
	// An append that is torn has not recorded its length.
	require.NoError(t, s.root.Rename(formatLengthName(writer.fileName, len(original)), formatLengthName(writer.fileName, firstLength)))
	var entries []Erasure
	for length := firstLength; length <= len(original); length++ {
		require.NoError(t, os.WriteFile(s.path, original[:length], 0o600))
		added, err := s.ReadLedger(offsets)
		require.NoError(t, err)
		entries = append(entries, added...)
	}
	require.Equal(t, expected, entries)
	for offset := range original {
		flipped := bytes.Clone(original)
		flipped[offset] ^= 1 << (offset % 8)
		require.NoError(t, os.WriteFile(s.path, flipped, 0o600))
		_, err := s.ReadLedger(LedgerOffsets{})
		require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
	}
}
