package e2e

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// formatLoginURL returns the URL of a node for another user. options overrides the URL's own.
func formatLoginURL(t *testing.T, node devcluster.Node, user, password string, options ...string) string {
	location, err := url.Parse(node.SQLURL)
	require.NoError(t, err)
	location.User = url.UserPassword(user, password)
	query := location.Query()
	for _, option := range options {
		name, text, _ := strings.Cut(option, "=")
		query.Set(name, text)
	}
	location.RawQuery = query.Encode()
	return location.String()
}

func tryLogin(t *testing.T, node devcluster.Node, user, password string, options ...string) (client, error) {
	connection, err := pgx.Connect(t.Context(), formatLoginURL(t, node, user, password, append(options, "statement_timeout=120000")...))
	if err == nil {
		t.Cleanup(func() { _ = connection.PgConn().Conn().Close() })
	}
	return client{t: t, Conn: connection}, err
}

func logIn(t *testing.T, node devcluster.Node, user, password string, options ...string) client {
	t.Helper()
	c, err := tryLogin(t, node, user, password, options...)
	require.NoError(t, err)
	return c
}

func requireLoginCode(t *testing.T, expected string, node devcluster.Node, user, password string, options ...string) {
	t.Helper()
	_, err := tryLogin(t, node, user, password, options...)
	require.Equal(t, expected, getCode(err))
}

func TestSecureCluster(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, Secure: true}})
	const appPassword = "pässword canary-secret"
	connect(t, cluster, "eu").query(`
		CREATE TABLE riders (home region, id bigint, name personal.text, balance bigint, PRIMARY KEY (home, id));
		CREATE PROCEDURE pay(p bigint) LANGUAGE sql AS $$ UPDATE riders SET balance = balance + p WHERE home = 'eu' AND id = 1 $$;
		CREATE ROLE support IN ROLE domicile_read_personal;
		CREATE ROLE retired PASSWORD 'retired';
		CREATE USER app NOINHERIT PASSWORD '` + appPassword + `' IN ROLE support;
		GRANT SELECT ON riders TO app, support`)
	connect(t, cluster, "eu").query(`INSERT INTO riders VALUES ('eu', 1, 'Ada', 0), ('us', 2, NULL, 0)`)
	for name, run := range map[string]func(*testing.T, *devtest.Cluster, string){
		"login": checkLogins, "psql": checkPsqlLogin, "set role": checkSetRole, "revoke": checkRevoke, "http": checkHTTPToken,
	} {
		t.Run(name, func(t *testing.T) { run(t, cluster, appPassword) })
	}

	t.Run("links are established again after a cut", func(t *testing.T) {
		eu, us := connect(t, cluster, "eu"), connect(t, cluster, "us")
		require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
		eu.query("INSERT INTO riders VALUES ('eu', 4, 'Bob', 0)")
		logIn(t, cluster.GetNode("eu"), "app", appPassword)
		require.NoError(t, cluster.Heal(t.Context()))
		us.continueSession(eu)
		us.requireRows("4", "SELECT id FROM riders WHERE home = 'eu' AND id = 4")
		require.NoError(t, cluster.Up(t.Context()))
	})
	t.Run("the administrator's password replaces the first one", func(t *testing.T) {
		connect(t, cluster, "eu").query("ALTER ROLE domicile PASSWORD 'canary-secret-admin'")
		first, err := cluster.GetSecurityDirectory().ReadSecret(security.AdminPasswordFile)
		require.NoError(t, err)
		requireLoginCode(t, "28P01", cluster.GetNode("eu-b"), "domicile", first)
		logIn(t, cluster.GetNode("eu-b"), "domicile", "canary-secret-admin")
	})
	t.Run("a node with a certificate of another region does not start", func(t *testing.T) {
		directory := cluster.GetSecurityDirectory()
		_, err := cluster.Kill("eu-c-1")
		require.NoError(t, err)
		require.NoError(t, os.Remove(directory.GetPath("eu-c-1.node.crt")))
		require.NoError(t, os.Remove(directory.GetPath("eu-c-1.node.key")))
		require.NoError(t, directory.IssueNodeCertificate(security.Identity{Region: "us", Name: "eu-c-1"}, time.Hour))
		require.ErrorContains(t, cluster.Up(t.Context()), `expected [domicile://node/eu/eu-c-1]: node "eu-c-1" of region "eu"`)
	})
	require.NoError(t, cluster.Down())
	require.NotEmpty(t, listFilesWith(t, cluster.GetNode("us").DataDirectory, "SCRAM-SHA-256$4096:"))
	require.Empty(t, listFilesWith(t, cluster.GetDirectory(), "canary-secret"))
}

