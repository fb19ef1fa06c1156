package e2e

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestRestoreOfAVersion3BackupKeepsTheMeaningOfChecks(t *testing.T) {
	t.Parallel()
	executable, settings := devtest.BuildReleaseExecutable(t, "74db538"), devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	earlier := devtest.Start(t, devtest.Options{Settings: settings, Executable: executable})
	writer := connect(t, earlier, "eu")
	writer.query("CREATE TABLE users (id int PRIMARY KEY, email text CHECK (email = lower(email)))")
	writer.query("INSERT INTO users VALUES (1, lower('JOÃO'))")
	output, err := exec.CommandContext(t.Context(), executable, "backup", "--name", "released", "--dir", earlier.GetDirectory()).CombinedOutput()
	require.NoError(t, err, string(output))
	killAllNodes(t, earlier)

	c := startBackupCluster(t, settings)
	c.runCommand("restore", "released")
	c.writer.requireRows(`CHECK ((email = lower(email COLLATE "C")))`, "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'users_email_check'")
	c.writer.requireRows("joÃo", "INSERT INTO users SELECT 2, email FROM users RETURNING email")
	c.writer.requireCode("23514", "UPDATE users SET email = 'A'")
}
