package keycustody

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filecipher"
)

func TestKeyFileSurvivesOneCorruptCopyAndRefusesTwo(t *testing.T) {
	directory, key := t.TempDir(), filecipher.GenerateKey()
	expected := keyFile{Format: formatVersion, Own: ownKey{ID: key.GetID(), Epoch: 3, LocalCopy: (*keyBytes)(&key)}}
	require.NoError(t, saveKeyFile(directory, expected))
	require.NoError(t, os.Truncate(filepath.Join(directory, fileNames[0]), 40))
	loaded, err := loadKeyFile(directory)
	require.NoError(t, err)
	require.Equal(t, expected, loaded)

	require.NoError(t, os.Remove(filepath.Join(directory, fileNames[1])))
	_, err = loadKeyFile(directory)
	require.ErrorContains(t, err, "no copy of the key file is intact")
}

func TestReplacedKeyFileIsZeroed(t *testing.T) {
	directory, key := t.TempDir(), filecipher.GenerateKey()
	path := filepath.Join(directory, fileNames[1])
	file := keyFile{Format: formatVersion, Held: []heldKey{{Owner: 2, ID: key.GetID(), Epoch: 1, Key: (*keyBytes)(&key)}}}
	require.NoError(t, saveKeyFile(directory, file))
	_, keys, err := ReadKeyFile(path)
	require.NoError(t, err)
	require.Equal(t, []filecipher.Key{key}, keys)
	replaced, err := os.Open(path)
	require.NoError(t, err)

	file.Held[0].Key = nil
	require.NoError(t, saveKeyFile(directory, file))
	content, err := io.ReadAll(replaced)
	require.NoError(t, err)
	require.NoError(t, replaced.Close())
	require.NotEmpty(t, content)
	require.Equal(t, make([]byte, len(content)), content)
}
