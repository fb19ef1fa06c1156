package knownissues

import (
	"context"
	"time"

	"github.com/stretchr/testify/require"
)

func replaceNodeInSlowRegion(c *cluster) string {
	insertRidersInEveryHome(c)
	require.NoError(c.t, c.Delay(c.t.Context(), "br", 1800*time.Millisecond))
	ctx, cancel := context.WithTimeout(c.t.Context(), 20*time.Second)
	defer cancel()
	_, err := c.ReplaceNode(ctx, "br-b-1")
	c.t.Logf("the replacement got %v", err)
	if _, oldErr := c.tryOpenSession("br-b-1"); err != nil && oldErr == nil {
		return "the old node still has its virtual node"
	}
	return ""
}
