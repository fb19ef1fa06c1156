package frameworks

import (
	"context"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/audit"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// python is the interpreter of the environment that .ci/install-packages creates, relative to a project.
const python = "../python/bin/python"

// projects connect to an empty database, migrate it twice, compare it with their models, and run their usual queries.
var projects = map[string]func(t *testing.T, databaseURL string){
	"django":     newScriptProject("django", python, "main.py"),
	"drizzle":    newScriptProject("drizzle", "node", "main.js"),
	"gorm":       runGORMProject,
	"knex":       newScriptProject("knex", "node", "main.js"),
	"rails":      newScriptProject("rails", "/usr/bin/ruby", "main.rb"),
	"sequelize":  newScriptProject("sequelize", "node", "main.js"),
	"sqlalchemy": newScriptProject("sqlalchemy", python, "main.py"),
	"typeorm":    newScriptProject("typeorm", "node", "main.js"),
}

// newScriptProject runs script in a copy of the directory name of testdata, since frameworks write files.
func newScriptProject(name, interpreter, script string, environment ...string) func(*testing.T, string) {
	return func(t *testing.T, databaseURL string) {
		root := t.TempDir()
		require.NoError(t, os.CopyFS(filepath.Join(root, name), os.DirFS(filepath.Join("testdata", name))))
		for _, dependencies := range []string{"node_modules", "python"} {
			target, err := filepath.Abs(filepath.Join("testdata", dependencies))
			require.NoError(t, err)
			require.NoError(t, os.Symlink(target, filepath.Join(root, dependencies)))
		}
		location, err := url.Parse(databaseURL)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		command := exec.CommandContext(ctx, interpreter, script)
		command.Dir = filepath.Join(root, name)
		command.Env = append(slices.Concat(command.Environ(), environment), "DATABASE_URL="+databaseURL,
			"PGHOST="+location.Hostname(), "PGPORT="+location.Port(), "PGUSER="+location.User.Username(), "PGDATABASE="+location.Path[1:])
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s\n.ci/install-packages installs the frameworks", output)
	}
}

// The run on PostgreSQL shows that the assertions of a project describe its behavior.
func TestFrameworks(t *testing.T) {
	reference := pgtest.Start(t)
	for name, runProject := range projects {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			t.Run("postgres", func(t *testing.T) { runProject(t, reference.CreateEmptyDatabase()) })
			t.Run("domicile", func(t *testing.T) {
				cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, RTT: devcluster.RTTNone}})
				runProject(t, cluster.GetNode("eu").SQLURL)
			})
		})
	}
}

func TestDjangoKeepsPersonalValuesInTheirHome(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, Capture: true}})
	foreign, err := url.Parse(cluster.GetNode("us").SQLURL)
	require.NoError(t, err)
	newScriptProject("django_residency", python, "main.py", "US_HOST="+foreign.Hostname(), "US_PORT="+foreign.Port())(t, cluster.GetNode("eu").SQLURL)

	require.NoError(t, cluster.Down())
	for directory, isHome := range map[string]bool{cluster.GetNode("eu").DataDirectory: true, cluster.GetNode("us").DataDirectory: false, cluster.CaptureDirectory(): false} {
		paths, err := audit.ListFilesWith(directory, "canary")
		require.NoError(t, err)
		require.Equal(t, isHome, len(paths) > 0, "%s: %v", directory, paths)
	}
}
