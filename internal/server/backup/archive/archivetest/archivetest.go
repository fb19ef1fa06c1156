// Package archivetest writes backups of format version 3, which package archive only reads.
package archivetest

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

type fileBuilder struct {
	data     []byte
	checksum uint32
}

func encodeJSON(t testing.TB, description any) []byte {
	payload, err := json.Marshal(description)
	require.NoError(t, err)
	return payload
}

func newFileBuilder(t testing.TB, description any) *fileBuilder {
	b := &fileBuilder{data: []byte("domicile backup\n\x00\x00\x00\x03")}
	b.appendFrame(encodeJSON(t, description))
	return b
}

func (b *fileBuilder) appendFrame(payload []byte) {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
	header = binary.BigEndian.AppendUint32(header, crc32.Update(crc32.Checksum(header, crcTable), crcTable, payload))
	b.data, b.checksum = append(append(b.data, header...), payload...), crc32.Update(b.checksum, crcTable, header)
}

func (b *fileBuilder) appendBlock(added archive.Row) {
	const slotLive = 0xA5
	var payload, slots codec.Writer
	payload.PutBytes(added.Key)
	payload.PutBytes(added.Row)
	for reference, value := range added.Values.All() {
		payload.PutBool(true)
		reference.Encode(&payload)
		payload.PutCount(len(value))
		slots = append(binary.BigEndian.AppendUint32(append(slots, slotLive), crc32.Checksum(value, crcTable)), value...)
	}
	payload.PutBool(false)
	b.appendFrame(payload)
	b.data = append(b.data, slots...)
}

// WriteBackup writes a complete backup to directory, with one segment for each element of segments. It returns the backup's path.
func WriteBackup(t testing.TB, directory archive.Directory, header archive.Header, seal txn.Seal, catalogRows []archive.Row, segments ...[]archive.Row) string {
	path := filepath.Join(directory.Path, header.Name)
	require.NoError(t, os.MkdirAll(path, 0o700))
	writeFile := func(name string, data []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), data, 0o600))
	}
	writeSegment := func(name string, rows []archive.Row) archive.Segment {
		b := newFileBuilder(t, map[string]any{"BackupID": header.ID, "Region": header.Region, "Name": name, "Seal": seal})
		for _, added := range rows {
			b.appendBlock(added)
		}
		b.appendFrame(nil)
		writeFile(name, b.data)
		return archive.Segment{Name: name, Home: rows[0].Key.GetHome(), RowCount: int64(len(rows)), ByteCount: int64(len(b.data)), Checksum: b.checksum}
	}
	header.Region, header.HasCatalogFile = directory.Region, true
	writeFile("../.region", []byte(directory.Region))
	writeFile("header", newFileBuilder(t, header).data)
	writeSegment("catalog", catalogRows)
	manifest := archive.Manifest{BackupID: header.ID, Region: header.Region, Seal: seal}
	for i, rows := range segments {
		manifest.Segments = append(manifest.Segments, writeSegment(fmt.Sprintf("rows-0000-%06d", i), rows))
	}
	writeFile("manifest", newFileBuilder(t, manifest).data)
	return path
}

// WriteLedgerFile adds a synced file to the ledger of the backup at backupPath, with one frame for each of batches. It returns the file's path.
func WriteLedgerFile(t testing.TB, backupPath string, batches ...[]archive.Erasure) string {
	var b fileBuilder
	for _, batch := range batches {
		b.appendFrame(encodeJSON(t, batch))
	}
	name := "erasures-" + rand.Text()
	require.NoError(t, os.WriteFile(filepath.Join(backupPath, name), b.data, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(backupPath, fmt.Sprintf("synced-%s.%d", name, len(b.data))), nil, 0o600))
	return filepath.Join(backupPath, name)
}
