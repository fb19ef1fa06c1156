package audit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/bits"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/storage/lsm"
)

// Both canaries repeat themselves and their neighbours, so no encoding stores them literally.
const (
	keyCanary   = "key-key-key-key-key-key-00100"
	valueCanary = "value-value-value-value-value-value-00100"
)

// writeTable returns the largest table of a store that holds the canaries in one of its first blocks.
func writeTable(t *testing.T, disableCompression bool) (table []byte) {
	directory, cache := t.TempDir(), pebble.NewCache(1<<20)
	defer cache.Unref()
	store, err := lsm.Open(lsm.Options{
		FS: vfs.Default, Directory: directory, BlockCache: cache, Logger: slog.New(slog.DiscardHandler), DisableCompression: disableCompression,
	}, 1)
	require.NoError(t, err)
	var batch lsm.Batch
	for i := range 5000 {
		batch.Set(fmt.Appendf(nil, "%s%05d", keyCanary[:len(keyCanary)-5], i), fmt.Appendf(nil, "%s%05d", valueCanary[:len(valueCanary)-5], i))
	}
	require.NoError(t, store.Commit(&batch))
	require.NoError(t, store.Close())
	if !disableCompression {
		compactTables(t, directory)
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(data) > len(table) {
			table = data
		}
	}
	return table
}

// compactTables rewrites the tables of a closed store, which compresses a batch only when it compacts it.
func compactTables(t *testing.T, directory string) {
	options := &pebble.Options{}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	database, err := pebble.Open(directory, options)
	require.NoError(t, err)
	// A table that overlaps no other would be moved and not rewritten.
	require.NoError(t, database.Delete([]byte(keyCanary[:len(keyCanary)-5]+"02500"), pebble.Sync))
	require.NoError(t, database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	require.NoError(t, database.Close())
}

func scanOneFile(t *testing.T, name string, data []byte, canaries ...string) (isFound []bool, err error) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
	result, err := Scan([]string{directory}, canaries)
	for _, paths := range result.Paths {
		isFound = append(isFound, len(paths) > 0)
	}
	return isFound, err
}

func TestPlantedLeaksAreFoundInEveryEncoding(t *testing.T) {
	compressed, uncompressed := writeTable(t, false), writeTable(t, true)
	require.False(t, bytes.Contains(compressed, []byte(valueCanary)), "the table is not compressed")
	require.False(t, bytes.Contains(uncompressed, []byte(keyCanary)), "the table shares no key prefix")
	var manifest bytes.Buffer
	writer := record.NewWriter(&manifest)
	_, err := writer.WriteRecord([]byte(strings.Repeat(".", 32<<10-20) + keyCanary + valueCanary))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.False(t, bytes.Contains(manifest.Bytes(), []byte(keyCanary)), "the record is not split")

	for name, data := range map[string][]byte{
		"compressed.sst": compressed, "uncompressed.sst": uncompressed, "unfinished.sst": compressed[:len(compressed)/2],
		"MANIFEST-000001": manifest.Bytes(), "0000000001.log": []byte(strings.Repeat(".", chunkBytes-10) + keyCanary + valueCanary),
	} {
		isFound, err := scanOneFile(t, name, data, keyCanary, valueCanary, "value-value-99999", keyCanary)
		require.NoError(t, err, name)
		require.Equal(t, []bool{true, true, false, true}, isFound, name)
	}
}

func TestDamagedTableFailsTheScan(t *testing.T) {
	table := writeTable(t, false)
	table[100] ^= 0xFF
	_, err := scanOneFile(t, "damaged.sst", table, valueCanary)
	require.ErrorContains(t, err, "not valid blocks")
}

func TestLinkWithoutATargetFailsTheScan(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Symlink(filepath.Join(root, "unmounted"), filepath.Join(root, "personal")))
	_, err := ListFilesWith(root, valueCanary)
	require.ErrorContains(t, err, "whose target is missing")
}

// commitBatch returns the directory of a closed, uncompressed store that holds batch.
func commitBatch(t *testing.T, batch *lsm.Batch) string {
	directory, cache := t.TempDir(), pebble.NewCache(1<<20)
	defer cache.Unref()
	store, err := lsm.Open(lsm.Options{FS: vfs.Default, Directory: directory, BlockCache: cache, Logger: slog.New(slog.DiscardHandler), DisableCompression: true}, 1)
	require.NoError(t, err)
	require.NoError(t, store.Commit(batch))
	require.NoError(t, store.Close())
	return directory
}

func TestValueAcrossTwoPartsOfARecordIsFound(t *testing.T) {
	var batch lsm.Batch
	batch.SetRecord("state", []byte(strings.Repeat(".", 256<<10-20)+valueCanary))
	paths, err := ListFilesWith(commitBatch(t, &batch), valueCanary)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
}

func TestBytesThatMatchTheRunningChecksumDoNotEndABlock(t *testing.T) {
	appendTrailer := func(contents []byte) []byte {
		contents = append(contents, 0)
		return binary.LittleEndian.AppendUint32(contents, bits.RotateLeft32(crc32.Checksum(contents, checksumTable), 17)+checksumDelta)
	}
	table := appendTrailer(append(appendTrailer([]byte("start")), strings.Repeat(".", 100)...))
	isFound, err := scanOneFile(t, "table.sst", append(table, tableMagic...), valueCanary)
	require.NoError(t, err)
	require.Equal(t, []bool{false}, isFound)
}

func TestLinkedDirectoriesAreSearchedOnce(t *testing.T) {
	root, other := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(other, "file"), []byte(valueCanary), 0o600))
	require.NoError(t, os.Symlink(other, filepath.Join(root, "log")))
	require.NoError(t, os.Symlink(root, filepath.Join(other, "cycle")))
	paths, err := ListFilesWith(root, valueCanary)
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(root, "log", "file")}, paths)
}
