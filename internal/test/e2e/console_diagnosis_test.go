package e2e

import (
	"regexp"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/console/consoletest"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestConsoleNamesSlowStatementsContentionAndCuts(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}}})
	clients := []client{connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b"), connect(t, cluster, "eu-c")}
	c := clients[0]
	c.query("CREATE TABLE hot (id int PRIMARY KEY, n int); CREATE TABLE people (id uuid PRIMARY KEY, name personal.text)")
	c.query("INSERT INTO hot VALUES (1, 0)")
	page := consoletest.OpenPage(t, cluster.GetNode("us-a").HTTPURL)
	repeatUntilShown := func(id, pattern string, run func()) {
		waitUntil(t, id+" matches "+pattern, func() bool {
			run()
			return regexp.MustCompile(pattern).MatchString(page.Evaluate(`document.getElementById("` + id + `").innerText`))
		})
	}
	runSlowRead := func() {
		c.query("BEGIN")
		c.query("SELECT pg_sleep(0.27), 'canary'")
		c.query("COMMIT")
	}
	repeatUntilShown("statements", `\(total\)\s+SELECT pg_sleep\(\$1\), \$2\s+eu\s+[0.]*[1-9]`, runSlowRead)
	repeatUntilShown("throughput", `reads [0.]*[1-9]\S*\s+writes 0\s`, runSlowRead)

	// The two commits do not overlap, but their transactions do.
	c.query("CREATE TABLE seats (id int PRIMARY KEY, n int)")
	c.query("BEGIN; INSERT INTO seats VALUES (1, 0) ON CONFLICT DO NOTHING")
	connect(t, cluster, "eu-a").query("INSERT INTO seats VALUES (1, 1)")
	c.requireCode("40001", "COMMIT")
	page.WaitForText("#contention", `public\.seats`)

	// Each client has its own gateway, so none sees both sides of a conflict.
	runConflicts := func() {
		for range 5 {
			for _, each := range clients {
				each.query("BEGIN; SELECT n FROM hot WHERE id = 1; UPDATE hot SET n = n + 1 WHERE id = 1; INSERT INTO people VALUES (gen_random_uuid(), 'canary')")
			}
			var group sync.WaitGroup
			for _, each := range clients {
				group.Go(func() { _, _ = each.tryQuery("COMMIT") })
			}
			group.Wait()
		}
	}
	repeatUntilShown("contention", `public\.hot\s+eu\s+[0.]*[1-9]`, runConflicts)
	repeatUntilShown("warnings", `eu: \d+% of the transactions fail with 40001`, runConflicts)
	page.WaitForText("#errors", "40001")
	require.NotRegexp(t, `canary|public\.people`, page.Evaluate("document.documentElement.outerHTML"))

	require.NoError(t, cluster.Cut(t.Context(), "eu", "br"))
	page.WaitForText("#warnings", "the link between eu and br is cut")
	page.WaitForText("#links tbody td:nth-child(4)", "cut, relayed")
	applyFault(t, cluster.Kill, "eu-b")
	require.NoError(t, cluster.Cut(t.Context(), "eu-a", "eu-c"))
	page.WaitForText("#problems", "eu: no quorum")
	require.NoError(t, cluster.Cut(t.Context(), "us-a", ""))
	page.WaitForText("#problems", "^us-a-1: this node reaches no other zone")
	require.NotContains(t, page.Evaluate("problems.innerText"), "no quorum")
}
