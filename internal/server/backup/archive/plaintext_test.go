package archive_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/archive/archivetest"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

func writePlaintextBackup(t *testing.T) (_ *archive.Backup, path string, rows []archive.Row) {
	for i := range 3 {
		reference := txn.Reference{Slot: uint32(i)}
		rows = append(rows, archive.Row{Key: txn.NewKey(0, 1024).AppendInt(int64(i)), Row: row.Row{}.AppendReference(reference), Values: personal.Values{}.Append(reference, []byte("value"))})
	}
	directory := archive.Directory{Path: t.TempDir(), Region: "eu"}
	path = archivetest.WriteBackup(t, directory, archive.Header{Name: "test", ID: "id"}, txn.Seal{Era: 1}, rows, rows)
	b, err := directory.Open("test", "id")
	require.NoError(t, err)
	t.Cleanup(b.Close)
	return b, path, rows
}

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func TestEveryChangedByteAndTruncationOfAPlaintextSegmentIsDetected(t *testing.T) {
	b, path, expected := writePlaintextBackup(t)
	manifest, err := b.ReadManifest()
	require.NoError(t, err)
	path = filepath.Join(path, manifest.Segments[0].Name)
	original := readFile(t, path)
	rows, err := b.ReadSegment(manifest.Segments[0])
	require.NoError(t, err)
	require.Equal(t, expected, rows)
	for offset := range original {
		flipped, zeroed := bytes.Clone(original), bytes.Clone(original)
		flipped[offset] ^= 1 << (offset % 8)
		// That is the length of a slot.
		clear(zeroed[offset:min(offset+10, len(zeroed))])
		for _, data := range [][]byte{flipped, zeroed, original[:offset]} {
			require.NoError(t, os.WriteFile(path, data, 0o600))
			_, err := b.ReadSegment(manifest.Segments[0])
			require.Equal(t, bytes.Equal(data, original), err == nil, "offset %d", offset)
		}
	}
}

var ledgerEntries = []archive.Erasure{{Row: []byte("first")}, {Row: []byte("other")}}

func TestLedgerIgnoresATornAppendAndDetectsEveryChangedByte(t *testing.T) {
	b, backupPath, _ := writePlaintextBackup(t)
	path := archivetest.WriteLedgerFile(t, backupPath, ledgerEntries[:1], ledgerEntries[1:])
	original, offsets := readFile(t, path), archive.LedgerOffsets{}
	// An append that is torn has not recorded its length.
	firstLength, lengthPath := len(original)/2, filepath.Join(backupPath, "synced-"+filepath.Base(path)+".")
	require.NoError(t, os.Rename(fmt.Sprint(lengthPath, len(original)), fmt.Sprint(lengthPath, firstLength)))
	var entries []archive.Erasure
	for length := firstLength; length <= len(original); length++ {
		require.NoError(t, os.WriteFile(path, original[:length], 0o600))
		added, err := b.ReadLedger(offsets)
		require.NoError(t, err)
		entries = append(entries, added...)
	}
	require.Equal(t, ledgerEntries, entries)
	for offset := range original {
		flipped := bytes.Clone(original)
		flipped[offset] ^= 1 << (offset % 8)
		require.NoError(t, os.WriteFile(path, flipped, 0o600))
		_, err := b.ReadLedger(archive.LedgerOffsets{})
		require.ErrorIs(t, err, archive.ErrCorrupt, "offset %d", offset)
	}
}

func TestLedgerDetectsTheLossOfASyncedAppend(t *testing.T) {
	b, backupPath, _ := writePlaintextBackup(t)
	path := archivetest.WriteLedgerFile(t, backupPath, ledgerEntries[:1], ledgerEntries[1:])
	original := readFile(t, path)
	first, zeros := bytes.Clone(original[:len(original)/2]), make([]byte, len(original))
	for _, damaged := range [][]byte{nil, zeros, first, append(first, zeros[len(first):]...)} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err := b.ReadLedger(archive.LedgerOffsets{})
		require.ErrorIs(t, err, archive.ErrCorrupt)
	}
	require.NoError(t, os.Remove(path))
	_, err := b.ReadLedger(archive.LedgerOffsets{})
	require.ErrorContains(t, err, filepath.Base(path))
}
