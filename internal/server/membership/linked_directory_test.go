package membership_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/membership"
)

func TestRetiredFilesAreDeletedBehindLinks(t *testing.T) {
	for link, file := range map[string]string{"personal": "values", "virtual-4-0": "personal/values", "virtual-4-0/personal-log": "values"} {
		directory, otherDisk := t.TempDir(), t.TempDir()
		link, file = filepath.Join(directory, link), filepath.Join(otherDisk, file)
		for _, path := range []string{link, file} {
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		}
		require.NoError(t, os.WriteFile(file, []byte("canary"), 0o600))
		require.NoError(t, os.Symlink(otherDisk, link))
		require.NoError(t, membership.DeleteRetiredFiles(directory, nil, 1))
		require.NoFileExists(t, file)
		require.NoFileExists(t, link)
	}
}
