package knownissues

import (
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

// In these cases, the operator must repeat an acknowledged erasure.

const eraseFirstRider = "CALL domicile.erase('riders', 'eu', 1)"

func recoverFromZoneThatMissedErasure(c *cluster) string {
	insertRiders(c.openSession("eu-c"))
	c.waitForCheckpoints("eu-c")
	c.applyToNodes(c.Kill, "eu-c")
	c.openSession("eu-a").runSQL(eraseFirstRider)
	c.recoverFromLastZone()
	if c.openSession("eu-c").runSQL("SELECT name FROM riders WHERE home = 'eu' AND id = 1") == canary+"-01" {
		return "the recovered region returns an erased value"
	}
	return ""
}

func takeOverWithoutSubjectKey(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(createRiders + ";" + createCards)
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, 'Ada'); INSERT INTO cards VALUES ('eu', 7, 1, '" + canary + "')")
	name := c.createBackup()
	settings := *oneRegion
	settings.BackupDirectory = c.getBackupPath()
	successor := startCluster(c.t, &settings)
	successor.runCommand("restore", name)
	s.runSQL(declareCardOwner)
	s.runSQL(eraseFirstRider)
	c.applyToNodes(c.Kill, "eu")
	require.Contains(c.t, successor.runCommand("backup", "take-over"), `declare the subject key of table "cards"`)
	if successor.openSession("eu").runSQL("SELECT holder FROM cards WHERE home = 'eu'") == canary {
		return "the successor returns an erased value"
	}
	return ""
}

// The archive has a backup with the canary, and the data directories of its drill, which has erased and purged that value.
func takeOverAfterUpgradeOfDrill(c *cluster) string {
	c.applyToNodes(c.Wipe, "eu")
	output, err := exec.CommandContext(c.t.Context(), "tar", "-xJf", "testdata/74db538-drill.tar.xz", "-C", c.GetDirectory()).CombinedOutput()
	require.NoError(c.t, err, string(output))
	c.startAllNodes()
	require.Equal(c.t, "t", c.openSession("eu").runSQL("SELECT name IS NULL FROM riders WHERE home = 'eu' AND id = 1"))
	isReported := strings.Contains(c.runCommand("backup", "take-over"), `table "riders"`)
	c.waitUntil("the backup is converted", func() bool { return !c.containsText(c.getBackupPath("eu", "released"), canary) })
	if !isReported && c.isCanaryBackedUp("released") {
		return "an erased value remains in the backup"
	}
	return ""
}

// recoverFromLastZone wipes two zones of eu, and gives up the commits that eu-c lacks.
func (c *cluster) recoverFromLastZone() { c.recoverRegionsFromLastZone("eu") }

func (c *cluster) recoverRegionsFromLastZone(regions ...string) {
	for _, region := range regions {
		c.applyToNodes(c.Wipe, region+"-a", region+"-b")
	}
	c.applyToNodes(c.Start, regions...)
	regionList, configPath := strings.Join(regions, ","), filepath.Join(c.GetDirectory(), "config.json")
	c.waitUntil("every node has answered recover", func() bool {
		output, _ := c.tryCommand("recover", regionList, "--config", configPath) // it exits 1 without --accept-data-loss
		return strings.Contains(output, "pass --accept-data-loss") && !strings.Contains(output, "not answer") && !strings.Contains(output, "--accept-fork")
	})
	_, err := c.tryCommand("recover", regionList, "--config", configPath, "--accept-data-loss")
	require.NoError(c.t, err)
	c.startAllNodes()
}

func recoverAfterManyLostDraws(c *cluster) string {
	c.openSession("eu-c").runSQL("CREATE SEQUENCE seats AS smallint")
	c.waitForCheckpoints("eu-c")
	c.applyToNodes(c.Kill, "eu-c")
	c.openSession("eu-a").runSQL("SELECT max(nextval('seats')) FROM generate_series(1, 10000)")
	c.recoverFromLastZone()
	if c.openSession("eu-c").runSQL("SELECT nextval('seats') <= 10000") == "t" {
		return "the sequence repeats a value"
	}
	return ""
}
