package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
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
	require.ErrorContains(t, err, "format version 2")
}

func TestPurgeRemovesOnlyDeadValuesAndFinishesAnInterruptedOne(t *testing.T) {
	s := writeTestSegment(t, 5000)
	data := s.readFile(t)
	data[bytes.Index(data, formatValue(7))-slotHeaderLength] = slotPurged
	require.NoError(t, os.WriteFile(s.path, data, 0o600))
	index, err := s.PurgeSegment(s.segment.Name, func(_ txn.Key, reference txn.Reference) (bool, error) { return reference.Slot == 2500, nil })
	require.NoError(t, err)
	require.Greater(t, len(index), 3)
	keys := []txn.Key{s.rows[0].Key, index[1].firstKey, index[1].lastKey, s.rows[4999].Key}
	require.NoError(t, s.PurgeKeys(s.segment.Name, index, keys, func(txn.Key, txn.Reference) (bool, error) { return true, nil }))

	data = s.readFile(t)
	for i := range s.rows {
		_, isListed := findKey(keys, s.rows[i].Key)
		if isListed || i == 7 || i == 2500 {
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
