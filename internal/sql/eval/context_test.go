package eval

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// A panic skips the inner PopValues, and a deferred one then releases the wrong range.
func TestResetClearsUnbalancedStack(t *testing.T) {
	var c Context
	outer := c.PushValues(1)
	c.PushValues(1)[0] = value.NewInt(1)
	c.PopValues(outer)
	c.Reset()
	require.Equal(t, []value.Value{value.Null, value.Null}, c.PushValues(2))
}
