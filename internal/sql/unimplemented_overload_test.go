package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
)

func TestUnimplementedOverloadNamesItsTypesFromVersion5(t *testing.T) {
	for version, expected := range map[clusterversion.Version]string{4: "[127] with length 127) boolean]", 5: `types ["any" boolean]`} {
		_, err := newTestDatabaseAt(t, version).prepareText("SELECT array_to_json(ARRAY[1], true)")
		require.ErrorContains(t, err, expected)
	}
}
