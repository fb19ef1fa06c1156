package sim_test

import (
	"flag"
	"testing"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
)

func TestMain(m *testing.M) {
	version := flag.Uint("cluster-version", uint(clusterversion.Max), "the cluster version of every simulation")
	flag.Parse()
	clusterversion.OverrideActive(clusterversion.Version(*version))
	m.Run()
}
