package memory_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

func TestAccountsShareOnePool(t *testing.T) {
	pool := memory.NewPool(64 << 20)
	large := memory.Account{Pool: pool}
	require.NoError(t, large.Grow(60<<20))
	require.True(t, sqlerr.HasCode(large.Grow(1<<20), sqlerr.OutOfMemory))

	// The last sixteenth is for small accounts, and the smallest need none of it.
	small := slices.Repeat([]memory.Account{{Pool: pool}}, 5)
	for i := range 4 {
		require.NoError(t, small[i].Grow(1<<20))
	}
	require.Error(t, small[4].Grow(1<<20))
	require.NoError(t, small[4].Grow(60<<10))
	require.EqualValues(t, 64<<20, pool.GetUsedBytes())

	large.ShrinkTo(0)
	require.NoError(t, small[4].Resize(40<<20))
	require.EqualValues(t, 44<<20, pool.GetUsedBytes())
}
