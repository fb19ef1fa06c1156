package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/filecipher"
)

// With Options.Cipher, a personal file starts with encryptedFileMagic and the key's ID, and the payload of each frame is a
// ciphertext. The frame's checksums cover that ciphertext, so they disclose nothing, and show a torn write without the key.
// No checksum covers the file header, so the seed of a frame's header checksum says whether it is encrypted.

const (
	encryptedFileMagic = "DMCENC\x03\x03"
	// EncryptedFileHeaderBytes is the prefix of a file that ParseKeyID needs.
	EncryptedFileHeaderBytes = len(encryptedFileMagic) + len(filecipher.KeyID{})
)

// computeFrameSeed returns the argument segment of the functions that write and parse a frame.
func computeFrameSeed(segment uint32, isPlain bool) uint32 {
	if isPlain {
		return segment
	}
	return ^segment
}

// encodeFrameAddress returns the associated data of an encrypted frame.
func encodeFrameAddress(segment uint32, offset int) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(segment)<<32|uint64(offset))
}

func appendPersonalFileHeader(buffer []byte, cipher *filecipher.Cipher) []byte {
	if cipher == nil {
		return appendFileHeader(buffer)
	}
	keyID := cipher.GetKeyID()
	return append(append(buffer, encryptedFileMagic...), keyID[:]...)
}

// appendPersonalFrame appends the frame that holds section at offset. cipher is nil for a plain file.
func appendPersonalFrame(buffer []byte, cipher *filecipher.Cipher, section []byte, segment uint32, offset int) []byte {
	frameStart := len(buffer)
	if buffer = append(buffer, make([]byte, frameHeaderBytes)...); cipher == nil {
		buffer = append(buffer, section...)
	} else {
		buffer = cipher.AppendCiphertext(buffer, section, encodeFrameAddress(segment, offset))
	}
	finishFrame(buffer[frameStart:], computeFrameSeed(segment, cipher == nil), offset)
	return buffer
}

// readPersonalFrame returns the stored form of the personal section of record, or nil if no file should hold one.
func (s *Store) readPersonalFrame(record *entryRecord) (payload []byte, isPlain bool, err error) {
	if record.personalOffset == 0 || record.segment <= s.discardedSegment {
		return nil, false, nil
	}
	isPlain = s.config.Cipher == nil
	payload, err = s.personal.readFrame(record.segment, int(record.personalOffset), isPlain)
	if errors.Is(err, ErrCorrupt) {
		isPlain = !isPlain
		payload, err = s.personal.readFrame(record.segment, int(record.personalOffset), isPlain)
	}
	return payload, isPlain, err
}

func (s *Store) readPersonal(record *entryRecord) ([]byte, error) {
	payload, isPlain, err := s.readPersonalFrame(record)
	switch {
	case err != nil || isPlain || record.personalOffset == 0:
		return payload, err
	case payload == nil || s.config.OmitsPersonal:
		return []byte(purgedSection), nil
	}
	return s.decryptFrame(payload, record.segment, int(record.personalOffset))
}

// decryptFrame takes a payload whose checksum is valid.
func (s *Store) decryptFrame(payload []byte, segment uint32, offset int) ([]byte, error) {
	if s.config.Cipher != nil {
		if section, err := s.config.Cipher.AppendPlaintext(nil, payload, encodeFrameAddress(segment, offset)); err == nil {
			return section, nil
		}
	}
	var keyID filecipher.KeyID
	if err := s.personal.readAt(segment, len(encryptedFileMagic), keyID[:]); err != nil {
		return nil, err
	}
	if err := filecipher.CheckKey(s.config.Cipher, s.personal.getSegmentPath(segment), keyID); err != nil {
		return nil, err
	}
	return nil, s.personal.newCorruptionError(segment, offset)
}

// HasPlainFiles reports whether a file may hold a personal section that is not encrypted. Such a file is not
// converted, since the public files have the offsets of its frames. It is deleted like any other.
func (s *Store) HasPlainFiles() bool {
	return s.config.Cipher == nil || s.GetPersonalSegments().Oldest < s.firstEncryptedSegment
}

// hasPlainSegment reports whether a file of d is not known to be encrypted.
func (d *directory) hasPlainSegment() bool {
	defer func() { _ = d.closeFiles() }()
	numbers, err := d.listSegments()
	return err != nil || slices.ContainsFunc(numbers, func(number uint32) bool {
		magic := make([]byte, len(encryptedFileMagic))
		return d.readAt(number, 0, magic) != nil || string(magic) != encryptedFileMagic
	})
}

// ParseKeyID returns the key of the file that has the base name fileName and starts with header, or false if that is no
// encrypted personal file. A segment file with a damaged header may be one.
func ParseKeyID(fileName string, header []byte) (_ filecipher.KeyID, mayBeEncrypted bool) {
	_, isSegment := parseSegmentName(fileName)
	mayBeEncrypted = bytes.HasPrefix(header, []byte(encryptedFileMagic)) || isSegment && !bytes.HasPrefix(header, []byte(fileMagic))
	if !mayBeEncrypted || len(header) < EncryptedFileHeaderBytes {
		return filecipher.KeyID{}, false
	}
	return filecipher.KeyID(header[len(encryptedFileMagic):]), true
}

// VisitCiphertexts calls visit for the payload of each frame in data, torn ones included. data is the content of an
// encrypted personal file that has the base name fileName.
func VisitCiphertexts(fileName string, data []byte, visit func(ciphertext []byte)) error {
	number, _ := parseSegmentName(fileName)
	if number == 0 {
		return errors.New("the name of the personal log file does not start with its segment number")
	}
	for offset := EncryptedFileHeaderBytes; offset < len(data); offset++ {
		if payloadBytes, isValid := parseFrameHeader(data[offset:], computeFrameSeed(number, false), offset); isValid {
			end := min(offset+frameHeaderBytes+payloadBytes, len(data))
			visit(data[offset+frameHeaderBytes : end])
			offset = end - 1
		}
	}
	return nil
}
