package check

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// logHook calls onLine with each line that is written to it.
type logHook struct{ onLine func(string) }

func (h logHook) Write(line []byte) (int, error) {
	h.onLine(string(line))
	return len(line), nil
}

func TestExternalClusterIsCheckedAndLeftRunning(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, PurgeDeadline: 20 * time.Second}})
	restartZone := logHook{func(line string) {
		if strings.Contains(line, "the clients are running") {
			_, err := cluster.Kill("eu-a")
			require.NoError(t, err)
			_, err = cluster.Start("eu-a")
			require.NoError(t, err)
		}
	}}
	options := Options{Seed: 1, Duration: 3 * time.Second, Log: io.MultiWriter(t.Output(), restartZone)}
	report, err := RunExternal(t.Context(), cluster.GetDirectory(), options)
	require.NoError(t, err)
	report.Print(t.Output())
	require.Empty(t, report.ListViolated())
	for _, promise := range []verify.Promise{verify.Saved, verify.Serializable, verify.Recovery, verify.Replicas} {
		require.Positive(t, report[promise].CheckCount, promise)
	}
	require.FileExists(t, filepath.Join(cluster.GetDirectory(), HistoryFileName))

	_, err = RunExternal(t.Context(), cluster.GetDirectory(), options)
	require.ErrorContains(t, err, "already exists", "a cluster that is not empty")
}
