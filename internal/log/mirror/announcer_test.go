package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestCertificateIsAnnouncedToTheGatewaysRegionFromFiveRegionsUp(t *testing.T) {
	const gatewayRegion txn.Home = 2
	for regionCount, expected := range map[int][]txn.Certificate{4: nil, 5: {{Witness: 1, Seal: txn.Seal{Time: 100}}}} {
		l := newTestLink(t, txn.Stream{})
		topology := placement.NewUniformTopology([]string{"eu", "us", "br", "in", "jp"}[:regionCount], 1, 1)
		var announced []txn.Certificate
		l.mirror.config.Topology = topology
		l.mirror.config.AnnounceCertificate = func(region txn.Home, certificate txn.Certificate) {
			require.Equal(t, gatewayRegion, region)
			announced = append(announced, certificate)
		}
		fragment := txn.Record{Header: txn.Header{
			ID: txn.ID{Origin: topology.ListRegionNodes(gatewayRegion)[0]}, Homes: txn.NewHomeSet(0), View: 1, Position: txn.Position{Time: 100},
		}}
		require.NoError(t, l.mirror.ObserveCommit(&txn.Batch{Seal: txn.Seal{Time: 99}, Entries: []txn.Entry{{Record: fragment.Encode()}}}))
		require.NoError(t, l.mirror.ObserveCommit(&txn.Batch{Seal: txn.Seal{Time: 100}}))
		require.NoError(t, l.mirror.ObserveCommit(&txn.Batch{Seal: txn.Seal{Time: 101}}))
		require.Equal(t, expected, announced, "%d regions", regionCount)
	}
}
