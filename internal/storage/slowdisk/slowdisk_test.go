package slowdisk

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSyncsHaveTheCurrentDelayOfTheirNode(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "delays.json")
	t.Setenv(PathVariable, path)
	synctest.Test(t, func(t *testing.T) {
		file, err := NewFS("eu-a-1").Create(filepath.Join(directory, "log"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		requireDelay := func(expected time.Duration) {
			start := time.Now()
			_, err := file.Write([]byte("entry"))
			require.NoError(t, err)
			require.NoError(t, file.SyncData())
			require.NoError(t, file.Sync())
			require.Equal(t, 2*expected, time.Since(start))
			time.Sleep(reloadInterval)
		}
		requireDelay(0)
		require.NoError(t, os.WriteFile(path, []byte(`{"eu-a-1": 1000000000}`), 0o600))
		requireDelay(time.Second)
		require.NoError(t, os.WriteFile(path, []byte(`{"eu-b-1": 1000000000}`), 0o600))
		requireDelay(0)
		require.NoError(t, file.Close())
	})
}
