package check

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/check/fault"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
)

func TestSearchDuringAFaultFindsForeignAndPurgedValues(t *testing.T) {
	manifest := buildManifest("eu", "us")
	for i := range manifest.Nodes {
		manifest.Nodes[i].DataDirectory = t.TempDir()
	}
	for contents, expected := range map[string][]verify.Promise{"canary-eu-live": nil, "canary-us-live": {verify.Residency}, "canary-eu-purged": {verify.Purge}} {
		require.NoError(t, os.WriteFile(filepath.Join(manifest.Nodes[0].DataDirectory, "values"), []byte(contents), 0o600))
		report := verify.Report{}
		searchRunningNodes(report, manifest, fault.Fault{Impaired: []string{"eu-a"}}, map[string][]string{"eu": {"canary-eu-purged"}})
		require.Equal(t, expected, report.ListViolated(), contents)
	}
}
