package node_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const internalPrefix = "github.com/domicile-db/domicile/internal/"

// importableGroups lists the groups that each group of packages may import, besides itself and base.
var importableGroups = map[string][]string{
	"base":     nil,
	"net":      nil,
	"storage":  nil,
	"log":      nil,
	"sql":      nil,
	"exec":     {"log", "storage"},
	"frontend": {"exec", "sql", "net"},
	"server":   {"frontend", "exec", "sql", "log", "storage", "net"},
	"tools":    {"server", "exec", "sql", "log", "storage", "net"},
	"test":     {"tools", "server", "frontend", "exec", "sql", "log", "storage", "net"},
}

func runGoList(t *testing.T, arguments ...string) string {
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"list"}, arguments...)...).Output()
	require.NoError(t, err)
	return string(output)
}

func listDependencies(t *testing.T, name string) []string {
	return strings.Fields(runGoList(t, "-deps", internalPrefix+name))
}

func isImportAllowed(importer, imported string) bool {
	importerGroup, _, _ := strings.Cut(importer, "/")
	importedGroup, _, _ := strings.Cut(imported, "/")
	return importedGroup == importerGroup || importedGroup == "base" || slices.Contains(importableGroups[importerGroup], importedGroup)
}

func TestGroupsImportOnlyLowerGroups(t *testing.T) {
	for line := range strings.Lines(runGoList(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, internalPrefix+"...")) {
		paths := strings.Fields(line)
		importer := strings.TrimPrefix(paths[0], internalPrefix)
		group, _, _ := strings.Cut(importer, "/")
		assert.Contains(t, importableGroups, group, "package %s is in no group", importer)
		for _, path := range paths[1:] {
			if imported, isInternal := strings.CutPrefix(path, internalPrefix); isInternal {
				assert.True(t, isImportAllowed(importer, imported), "%s imports %s", importer, imported)
			}
		}
	}
	require.False(t, isImportAllowed("log/feed", "exec/shard"), "the check must be able to reject an import")
}

func TestImportGraph(t *testing.T) {
	for _, rule := range []struct {
		packages          []string
		forbidden, reason string
	}{
		{[]string{"log/mirror", "log/commit", "exec/globallog", "net/relay"}, "storage/personal", "they handle other regions' logs, which hold no personal value"},
		{[]string{"log/sequencer", "log/mirror", "log/commit", "exec/shard"}, "net/transport", "they are state machines that the simulation runs"},
		{[]string{"exec/shard", "log/logserver"}, "sql", "logs and the scheduler treat programs as opaque"},
	} {
		for _, name := range rule.packages {
			require.NotContains(t, listDependencies(t, name), internalPrefix+rule.forbidden, "%s: %s", name, rule.reason)
		}
	}
	require.Contains(t, listDependencies(t, "exec/shard"), internalPrefix+"storage/personal", "the check must be able to see a dependency")
}
