package archive

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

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
