// Package archive is the files of backups. Each region has one directory, with a subdirectory for each backup:
//
//	.region                    the region's name, so that no other region uses the directory
//	NAME/header                a Header, written first
//	NAME/catalog               a segment with the rows of the catalog
//	NAME/subjects-PART-NUMBER  segments with the shared rows that the nodes exchange while they write
//	NAME/rows-PART-NUMBER      segments: rows in key order, with their encrypted personal values
//	NAME/manifest              a Manifest, written last
//	NAME/rewrite-GENERATION-*  the segments of a Rewrite
//	NAME/manifest.GENERATION   the Manifest of a Rewrite; the highest generation is valid
//	NAME/changes-HOME/*/NUMBER an Increment of a continuous backup, beside its segment NUMBER-*
//	NAME/changes-HOME/*/start  an empty file in the first directory, from format version 5 on
//	NAME/changes-HOME/*/note-* a fact about the Chain, also there (chain_rewrite.go)
//
// In a bucket, NAME/id-ID takes the place of NAME from format version 5 on (layout.go).
//
// A header, segment or manifest starts with fileMagic and its format version, followed by frames: a length, a
// CRC-32C of the length and the payload, and the payload. No file changes once it has its name.
//
// Before format version 4, personal values are plaintext (plaintext.go), and each backup has its own ledger (ledger.go).
package archive

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
)

const (
	fileMagic = "domicile backup\n"
	// A new file has the active cluster version, unless it is of a Rewrite. That also covers the encodings of keys, rows and personal values. Version 1 has no catalog file,
	// and its release ignores the ledger. Version 2 has no Header.WriterID.
	maxFormatVersion = uint32(clusterversion.Max)
	// firstEncryptedVersion is the first format version with EncryptedValues.
	firstEncryptedVersion = 4
	// firstVersionWithParts is the first with Row.FurtherParts. A segment that has any gets it, even in a Rewrite of an earlier backup.
	firstVersionWithParts = 6
	frameHeaderLength     = 8
)

// ErrCorrupt marks a file that is truncated or fails a checksum.
var ErrCorrupt = errors.New("the file is corrupt or truncated")

// ErrUnknownVersion marks a file that a later release has written, or whose version is damaged. No checksum covers that.
var ErrUnknownVersion = fmt.Errorf("this release reads versions 1 to %d", maxFormatVersion)

var (
	errWrongMagic    = errors.New("the file is not part of a Domicile backup")
	errMisplacedFile = errors.New("the file belongs to another backup, region or home, or was renamed")
)

// IsDamage reports whether err proves that a file is absent or unusable. Any other error says nothing about the file.
func IsDamage(err error) bool {
	return slices.ContainsFunc([]error{fs.ErrNotExist, ErrCorrupt, ErrUnknownVersion, errWrongMagic, errMisplacedFile}, func(cause error) bool { return errors.Is(err, cause) })
}

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// fileBuilder holds a whole file in memory.
type fileBuilder struct {
	data []byte
	// checksum is a CRC of all frames.
	checksum uint32
}

// newFileBuilder starts a file whose first frame is description, as JSON.
func newFileBuilder(description any) *fileBuilder {
	return newVersionedFileBuilder(clusterversion.GetActive(), description)
}

func newVersionedFileBuilder(version clusterversion.Version, description any) *fileBuilder {
	payload, err := json.Marshal(description)
	if err != nil {
		panic(fmt.Sprintf("archive: encode %T: %v", description, err))
	}
	b := &fileBuilder{data: binary.BigEndian.AppendUint32([]byte(fileMagic), uint32(version))}
	b.appendFrame(payload)
	return b
}

func (b *fileBuilder) raiseVersion(version uint32) {
	encoded := b.data[len(fileMagic):]
	binary.BigEndian.PutUint32(encoded, max(binary.BigEndian.Uint32(encoded), version))
}

func computeFrameCRC(length, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(length, crcTable), crcTable, payload)
}

func (b *fileBuilder) appendFrame(payload []byte) {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
	header = binary.BigEndian.AppendUint32(header, computeFrameCRC(header, payload))
	b.data, b.checksum = append(append(b.data, header...), payload...), crc32.Update(b.checksum, crcTable, header)
}

// fileReader reads a file from offset.
type fileReader struct {
	file         io.ReaderAt
	offset, size int64
	checksum     uint32
	// version is set by readDescription.
	version clusterversion.Version
	// isPlaintext is set by readDescription for a version below firstEncryptedVersion.
	isPlaintext bool
	// hasChanges means that the file is a segment of a Chain.
	hasChanges bool
}

func (r *fileReader) readBytes(length int64) ([]byte, error) {
	if length > r.size-r.offset {
		return nil, ErrCorrupt
	}
	data := make([]byte, length)
	if count, err := r.file.ReadAt(data, r.offset); count < len(data) {
		return nil, err
	}
	r.offset += length
	return data, nil
}

func (r *fileReader) readFrame() ([]byte, error) {
	header, err := r.readBytes(frameHeaderLength)
	if err != nil {
		return nil, err
	}
	payload, err := r.readBytes(int64(binary.BigEndian.Uint32(header)))
	if err == nil && computeFrameCRC(header[:4], payload) != binary.BigEndian.Uint32(header[4:]) {
		return nil, ErrCorrupt
	}
	r.checksum = crc32.Update(r.checksum, crcTable, header)
	return payload, err
}

// readDescription consumes what newFileBuilder wrote.
func (r *fileReader) readDescription(description any) error {
	start, err := r.readBytes(int64(len(fileMagic)) + 4)
	if err != nil {
		return err
	}
	if string(start[:len(fileMagic)]) != fileMagic {
		return errWrongMagic
	}
	version := binary.BigEndian.Uint32(start[len(fileMagic):])
	if r.isPlaintext = version < firstEncryptedVersion; version < 1 || version > maxFormatVersion {
		return fmt.Errorf("the file has format version %d, and %w", version, ErrUnknownVersion)
	}
	r.version = clusterversion.Version(version)
	payload, err := r.readFrame()
	if err == nil && json.Unmarshal(payload, description) != nil {
		return ErrCorrupt
	}
	return err
}
