package deferred

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestFailureDueToAStagedChangeIsTransient(t *testing.T) {
	failure := sqlerr.New(sqlerr.ProgramLimitExceeded, "index key is too long")
	require.True(t, isTransient(catalog.MarkStagedError(failure)))
	require.False(t, isTransient(failure))
}
