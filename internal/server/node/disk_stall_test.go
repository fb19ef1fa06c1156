package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLongJobIsStalledOnlyWhileItStartsNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var progress writeProgress
		fs := progress.wrapFS(vfs.NewMem())
		file, err := fs.Create("table", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		for range 10 {
			time.Sleep(diskStallTimeout / 2)
			require.Equal(t, diskStallTimeout/2, progress.measureStall(time.Hour))
			_, err := file.Write([]byte("block"))
			require.NoError(t, err)
		}
		time.Sleep(diskStallTimeout)
		reader, err := fs.Open("table")
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		require.Equal(t, diskStallTimeout, progress.measureStall(time.Hour))
		require.Zero(t, progress.measureStall(0), "an idle disk is not stalled")
	})
}
