package salvage

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
)

// collateVersion3Checks returns e.catalog, after ddl.CollateVersion3Checks if an upgrade of the data directories would apply that.
// The CHECK constraints then have the meaning under which their rows were validated.
func (e *exporter) collateVersion3Checks() (*catalog.Catalog, error) {
	hasRunVersion4 := slices.Contains(e.origins, clusterversion.OriginVersion4) || slices.Contains(e.origins, clusterversion.OriginVersion4Cluster)
	if e.catalog.ClusterVersion != clusterversion.First || hasRunVersion4 || !slices.Contains(e.origins, clusterversion.OriginVersion3) {
		return e.catalog, nil
	}
	return ddl.CollateVersion3Checks(e.catalog, workspace.NewBuffer(e.global))
}
