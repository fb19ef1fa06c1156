package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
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
		s.rows = append(s.rows, Row{Key: txn.NewKey(0, 1024).AppendInt(int64(i)), Row: row.Row{}.AppendReference(reference), Encrypted: EncryptedValues{[]byte{byte(i / 2)}, formatValue(i)}})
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
	original[len(fileMagic)+3] = byte(maxFormatVersion + 1)
	require.NoError(t, os.WriteFile(s.path, original, 0o600))
	_, err := s.ReadSegment(s.segment)
	require.ErrorIs(t, err, ErrUnknownVersion)
}

func TestSegmentOfSeveralBlocksReturnsItsRowsAndNoPlaintext(t *testing.T) {
	s := writeTestSegment(t, 5000)
	rows, err := s.ReadSegment(s.segment)
	require.NoError(t, err)
	require.Equal(t, s.rows, rows)
	finder := s.NewRowFinder([]Segment{s.segment})
	for _, expected := range append(rows, Row{Key: txn.NewKey(0, 1025)}) {
		found, err := finder.FindRow(expected.Key)
		require.NoError(t, err)
		require.Equal(t, expected.Row, found)
	}
	require.Greater(t, len(finder.blocks[0].ranges), 3)

	builder := s.NewSegment(0, 0, txn.Seal{})
	builder.Add(Row{Key: rows[0].Key, Row: rows[0].Row, Values: []byte("canary")})
	_, err = builder.Write(1)
	require.NoError(t, err)
	require.NotContains(t, string(s.readFile(t)), "canary")
}

func TestOnlyOneRewriteOfAGenerationCommits(t *testing.T) {
	s := writeTestSegment(t, 1)
	require.NoError(t, s.Complete(txn.Seal{}, []Segment{s.segment}))
	startRewrite := func() *Rewrite {
		current, err := s.ReadManifest()
		require.NoError(t, err)
		r := s.NewRewrite(current)
		require.NoError(t, r.Start())
		builder := r.NewSegment()
		builder.Add(s.rows[0])
		segment, err := builder.Write(1)
		require.NoError(t, err)
		r.Segments = []Segment{segment}
		return r
	}
	canceled := startRewrite()
	require.NoError(t, s.CancelRewrites(1))
	require.Error(t, canceled.Commit())
	require.NoFileExists(t, filepath.Join(filepath.Dir(s.path), canceled.Segments[0].Name))
	winner, loser := startRewrite(), startRewrite()
	require.NoError(t, winner.Commit())
	require.ErrorIs(t, loser.Commit(), os.ErrExist)
	require.NoError(t, s.CancelRewrites(1))
	successor := startRewrite()
	require.NoError(t, s.DeleteReplacedSegments(winner.Manifest))
	names, err := s.listFileNames(isSegmentFile)
	require.NoError(t, err)
	require.Equal(t, []string{winner.Segments[0].Name, successor.Segments[0].Name, successor.namePrefix + manifestFileName}, names)

	require.NoError(t, successor.Commit())
	require.NoError(t, s.DeleteReplacedSegments(successor.Manifest))
	require.NoError(t, loser.Start())
	require.ErrorIs(t, loser.Commit(), os.ErrExist)
	current, err := s.ReadManifest()
	require.NoError(t, err)
	require.Equal(t, successor.Segments, current.Segments)
}

func TestDirectoryTouchesNothingElse(t *testing.T) {
	outside, directory := t.TempDir(), Directory{Path: t.TempDir(), Region: "eu"}
	require.NoError(t, directory.Create(Header{Name: "test"}))
	require.NoError(t, os.Symlink(outside, filepath.Join(directory.Path, "link")))
	for _, name := range []string{"", "..", "../escaped", outside, "a/b", ".region", "link", "test"} {
		require.Error(t, directory.Create(Header{Name: name}), name)
	}
	require.Error(t, directory.Delete("link", "id"))
	entries, err := os.ReadDir(outside)
	require.NoError(t, err)
	require.Empty(t, entries)

	require.ErrorContains(t, Directory{Path: directory.Path, Region: "us"}.Create(Header{Name: "other"}), `region "eu"`)
	require.NoError(t, os.WriteFile(filepath.Join(directory.Path, "test", "notes.txt"), nil, 0o600))
	require.ErrorContains(t, directory.Delete("test", "id"), "not part of a backup")
}
