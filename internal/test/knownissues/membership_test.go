package knownissues

import (
	"context"
	"sync"
)

func replaceNodesOnBothSidesOfCut(c *cluster) string {
	insertRidersInEveryHome(c)
	s := c.openSessionWithTimeout("eu-b", probeTimeout)
	c.applyToNodes(c.Kill, "br")
	c.isolateNodes("eu")
	ctx, cancel := context.WithCancel(c.t.Context())
	var replacements sync.WaitGroup
	defer replacements.Wait()
	defer cancel()
	for _, zone := range []string{"eu-a", "us-a"} {
		// ReplaceNode returns only once the new voters have caught up.
		replacements.Go(func() {
			_, err := c.ReplaceNode(ctx, zone+"-1")
			c.t.Logf("the replacement in %s got %v", zone, err)
		})
	}
	for _, zone := range []string{"eu-a", "us-a"} {
		c.waitUntil(zone+"-2 serves its region", func() bool {
			nodes, err := c.ReadManifest().SelectNodes(zone + "-2")
			if err == nil {
				_, err = c.tryOpenSession(nodes[0].Name)
			}
			return err == nil
		})
	}
	c.healLinks()
	return s.probePersistentError(3*probeTimeout, formatUpdate("world"), "55R01")
}
