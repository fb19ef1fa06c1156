package check

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/check/client"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestPurgeCheckFailsOnALeftoverValueOrAMissingControl(t *testing.T) {
	directory := t.TempDir()
	node := devcluster.Node{DataDirectory: directory, LogFile: filepath.Join(directory, "node.log")}
	for contents, expectedCount := range map[string]int{"live-value": 0, "live-value dead-value": 1, "nothing": 1} {
		require.NoError(t, os.WriteFile(node.LogFile, []byte(contents), 0o600))
		report := verify.Report{}
		checkPurge(report, &devcluster.Manifest{Nodes: []devcluster.Node{node}}, client.PurgeEvidence{Live: []string{"live-value"}, Dead: []string{"dead-value"}})
		require.Equal(t, expectedCount, report[verify.Purge].ViolationCount, contents)
	}
}
