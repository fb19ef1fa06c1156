package devcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startUnreapedChild starts a process that stays a zombie, once killed, until the test ends.
func startUnreapedChild(t *testing.T) process {
	command := exec.Command("sleep", "600")
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	child, state := inspectProcess(command.Process.Pid)
	require.Equal(t, StateRunning, state)
	return child
}

func TestZombieIsStopped(t *testing.T) {
	child := startUnreapedChild(t)
	require.NoError(t, signalAndWait([]process{child}, syscall.SIGKILL, StateStopped, signalTimeout))
	require.NoError(t, syscall.Kill(child.PID, 0), "the PID must still exist")
	require.Equal(t, StateStopped, child.getState())
}

func TestReusedPIDIsNotSignaled(t *testing.T) {
	child := startUnreapedChild(t)
	earlierProcess, earlierBoot := child, child
	earlierProcess.StartTime, earlierBoot.BootID = "1", "another boot"
	require.NoError(t, signalAndWait([]process{earlierProcess, earlierBoot}, syscall.SIGKILL, StateStopped, signalTimeout))
	// A process with a pending SIGKILL would exit instead of pausing.
	require.NoError(t, signalAndWait([]process{child}, syscall.SIGSTOP, StatePaused, signalTimeout))
	require.Equal(t, StatePaused, child.getState())
	require.ErrorContains(t, signalAndWait([]process{child}, 0, StateStopped, time.Millisecond), "is still paused")
}

func TestReadLogTail(t *testing.T) {
	filler := strings.Repeat("line\n", 5000)
	for _, test := range []struct{ log, expectedFirst, expectedLast string }{
		{"", "", ""},
		{"only\n", "only", "only"},
		{filler + "last\n", "line", "last"},
		{filler + "panic: cause\n" + filler, "panic: cause", "line"},
		{"panic: previous run\n" + launchMarker + "noon\nlast\n", launchMarker + "noon", "last"},
	} {
		path := filepath.Join(t.TempDir(), "log")
		require.NoError(t, os.WriteFile(path, []byte(test.log), 0o644))
		lines := strings.Split(ReadLogTail(path), "\n")
		require.LessOrEqual(t, len(lines), logTailLineCount)
		require.Equal(t, test.expectedFirst, lines[0])
		require.Equal(t, test.expectedLast, lines[len(lines)-1])
	}
}

func TestChooseMaxProcs(t *testing.T) {
	require.Equal(t, 3, chooseMaxProcs(2, 9))
	require.Equal(t, 3, chooseMaxProcs(32, 36))
	require.Equal(t, 7, chooseMaxProcs(32, 9))
}
