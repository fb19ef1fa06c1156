package cache

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCostIsBounded(t *testing.T) {
	c := New[int](100)
	for i := range 1000 {
		c.Put(strconv.Itoa(i), i, 10)
		found, isPresent := c.GetBytes([]byte(strconv.Itoa(i)))
		require.True(t, isPresent)
		require.Equal(t, i, found)
		require.Len(t, c.entries, min(i+1, 10))
	}
	c.Put("999", -1, 10)
	require.Equal(t, 100, c.totalCost)

	c.Put("oversized", 0, 26)
	_, isPresent := c.Get("oversized")
	require.False(t, isPresent)
}
