package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/server/console/consoletest"
	"github.com/domicile-db/domicile/internal/server/status"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func readText(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

// One secure cluster is watched through its metrics, its logs, 'domicile status' and the console: first
// healthy, then with a node down during an erasure, then with a transaction in doubt during a cut.
func TestMonitoring(t *testing.T) {
	const canary = "canary-console-name"
	cluster := devtest.Start(t, devtest.Options{
		Settings: devcluster.Settings{Regions: []string{"eu", "br"}, Secure: true}, Environment: []string{"DOMICILE_LOG_FORMAT=json"},
	})
	node, app := cluster.GetNode("eu-a"), connect(t, cluster, "eu-a")
	httpClient, err := cluster.NewHTTPClient()
	require.NoError(t, err)
	fetchPage := func(path string) string {
		response, err := httpClient.Get(node.HTTPURL + path)
		require.NoError(t, err)
		defer response.Body.Close() //nolint:errcheck // it is only read
		page, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode, path)
		return string(page)
	}
	runStatus := func(arguments ...string) (string, error) {
		output, err := exec.Command(devtest.BuildExecutable(t), append([]string{"status"}, arguments...)...).Output()
		return string(output), err
	}
	configPath := filepath.Join(cluster.GetDirectory(), "config.json")
	app.query("CREATE TABLE people (home region, id bigint, name personal.text, n int, PRIMARY KEY (home, id))")
	app.query("INSERT INTO people VALUES ('eu', 1, '" + canary + "', 0), ('eu', 2, '" + canary + "', 0)")
	app.query("INSERT INTO people VALUES ('br', 1, NULL, 0)")
	app.requireCode("23505", "INSERT INTO people VALUES ('eu', 1, '"+canary+"', 0)")

	metrics := fetchPage("/metrics")
	require.Contains(t, metrics, `domicile_errors_total{class="write",sqlstate="23505"} 1`+"\n")
	require.Regexp(t, `domicile_request_duration_seconds_count{class="write"} [3-9]`, metrics)
	require.Contains(t, metrics, "\ndomicile_connections 1\n")
	for _, stage := range []string{"client_poller", "log_pass", "log_write", "log_consumer", "peer_send", "peer_receive"} {
		require.Regexp(t, `domicile_stage_busy_seconds_total{.*stage="`+stage+`".*} [0.]*[1-9]`, metrics)
	}
	for _, stage := range []string{"read_index", "local_commit", "cross_border_commit", "global_commit"} {
		require.Regexp(t, `domicile_request_wait_seconds_sum{stage="`+stage+`".*} [0.]*[1-9]`, metrics)
	}
	manual := readText(t, "../../../docs/monitoring.md")
	for _, match := range regexp.MustCompile(`# TYPE (domicile_\w+)`).FindAllStringSubmatch(metrics, -1) {
		require.True(t, strings.Contains(manual, "`"+match[1]+"`"), "docs/monitoring.md does not list %s", match[1])
	}
	for _, name := range regexp.MustCompile(`domicile_\w+`).FindAllString(manual+readText(t, "../../../deploy/alerts.yml"), -1) {
		require.True(t, strings.Contains(metrics, "\n"+name), "no node exports %s", name)
	}
	text, err := runStatus("--config", configPath, "--wait", progressTimeout.String())
	require.NoError(t, err, text)
	require.Regexp(t, `br-c-1 +br +br-c +ready`, text)

	token, err := cluster.GetSecurityDirectory().ReadSecret(security.HTTPTokenFile)
	require.NoError(t, err)
	page := consoletest.OpenPage(t, strings.Replace(node.HTTPURL, "://", "://operator:"+token+"@", 1))
	page.WaitForText("#health", "^Healthy$")
	waitUntil(t, "the console plots the reads", func() bool {
		app.requireRows(canary, "SELECT name FROM people WHERE home = 'eu' AND id = 2")
		return strings.Contains(page.Evaluate(`document.querySelector("#read-latency .legend").innerText`), "ms")
	})

	_, err = cluster.Kill("eu-c")
	require.NoError(t, err)
	app.query("CALL domicile.erase('people', 'eu', 2)")
	page.WaitForText("#erasures", `eu\s+1\s`)
	page.WaitForText("#problems", "eu-c-1: no answer to eu-a-1")

	// The cut must follow the submission and precede the certificate. The delay is the slack.
	require.NoError(t, cluster.Delay(t.Context(), "br", 400*time.Millisecond))
	app.query("UPDATE people SET n = 1 WHERE home = 'br' AND id = 1")
	app.query("SET statement_timeout = '3s'")
	updateErrors := make(chan error, 1)
	go func() {
		_, err := app.queryAvailable("UPDATE people SET n = 2 WHERE home = 'eu' AND id = 1; UPDATE people SET n = 2 WHERE home = 'br' AND id = 1")
		updateErrors <- err
	}()
	waitUntil(t, "the update is sequenced in eu", func() bool { return !strings.Contains(fetchPage("/metrics"), "\ndomicile_pending_transactions 0\n") })
	require.NoError(t, cluster.Cut(t.Context(), "br", ""))
	require.Equal(t, "40003", getCode(<-updateErrors))
	page.WaitForText("#in-doubt", `eu\s+[1-9]\d*\s[^\n]+\nbr\s+no report`)
	page.WaitForText("#links tbody td:nth-child(3)", "not current")
	page.WaitForText("#links tbody td:nth-child(2)", "⇄")
	require.NotContains(t, page.Evaluate("document.documentElement.outerHTML")+fetchPage("/status")+fetchPage("/metrics"), canary)

	text, err = runStatus("--url", node.HTTPURL, "--security-dir", string(cluster.GetSecurityDirectory()), "--json")
	require.EqualError(t, err, "exit status 1")
	var summary status.Cluster
	require.NoError(t, json.Unmarshal([]byte(text), &summary))
	require.Contains(t, summary.Problems, "eu-c-1, br-a-1, br-b-1 and 1 more: no answer to eu-a-1")
	_, log, _ := strings.Cut(readText(t, node.LogFile), "\n") // The launcher writes the first line.
	require.Contains(t, log, `"msg":"node started","node":"eu-a-1"`)
	for line := range strings.Lines(log) {
		require.True(t, json.Valid([]byte(line)), line)
	}
}
