package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// importer runs 'domicile import' on one file.
type importer struct {
	t       *testing.T
	cluster *devtest.Cluster
	table   string
	path    string
}

func newImporter(t *testing.T, cluster *devtest.Cluster, table, content string) importer {
	i := importer{t, cluster, table, filepath.Join(t.TempDir(), "rows.csv")}
	i.writeFile(content)
	return i
}

func (i importer) writeFile(content string) {
	require.NoError(i.t, os.WriteFile(i.path, []byte(content), 0o600))
}

func (i importer) newCommand(selector string, flags ...string) *exec.Cmd {
	arguments := append([]string{"import", "--url", i.cluster.GetNode(selector).SQLURL, "--table", i.table, "--retry-timeout", "2m", i.path}, flags...)
	return exec.CommandContext(i.t.Context(), devtest.BuildExecutable(i.t), arguments...)
}

// requireOutput runs the import through the gateway that selector names.
func (i importer) requireOutput(selector string, expectsSuccess bool, expected string, flags ...string) {
	i.t.Helper()
	output, err := i.newCommand(selector, flags...).CombinedOutput()
	require.Equal(i.t, expectsSuccess, err == nil, "%s", output)
	require.Contains(i.t, string(output), expected)
	require.NotContains(i.t, string(output), "canary")
}

func formatNumberedLines(header, format string, count int) string {
	var content strings.Builder
	content.WriteString(header + "\n")
	for number := range count {
		fmt.Fprintf(&content, format+"\n", number)
	}
	return content.String()
}

func testImport(t *testing.T, cluster *devtest.Cluster) {
	connect(t, cluster, "eu").query(`CREATE TABLE events (number bigint CHECK (number >= 0), note text);
		CREATE TABLE people (home region, id bigserial, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE global.codes (code text PRIMARY KEY, meaning text)`)

	t.Run("a keyless table gets each row once despite kills", func(t *testing.T) {
		const rowCount = 40_000
		c := connect(t, cluster, "eu-b")
		countRows := func() int {
			count, err := strconv.Atoi(c.query("SELECT count(*) FROM events"))
			require.NoError(t, err)
			return count
		}
		i := newImporter(t, cluster, "events", formatNumberedLines("number,note", "%d,x", rowCount))
		for _, selector := range []string{"eu", "us"} {
			previousCount, command := countRows(), i.newCommand(selector, "--jobs", "2")
			require.NoError(t, command.Start())
			waitUntil(t, "a chunk has committed", func() bool { return countRows() > min(previousCount, rowCount-1) })
			_ = command.Process.Kill()
			_ = command.Wait()
		}
		// Two runs race for the remaining chunks, and one of them loses its gateway.
		first, second := i.newCommand("eu-c"), i.newCommand("us")
		previousCount := countRows()
		require.NoError(t, first.Start())
		require.NoError(t, second.Start())
		waitUntil(t, "a chunk has committed", func() bool { return countRows() > min(previousCount, rowCount-1) })
		_, err := cluster.Kill("eu-c")
		require.NoError(t, err)
		require.NoError(t, cluster.Up(t.Context()))
		require.NoError(t, second.Wait())
		_ = first.Wait() // it fails if it had not connected before the kill
		i.requireOutput("eu", true, "already committed 40000 of 40000 rows")
		c.requireRows("40000|40000", "SELECT count(*), count(DISTINCT number) FROM events")
	})

	t.Run("a refused row is named, and can be omitted", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		c.query("TRUNCATE events")
		content := formatNumberedLines("number,note", "%d,x", 7000)
		i := newImporter(t, cluster, "events", strings.Replace(content, "\n2500,x", "\n-1,x", 1))
		i.requireOutput("eu", false, `line 2502: ERROR: new row for relation "events" violates check constraint`)
		i.writeFile(strings.Replace(content, "\n2500,x", "\n", 1))
		i.requireOutput("eu", true, "imported")
		c.requireRows("6999|6999", "SELECT count(*), count(DISTINCT number) FROM events")
		i.writeFile("number,note\n1,other\n")
		i.requireOutput("eu", false, "line 2: the chunk that starts there differs")
		i.requireOutput("eu", true, "imported 1 rows", "--name", "second")
	})

	t.Run("personal values stay in their home", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		i := newImporter(t, cluster, "people", "home,id,name\nus,101,\neu,102,canary\n")
		i.requireOutput("us", false, `line 3: column "name" is personal`)
		c.requireRows("0", "SELECT count(*) FROM people")
		i.requireOutput("eu", true, "imported 2 rows")
		i.writeFile("name\ncanary\n")
		i.requireOutput("eu", false, "--name is required", "--home", "eu")
		i.requireOutput("eu", true, "imported 1 rows", "--home", "eu", "--name", "third")
		c.requireRows("eu|1|canary;eu|102|canary;us|101|NULL", "SELECT * FROM people ORDER BY home, id")
	})

	t.Run("global table", func(t *testing.T) {
		i := newImporter(t, cluster, "global.codes", "\ufeffCode;meaning\r\na;\"x\r\ny\"\r\nb;\"\"\r\nc;\r\n")
		i.requireOutput("us", true, "imported 3 rows")
		i.requireOutput("us", true, "imported 0 rows")
		connect(t, cluster, "us").requireRows("a|x\r\ny;b|;c|NULL", "SELECT * FROM global.codes")
	})
}
