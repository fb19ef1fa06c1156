package knownissues

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func newShortRetentionSettings() *devcluster.Settings {
	settings := *twoRegions
	settings.LogRetention = 5 * time.Second
	return &settings
}

// rebuildRegionWithOneIntactValue also requires that the UPDATE which 'domicile recover' prints repairs the violation.
func rebuildRegionWithOneIntactValue(c *cluster) (violation string) {
	const value, rewrite = "salvaged-value", "UPDATE riders SET name = name || '' WHERE home = 'eu'"
	getPath := func(zone, name string) string { return filepath.Join(c.GetNode(zone).DataDirectory, name) }
	hasValue := func(zone string) bool { return c.containsText(getPath(zone, "personal"), value) }
	s, zones := c.openSession("eu-a"), []string{"eu-a", "eu-b", "eu-c"}
	insertRiders(s)
	s.runSQL("INSERT INTO riders VALUES ('eu', -1, '" + value + "') ON CONFLICT DO NOTHING")
	for _, zone := range zones {
		c.waitUntil(zone+" has the value only in its checkpoint", func() bool {
			return hasValue(zone) && !c.containsText(getPath(zone, "personal-log"), value)
		})
	}
	c.applyToNodes(c.Kill, "eu")
	for _, zone := range zones {
		require.NoError(c.t, os.RemoveAll(getPath(zone, "rows")))
	}
	for _, zone := range zones[1:] {
		paths, err := filepath.Glob(getPath(zone, "personal/*.values"))
		require.NoError(c.t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(c.t, err)
			require.NoError(c.t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(value), make([]byte, len(value))), 0o600))
		}
	}
	c.applyToNodes(c.Start, "eu")
	var outputs strings.Builder
	c.waitUntil("recover has rebuilt eu", func() bool {
		output, err := c.tryCommand("recover", "--config", filepath.Join(c.GetDirectory(), "config.json"), "eu", "--accept-data-loss")
		outputs.WriteString(output)
		return err == nil && c.isNodeReady("eu-a-1") && c.isNodeReady("eu-b-1") && c.isNodeReady("eu-c-1")
	})
	require.Contains(c.t, outputs.String(), rewrite)
	c.waitForCheckpoints("eu-c")
	if !hasValue("eu-c") {
		violation = "eu-c lacks a value that eu-a has"
	}
	c.openSession("eu-c").runSQL(rewrite)
	c.waitUntil("all zones have the value", func() bool { return hasValue("eu-a") && hasValue("eu-b") && hasValue("eu-c") })
	return violation
}
