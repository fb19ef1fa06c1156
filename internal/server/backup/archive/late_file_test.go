package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletionRemovesFilesThatFollowedTheRemovalOfTheHeader(t *testing.T) {
	for fileName, isDeleted := range map[string]bool{"erasures-late": true, ".writing-1": true, headerFileName + ".new": false, "notes.txt": false} {
		directory := Directory{Path: t.TempDir(), Region: "eu"}
		require.NoError(t, directory.Create(Header{Name: "test", ID: "id"}))
		path := filepath.Join(directory.Path, "test")
		require.NoError(t, os.Rename(filepath.Join(path, headerFileName), filepath.Join(path, fileName)))
		require.NoError(t, directory.DeleteByID("test", "id"))
		if isDeleted {
			require.NoDirExists(t, path, fileName)
		} else {
			require.FileExists(t, filepath.Join(path, fileName))
		}
	}
}
