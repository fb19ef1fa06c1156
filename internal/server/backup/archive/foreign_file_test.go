package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletionRemovesABackupBesideForeignFiles(t *testing.T) {
	directory := Directory{Path: t.TempDir(), Region: "eu"}
	require.NoError(t, directory.Create(Header{Name: "test", ID: "id"}))
	getPath := func(name string) string { return filepath.Join(directory.Path, "test", name) }
	for _, name := range []string{manifestFileName, "rows-1-1", "rows-1-1.sha256"} {
		require.NoError(t, os.WriteFile(getPath(name), nil, 0o600))
	}
	// Each erasure repeats the call while the backup is marked as deleted.
	for range 2 {
		require.NoError(t, directory.DeleteByID("test", "id"))
	}
	require.ErrorContains(t, directory.Delete("test", "id"), "rows-1-1.sha256")
	paths, err := filepath.Glob(getPath("*"))
	require.NoError(t, err)
	require.Equal(t, []string{getPath("rows-1-1.sha256")}, paths)

	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, directory.Delete("test", "id"))
	require.NoDirExists(t, getPath(""))
}
