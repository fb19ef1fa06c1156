package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/console/consoletest"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestConsoleReportsOnlyWhatItKnowsDuringFaults(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}}})
	c := connect(t, cluster, "eu-a")
	c.query(schema)
	c.query("INSERT INTO accounts VALUES ('eu', 1, 0)")
	page := consoletest.OpenPage(t, cluster.GetNode("eu-a").HTTPURL)
	page.WaitForText("#throughput .legend", `writes 0\s+errors 0$`)
	hasErrors := regexp.MustCompile(`errors [0-9.]*[1-9]`)
	waitUntil(t, "the failed writes are plotted", func() bool {
		c.requireCode("23505", "INSERT INTO accounts VALUES ('eu', 1, 0)")
		legend := page.Evaluate(`document.querySelector("#throughput .legend").innerText`)
		require.NotRegexp(t, `writes [0-9.]*[1-9]`, legend)
		return hasErrors.MatchString(legend)
	})

	require.NoError(t, cluster.Cut(t.Context(), "br", ""))
	applyFault(t, cluster.Kill, "eu-c")
	page.WaitForText("#regions tbody tr:nth-child(2)", `unknown\s+unknown$`)
	page.WaitForText("#regions tbody tr:nth-child(1)", `≥ 2/3\s+≥ 1$`)
	page.WaitForText("#throughput .legend", "partial")
}
