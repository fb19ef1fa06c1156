package knownissues

import (
	"strings"

	"github.com/domicile-db/domicile/internal/server/console/consoletest"
)

func showUnreachableRegionInConsole(c *cluster) string {
	us := c.openSession("us")
	us.runSQL(createRiders)
	c.isolateNodes("us")
	us.runSQL("INSERT INTO riders VALUES ('us', 1)")
	page := consoletest.OpenPage(c.t, c.GetNode("eu").HTTPURL)
	page.WaitForText("#regions", "us-a-1")
	if pollCondition(setupTimeout, func() bool {
		return strings.Contains(page.Evaluate(`document.getElementById("node-us-a-1").closest("tr").innerText`), "0/3")
	}) {
		return "the console shows 0/3 nodes serving in a region that commits"
	}
	return ""
}
