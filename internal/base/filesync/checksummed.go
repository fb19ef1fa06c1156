package filesync

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/cespare/xxhash/v2"
)

// ErrChecksum reports a file whose content is not what WriteChecksummedFile wrote.
var ErrChecksum = errors.New("checksum mismatch")

// FormatChecksum returns the checksum of data as 16 hexadecimal digits.
func FormatChecksum(data []byte) string { return fmt.Sprintf("%016x", xxhash.Sum64(data)) }

// WriteChecksummedFile is ReplaceFile for a private file that holds a line with the checksum of content, and then content.
func WriteChecksummedFile(path string, content []byte) error {
	return ReplaceFile(path, fmt.Appendf(nil, "%s\n%s", FormatChecksum(content), content), 0o600)
}

// ReadChecksummedFile returns the content that WriteChecksummedFile stored at path.
func ReadChecksummedFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	checksum, content, _ := bytes.Cut(data, []byte("\n"))
	if string(checksum) != FormatChecksum(content) {
		return nil, fmt.Errorf("%s: %w", path, ErrChecksum)
	}
	return content, nil
}
