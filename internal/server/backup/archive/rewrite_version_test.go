package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestRewriteKeepsTheFormatVersionOfItsBackup(t *testing.T) {
	for _, version := range []clusterversion.Version{4, 5} {
		t.Cleanup(clusterversion.OverrideActive(version))
		s := writeTestSegment(t, 1)
		require.NoError(t, s.Complete(txn.Seal{Era: 1}, []Segment{s.segment}))
		t.Cleanup(clusterversion.OverrideActive(5))
		current, err := s.ReadManifest()
		require.NoError(t, err)
		rewrite := s.NewRewrite(current)
		require.NoError(t, rewrite.Start())
		builder := rewrite.NewSegment()
		builder.Add(s.rows[0])
		segment, err := builder.Write(1)
		require.NoError(t, err)
		require.NoError(t, rewrite.Commit())
		for _, name := range []string{segment.Name, manifestFileName + ".1"} {
			data, err := os.ReadFile(filepath.Join(filepath.Dir(s.path), name))
			require.NoError(t, err)
			require.EqualValues(t, version, data[len(fileMagic)+3], name)
		}
	}
}
