package personal

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/storage/lsm"
)

func TestGarbageInTheStampIsNoOtherVersion(t *testing.T) {
	for content, isOtherVersion := range map[string]bool{"arbitrary garbage": false, "AAAAAAAAAAAAAAAA": false, "\x00\x00\x00\x09\x00\x00\x00\x09": true} {
		s := &Store{fs: vfs.NewMem(), directory: "personal"}
		require.NoError(t, s.openStamp(0))
		_, err := s.stamp.WriteAt([]byte(content), 0)
		require.NoError(t, err)
		err = s.openStamp(0)
		require.Error(t, err)
		require.Equal(t, isOtherVersion, errors.Is(err, lsm.ErrFormatVersion), "%q: %v", content, err)
	}
}

// A node refuses to start on another release's files, but must replace damaged ones by itself.
func TestOneDamagedByteOfTheStampIsNoOtherVersion(t *testing.T) {
	for offset := range int64(stampBytes) {
		s := &Store{fs: vfs.NewMem(), directory: "personal"}
		require.NoError(t, s.openStamp(0))
		_, err := s.stamp.WriteAt([]byte{254}, offset)
		require.NoError(t, err)
		require.NotErrorIs(t, s.openStamp(0), lsm.ErrFormatVersion, "offset %d", offset)
	}
}
