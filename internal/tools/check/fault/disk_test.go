package fault

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCorruptionIsUndoneOnlyInAnUnchangedFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "table")
	readContent := func() string {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(content)
	}
	require.NoError(t, os.WriteFile(path, []byte("original"), 0o600))
	var damage corruption
	require.NoError(t, damage.corruptFile(rand.New(rand.NewPCG(1, 0)), directory))
	require.NotEqual(t, "original", readContent())
	require.NoError(t, damage.restoreFile())
	require.Equal(t, "original", readContent())

	require.NoError(t, os.WriteFile(path, []byte("replaced"), 0o600))
	require.NoError(t, damage.restoreFile())
	require.Equal(t, "replaced", readContent())
	require.NoError(t, os.Remove(path))
	require.NoError(t, damage.restoreFile())
}
