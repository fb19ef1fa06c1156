package membership

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/config"
)

func TestMarkPathFollowsTheNodeAndIsPrivate(t *testing.T) {
	preparePath := func(node config.Node) string {
		t.Cleanup(func() { require.NoError(t, RemoveMarks(node)) })
		path, err := PrepareMarkPath(node, 1)
		require.NoError(t, err)
		return path
	}
	// A temporary directory's name is an address that no concurrent test has.
	node := config.Node{Name: "eu-a-1", PeerAddress: t.TempDir(), DataDirectory: "data"}
	path := preparePath(node)
	require.Equal(t, path, preparePath(config.Node{Name: node.Name, PeerAddress: node.PeerAddress, DataDirectory: "copy"}))
	require.NotEqual(t, path, preparePath(config.Node{Name: node.Name, PeerAddress: t.TempDir(), DataDirectory: "data"}))

	require.NoError(t, os.Chmod(filepath.Dir(path), 0o777))
	_, err := PrepareMarkPath(node, 1)
	require.ErrorContains(t, err, "expected a directory with mode 700")
	require.NoError(t, RemoveMarks(node))
	require.NoDirExists(t, filepath.Dir(path))
}
