package commit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
)

const eu, br txn.Home = 0, 1

var (
	topology = placement.NewUniformTopology([]string{"eu", "br", "us"}, 2, 1)
	both     = txn.NewHomeSet(eu, br)
	// header is of a record at time 100 in partition 1 of both homes.
	header = txn.Header{ID: txn.ID{Serial: 1}, Homes: both, View: txn.InitialView, Position: txn.Position{Time: 100, TieBreak: 1}}
)

func observe(evidence *commit.Evidence, home txn.Home, partition uint8, seal txn.Time, certificates ...txn.Certificate) {
	evidence.Observe(txn.Stream{Home: home, Partition: partition}, &txn.Batch{Seal: txn.Seal{Time: seal}, Certificates: certificates})
}

// A home's own region must not commit on its log alone: if it were cut off now, the majority could
// not know of the record.
func TestOwnHomeNeedsACertificateForEveryPartition(t *testing.T) {
	evidence := commit.NewEvidence(topology, eu)
	for partition := range uint8(2) {
		observe(evidence, eu, partition, 100)
		observe(evidence, br, partition, 100)
	}
	require.Equal(t, commit.Pending, evidence.Decide(&header, both))

	observe(evidence, eu, 1, 110, txn.Certificate{Witness: br, Seal: txn.Seal{Time: 100}})
	observe(evidence, eu, 0, 110, txn.Certificate{Witness: br, Seal: txn.Seal{Time: 99}})
	observe(evidence, eu, 0, 120, txn.Certificate{Witness: 2, FrozenBelow: txn.InitialView + 1, Seal: txn.Seal{Time: 110}})
	require.Equal(t, commit.Pending, evidence.Decide(&header, both))

	observe(evidence, eu, 0, 130, txn.Certificate{Witness: br, Seal: txn.Seal{Time: 100}})
	require.Equal(t, commit.Commit, evidence.Decide(&header, both))

	var w codec.Writer
	evidence.Encode(&w)
	restored, r := commit.NewEvidence(topology, eu), codec.NewReader(w)
	restored.Restore(&r)
	require.NoError(t, r.Finish())
	require.Equal(t, evidence, restored)
}

func TestOnlyTheRecordsOwnPartitionProvesItAbsent(t *testing.T) {
	evidence, accepted := commit.NewEvidence(topology, 2), txn.NewHomeSet(eu)
	observe(evidence, br, 0, 500)
	observe(evidence, br, 1, 99)
	require.Equal(t, commit.Pending, evidence.Decide(&header, accepted))
	observe(evidence, br, 1, 100)
	require.Equal(t, commit.Abort, evidence.Decide(&header, accepted))
}
