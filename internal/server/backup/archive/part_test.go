package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestManifestProvesThatThePartsCoverAllBuckets(t *testing.T) {
	var first placement.BucketSet
	first.Add(7)
	all := placement.GetAllBuckets()
	rest := all.Subtract(first)
	for version, expected := range map[clusterversion.Version][]placement.BucketSet{4: nil, 5: {first, rest}} {
		t.Cleanup(clusterversion.OverrideActive(version))
		s := writeTestSegment(t, 1)
		require.ErrorContains(t, s.Complete(txn.Seal{}, []Segment{s.segment}, rest), "0 of its parts have the rows of bucket 7")
		require.ErrorContains(t, s.Complete(txn.Seal{}, []Segment{s.segment}, first, all), "2 of its parts have the rows of bucket 7")
		require.NoError(t, s.Complete(txn.Seal{}, []Segment{s.segment}, first, rest))
		manifest, err := s.ReadManifest()
		require.NoError(t, err)
		require.Equal(t, expected, manifest.PartBuckets)

		rewrite := s.NewRewrite(manifest)
		require.Equal(t, expected, rewrite.PartBuckets)
		rewrite.PartBuckets = []placement.BucketSet{rest}
		require.NoError(t, rewrite.Start())
		require.NoError(t, rewrite.Commit())
		_, err = s.ReadManifest()
		require.ErrorContains(t, err, "0 of its parts have the rows of bucket 7")
	}
}
