package raftlog

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/knownissues"
)

func TestKnownIssueF205(t *testing.T) {
	openCorruptStore := func(fs vfs.FS) error {
		config := newStoreConfig(fs)
		store := openStore(t, fs)
		require.NoError(t, store.Close())
		isCorrupt := true
		config.ClaimSubdirectory = func(string) (err error) {
			if isCorrupt {
				isCorrupt, err = false, ErrCorrupt
			}
			return err
		}
		_, err := OpenOrSetAside(startTime, config)
		return err
	}
	require.NoError(t, openCorruptStore(vfs.NewMem()))
	var violation string
	if err := openCorruptStore(mountedFS{vfs.NewMem()}); err != nil {
		require.ErrorIs(t, err, syscall.EBUSY)
		violation = err.Error()
	}
	knownissues.RequireViolation(t, "F205", violation, `^corrupt write-ahead log, and it cannot be set aside`)
}
