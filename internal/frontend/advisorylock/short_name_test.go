package advisorylock

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func TestDifferentKeysHaveDifferentNames(t *testing.T) {
	const keyCount = 1000
	names := map[sql.LockName]bool{}
	for key := range int64(keyCount) {
		names[hashKey([]value.Value{value.NewInt(key)})] = true
	}
	require.Equal(t, keyCount, len(names))
}
