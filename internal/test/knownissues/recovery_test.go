package knownissues

import (
	"time"
)

func rebootZoneWhileAnotherIsDown(c *cluster) string {
	c.openSession("eu").runSQL(createRiders)
	c.applyToNodes(c.PowerOff, "eu-c")
	if !pollCondition(time.Minute, func() bool { return c.hasLogged("eu-a", "has excluded a silent peer") }) {
		return "" // Without the exclusion, a rebooted zone is meant to wait.
	}
	time.Sleep(probeTimeout)
	c.applyToNodes(c.PowerOff, "eu-a")
	c.isolateNodes("eu")
	c.applyToNodes(c.Start, "eu-a")
	hasCommitted := pollCondition(30*time.Second, func() bool {
		s, err := c.tryOpenSession("eu-a")
		if err == nil {
			_, err = s.trySQL("INSERT INTO riders VALUES ('eu', 1) ON CONFLICT DO NOTHING")
		}
		return err == nil
	})
	if !hasCommitted {
		return "eu commits nothing through eu-a 30 s after its reboot"
	}
	return ""
}
