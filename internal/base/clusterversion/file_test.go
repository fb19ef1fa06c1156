package clusterversion

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// testProcess is a process of a build that supports a given Range.
type testProcess struct {
	*File
	active Version
}

func startProcess(directory string, supported Range, hasData bool) (*testProcess, error) {
	p := &testProcess{}
	p.File = &File{directory: directory, supported: supported, activate: func(version Version) { p.active = version }}
	return p, p.load(hasData)
}

func TestEarlierBuildStartsOnlyUntilAdoption(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new")
	later, err := startProcess(directory, Range{4, 5}, false)
	require.NoError(t, err)
	require.EqualValues(t, 4, later.active)
	_, err = startProcess(directory, Range{4, 4}, true)
	require.NoError(t, err)

	require.NoError(t, later.Adopt(5))
	require.NoError(t, later.Adopt(4))
	require.EqualValues(t, 5, later.active)
	_, err = startProcess(directory, Range{4, 4}, true)
	require.ErrorContains(t, err, "has cluster version 5, and this release supports 4: the upgrade has been finalized")
	restarted, err := startProcess(directory, Range{5, 6}, true)
	require.NoError(t, err)
	require.EqualValues(t, 5, restarted.active)
}

func TestUnsupportedVersionIsStoredAndNeverActive(t *testing.T) {
	directory := t.TempDir()
	p, err := startProcess(directory, Range{4, 4}, false)
	require.NoError(t, err)
	// A second goroutine may bring the version before the first has ended the process.
	for range 2 {
		require.ErrorContains(t, p.Adopt(5), "has cluster version 5")
	}
	require.EqualValues(t, 4, p.active)
	_, err = startProcess(directory, Range{4, 4}, false)
	require.ErrorContains(t, err, "has cluster version 5")
}

func TestVersionThatCannotBeStoredIsNotActive(t *testing.T) {
	directory := t.TempDir()
	p, err := startProcess(directory, Range{4, 5}, false)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(directory))
	require.Error(t, p.Adopt(5))
	require.EqualValues(t, 4, p.active)
}

func TestSkippedFinalizationIsRefused(t *testing.T) {
	directory := t.TempDir()
	_, err := startProcess(directory, Range{5, 6}, true)
	require.ErrorContains(t, err, "has cluster version 4, and this release supports 5 to 6: start a release that supports both")
	require.NoFileExists(t, filepath.Join(directory, fileName))
}

func TestCorruptFileIsReplaced(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte("corrupt"), 0o600))
	p, err := startProcess(directory, Range{5, 6}, true)
	require.NoError(t, err)
	require.EqualValues(t, 5, p.active)
	_, err = startProcess(directory, Range{4, 4}, true)
	require.ErrorContains(t, err, "has cluster version 5")
}

func TestOriginOutlivesTheFirstStart(t *testing.T) {
	for _, expected := range []Origin{OriginEmpty, OriginVersion3, OriginVersion4} {
		directory := t.TempDir()
		if expected == OriginVersion4 {
			require.NoError(t, filesync.WriteChecksummedFile(filepath.Join(directory, fileName), []byte("4")))
		}
		for _, hasData := range []bool{expected != OriginEmpty, true} {
			p, err := startProcess(directory, Range{4, 5}, hasData)
			require.NoError(t, err)
			require.Equal(t, expected, p.origin)
		}
	}
}

func TestMarkOfAVersion4ClusterOutlastsARestart(t *testing.T) {
	t.Cleanup(func() { processOrigin.Store(Origin("")) })
	for hasData, expected := range map[bool]Origin{false: OriginVersion4Cluster, true: OriginVersion3} {
		directory := t.TempDir()
		file, err := OpenFile(directory, hasData)
		require.NoError(t, err)
		require.NoError(t, file.MarkVersion4Cluster())
		_, err = OpenFile(directory, true)
		require.NoError(t, err)
		require.Equal(t, expected, GetOrigin())
	}
}
