package archive

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLedgerDetectsTheLossOfASyncedAppend(t *testing.T) {
	s, writer := writeTestSegment(t, 1), LedgerWriter{}
	require.NoError(t, writer.Append(s.Backup, []Erasure{{Row: []byte("first")}}))
	s.path = filepath.Join(filepath.Dir(s.path), writer.fileName)
	first := s.readFile(t)
	require.NoError(t, writer.Append(s.Backup, []Erasure{{Row: []byte("second")}}))
	zeros := make([]byte, len(s.readFile(t)))
	for _, damaged := range [][]byte{nil, zeros, first, append(first, zeros[len(first):]...)} {
		require.NoError(t, os.WriteFile(s.path, damaged, 0o600))
		_, err := s.ReadLedger(LedgerOffsets{})
		assert.ErrorIs(t, err, ErrCorrupt)
	}
	require.NoError(t, os.Remove(s.path))
	_, err := s.ReadLedger(LedgerOffsets{})
	require.ErrorContains(t, err, writer.fileName)
}

// The limit applies to the whole process, so this test is not parallel, and the limit exceeds the log of 'go test'.
func TestCreateWithoutSpaceLeavesNoDirectory(t *testing.T) {
	const maxFileBytes = 32 << 20
	directory := Directory{Path: t.TempDir(), Region: "eu"}
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileBytes, Max: limit.Max}))
	err := directory.Create(Header{Name: "test", ID: strings.Repeat("a", maxFileBytes)})
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.ErrorIs(t, err, syscall.EFBIG)
	require.NoDirExists(t, filepath.Join(directory.Path, "test"))
}
