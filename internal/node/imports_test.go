package node_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalPrefix = "github.com/domicile-db/domicile/internal/"

func listDependencies(t *testing.T, name string) []string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", internalPrefix+name).Output()
	require.NoError(t, err)
	return strings.Fields(string(output))
}

func TestImportGraph(t *testing.T) {
	for _, rule := range []struct {
		packages          []string
		forbidden, reason string
	}{
		{[]string{"mirror", "commit", "globallog", "relay"}, "personal", "they handle other regions' logs, which hold no personal value"},
		{[]string{"sequencer", "mirror", "commit", "shard"}, "transport", "they are state machines that the simulation runs"},
		{[]string{"shard", "logserver"}, "sql", "logs and the scheduler treat programs as opaque"},
	} {
		for _, name := range rule.packages {
			require.NotContains(t, listDependencies(t, name), internalPrefix+rule.forbidden, "%s: %s", name, rule.reason)
		}
	}
	require.Contains(t, listDependencies(t, "shard"), internalPrefix+"personal", "the check must be able to see a dependency")
}