func checkLogins(t *testing.T, cluster *devtest.Cluster, password string) {
	node := cluster.GetNode("eu-b")
	for _, binding := range []string{"channel_binding=require", "channel_binding=disable"} {
		logIn(t, node, "app", password, binding).requireRows("app|app", "SELECT current_user, session_user")
	}
	requireLoginCode(t, "28P01", node, "app", "canary-secret-wrong")
	requireLoginCode(t, "28P01", node, "unknown", password)
	requireLoginCode(t, "28P01", node, "support", password)
	requireLoginCode(t, "28P01", node, "domicile", password)
	requireLoginCode(t, "28000", node, "retired", "retired")
	requireLoginCode(t, "28000", node, "app", password, "sslmode=disable")
	requireLoginCode(t, "42501", node, "app", password, "role=domicile")

	waitUntil(t, "us knows the role", func() bool {
		_, err := tryLogin(t, cluster.GetNode("us"), "app", password)
		return err == nil
	})
}

func checkPsqlLogin(t *testing.T, cluster *devtest.Cluster, _ string) {
	if _, err := exec.LookPath("psql"); err != nil && os.Getenv("CI") == "" {
		t.Skip("psql is not installed")
	}
	output, _ := runPsql(t, cluster, "eu", "", "CREATE USER analyst PASSWORD 'canary-secret-psql'; SELECT current_user;")
	require.Equal(t, "domicile", output)
	location := formatLoginURL(t, cluster.GetNode("eu"), "analyst", "canary-secret-psql", "channel_binding=require")
	combined, err := exec.CommandContext(t.Context(), "psql", "-XAt", "-c", "SHOW is_superuser", location).CombinedOutput()
	require.NoError(t, err, string(combined))
	require.Equal(t, "off\n", string(combined))
}

func checkSetRole(t *testing.T, cluster *devtest.Cluster, password string) {
	const selectName = "SELECT name FROM riders WHERE home = 'eu'"
	app := logIn(t, cluster.GetNode("eu"), "app", password)
	app.requireCode("42501", selectName)
	app.requireCode("42501", "SET ROLE domicile")
	app.requireCode("22023", "SET ROLE unknown")
	app.requireRows("Ada", "SET ROLE support; "+selectName)
	app.requireRows("support|app", "RESET ALL; SELECT current_user, session_user")
	app.query("DISCARD ALL")
	app.requireRows("app", "SELECT current_user")

	// Each statement of a transaction keeps its own role, in the replay too.
	admin := connect(t, cluster, "eu")
	admin.query("BEGIN; UPDATE riders SET balance = balance WHERE home = 'eu' AND id = 1")
	admin.requireRows("support", "SET LOCAL ROLE support; SELECT current_user")
	admin.query("COMMIT")
	admin.requireCode("42501", "SELECT 1; SET ROLE support; DELETE FROM riders")
	admin.requireRows("domicile", "SELECT current_user")
}

