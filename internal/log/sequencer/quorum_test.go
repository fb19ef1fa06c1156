package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestCertificatesAreAnnouncedUntilAQuorumCoversTheFragment(t *testing.T) {
	topology := placement.NewUniformTopology([]string{"eu", "us", "br", "in", "jp"}, 1, 1)
	var announced []txn.Home
	l := &testLog{t: t, now: startTime, Sequencer: New(Config{
		Self: 1, Topology: topology,
		AnnounceCertificate: func(certificate txn.Certificate) { announced = append(announced, certificate.Witness) },
	})}
	l.StartLeading(l.now, l, l.tail)
	l.advance(0)
	l.submit(l.newFragment(1, startTime+4000))
	l.advance(6 * time.Millisecond)
	for i, witness := range []txn.Home{3, 3, 1, 2} {
		certificate := txn.Certificate{Witness: witness, Seal: txn.Seal{Time: startTime + 4000 + txn.Time(i)}}
		require.NoError(t, l.Certify(topology.ListRegionNodes(witness)[0], certificate))
	}
	require.Equal(t, []txn.Home{3, 1}, announced)
}
