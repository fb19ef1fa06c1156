package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup/volume/s3test"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestBackupIsRefusedOnceTheMirrorBucketHasVersioning(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t, devtest.ReservePorts(t, s3test.PortCount))
	cluster := devtest.Start(t, devtest.Options{
		Settings:    devcluster.Settings{Regions: []string{"eu"}},
		Environment: []string{"AWS_ACCESS_KEY_ID=" + s3test.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3test.SecretAccessKey, "AWS_SESSION_TOKEN="},
	})
	clusterFile, err := config.Load(filepath.Join(cluster.GetDirectory(), "config.json"))
	require.NoError(t, err)
	clusterFile.BackupMirrorDirectories = map[string]string{"eu": server.CreateBucket("mirror")}
	encoded, err := json.Marshal(clusterFile)
	require.NoError(t, err)
	// Each start rewrites config.json, so a script replaces that argument of "node --config PATH --name NAME".
	configPath, scriptPath := filepath.Join(cluster.GetDirectory(), "mirrored.json"), filepath.Join(t.TempDir(), "domicile")
	script := fmt.Sprintf("#!/bin/sh\nexec %q node --config %q --name \"$5\"\n", devtest.BuildExecutable(t), configPath)
	require.NoError(t, os.WriteFile(configPath, encoded, 0o600))
	require.NoError(t, os.WriteFile(scriptPath, []byte(script), 0o700))
	applyFault(t, cluster.Stop, "eu")
	applyFault(t, cluster.WithExecutable(scriptPath).Start, "eu")
	require.NoError(t, cluster.WaitUntilReady(t.Context()))

	c := backupCluster{purgeCluster{Cluster: cluster, t: t}}
	c.runCommand("backup", "--name", "first")
	server.EnableVersioning("mirror")
	c.requireRefusal(`bucket "mirror" has the versioning status Enabled`, "backup", "--name", "second")
}