func checkRevoke(t *testing.T, cluster *devtest.Cluster, password string) {
	admin, app := connect(t, cluster, "eu-a"), logIn(t, cluster.GetNode("eu-b"), "app", password)
	pay := func() error {
		_, err := app.Exec(t.Context(), "CALL pay($1)", 1) // pgx prepares it once
		return err
	}
	copyIn := func() error {
		_, err := app.CopyFrom(t.Context(), pgx.Identifier{"riders"}, []string{"home", "id"}, pgx.CopyFromRows([][]any{{"eu", 3}}))
		return err
	}
	require.Equal(t, "42501", getCode(pay()))
	require.Equal(t, "42501", getCode(copyIn()))
	_, err := app.PgConn().CopyTo(t.Context(), io.Discard, "COPY riders TO STDOUT")
	require.Equal(t, "42501", getCode(err))
	app.query("CALL domicile.defer('pay', 100)")
	waitUntil(t, "the deferred call has failed", func() bool { return app.query("SELECT error_code FROM domicile.deferred_calls") == "42501" })

	admin.query("GRANT UPDATE ON riders TO app")
	require.NoError(t, pay())
	app.query("CALL domicile.defer('pay', 10)")
	waitUntil(t, "the deferred call has run", func() bool { return app.query("SELECT balance FROM riders WHERE id = 1") == "11" })

	// The transaction was authorized on its snapshot, but is sequenced after the REVOKE.
	app.query("BEGIN; CALL pay(1000)")
	admin.query("REVOKE UPDATE ON riders FROM app")
	app.requireCode("40001", "COMMIT")
	require.Equal(t, "42501", getCode(pay()))
	admin.requireRows("11", "SELECT balance FROM riders WHERE id = 1")

	// A session of a dropped role does not get the privileges of a new one with the same name.
	admin.query("CREATE USER replaced PASSWORD '" + password + "'")
	session := logIn(t, cluster.GetNode("eu-b"), "replaced", password)
	admin.query("DROP USER replaced; CREATE USER replaced SUPERUSER PASSWORD '" + password + "'")
	session.requireCode("42501", "SELECT balance FROM riders")
	logIn(t, cluster.GetNode("eu-b"), "replaced", password).query("SELECT balance FROM riders")

	// A new role does not see the deferred calls of a dropped one with the same name.
	createCaller := "CREATE USER caller PASSWORD '" + password + "'"
	admin.query(createCaller)
	session = logIn(t, cluster.GetNode("eu-a"), "caller", password)
	session.query("CALL domicile.defer('pay', 5)")
	session.requireRows("1", "SELECT count(*) FROM domicile.deferred_calls")
	admin.query("DROP USER caller; " + createCaller)
	logIn(t, cluster.GetNode("eu-a"), "caller", password).requireRows("0", "SELECT count(*) FROM domicile.deferred_calls")
}

func checkHTTPToken(t *testing.T, cluster *devtest.Cluster, _ string) {
	authorized, err := cluster.NewHTTPClient()
	require.NoError(t, err)
	token, err := cluster.GetSecurityDirectory().ReadSecret(security.HTTPTokenFile)
	require.NoError(t, err)
	anonymous := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	address := strings.TrimPrefix(cluster.GetNode("eu").HTTPURL, "https://")
	fetchStatus := func(client *http.Client, location string) int {
		response, err := client.Get(location)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for _, path := range []string{"/metrics", "/digests", "/debug/pprof/"} {
		require.Equal(t, http.StatusOK, fetchStatus(authorized, "https://"+address+path), path)
		require.Equal(t, http.StatusOK, fetchStatus(anonymous, "https://user:"+token+"@"+address+path), path)
		require.Equal(t, http.StatusUnauthorized, fetchStatus(anonymous, "https://user:wrong@"+address+path), path)
		require.Equal(t, http.StatusUnauthorized, fetchStatus(anonymous, "https://"+address+path), path)
	}
	require.NotEqual(t, http.StatusUnauthorized, fetchStatus(anonymous, "https://"+address+"/healthz"))
	require.Equal(t, http.StatusBadRequest, fetchStatus(anonymous, "http://"+address+"/metrics"))
}
