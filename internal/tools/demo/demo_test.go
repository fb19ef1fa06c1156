package demo

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// runAndCheckCleanup runs the demo, and checks that it leaves no file and no process behind.
func runAndCheckCleanup(ctx context.Context, t *testing.T, output *cancelingWriter) error {
	executable, directory := devtest.BuildExecutable(t), t.TempDir()
	t.Setenv("TMPDIR", directory)
	runErr := Run(ctx, executable, output)

	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	paths, err := filepath.Glob("/proc/self/task/*/children")
	require.NoError(t, err)
	for _, path := range paths {
		children, _ := os.ReadFile(path)
		for _, pid := range strings.Fields(string(children)) {
			commandLine, _ := os.ReadFile("/proc/" + pid + "/cmdline")
			require.NotContains(t, string(commandLine), directory)
		}
	}
	return runErr
}

// cancelingWriter records the output, and calls cancel, if set, once trigger is written.
type cancelingWriter struct {
	bytes.Buffer
	trigger string
	cancel  func()
}

func (w *cancelingWriter) Write(data []byte) (int, error) {
	if w.cancel != nil && strings.Contains(string(data), w.trigger) {
		w.cancel()
	}
	return w.Buffer.Write(data)
}

func TestRunShowsEveryStep(t *testing.T) {
	var output cancelingWriter
	err := runAndCheckCleanup(t.Context(), t, &output)
	require.NoError(t, err, output.String())
	require.Regexp(t, `(?s)Ana Silva \| .*ref:eu:.*ERROR 55R01: .*101000.*NULL \| NULL \| 1 .*local commit +60 `, output.String())
}

func TestRunCleansUpWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorIs(t, runAndCheckCleanup(ctx, t, &cancelingWriter{trigger: "Ready in", cancel: cancel}), context.Canceled)
}
