package raftlog

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/knownissues"
)

// The recovery of a cross-region log puts no epoch into its term, like that of any log in an earlier release.
// Replica 1 acknowledges entry "a", and does not learn that the leader has committed it.
func TestKnownIssueF178(t *testing.T) {
	c := newSizedTestCluster(t, 5, 0, Options{})
	leader, holder := c.electPreferredLeader(), c.replicas[1]
	c.replicas[3].isCutOff, c.replicas[4].isCutOff = true, true
	require.NoError(t, leader.group.Propose([]byte("a"), []byte("alice")))
	for len(leader.applied) == 0 {
		c.advance(time.Millisecond)
	}
	holder.isCutOff, c.replicas[3].isCutOff, c.replicas[4].isCutOff, c.inFlight = true, false, false, nil
	c.startReplica(0, vfs.NewCrashableMem())
	c.startReplica(2, vfs.NewCrashableMem())
	c.advance(2 * time.Second)
	c.acceptLoss(2)
	c.commit("b")
	entry, err := holder.group.ReadEntry(holder.group.GetStatus().LastIndex)
	require.NoError(t, err)
	require.Equal(t, "alice", string(entry.Personal))
	require.Empty(t, holder.applied)

	holder.isCutOff = false
	var violation string
	if err := c.advanceWithError(3 * time.Second); !errors.Is(err, ErrFork) {
		require.NoError(t, err)
		require.Equal(t, []string{"b/alice"}, holder.applied)
		violation = "the given-up replica has discarded the only copy of a commit"
	}
	knownissues.RequireViolation(t, "F178", violation, `^the given-up replica has discarded`)
}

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
