package e2e

import (
	"bytes"
	"io"
	"net"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup"
	"github.com/domicile-db/domicile/internal/server/backup/coordinator"
)

// exportInterceptor calls beforeExport before it forwards the command backup.Export.
type exportInterceptor struct {
	io.Writer
	beforeExport func()
}

func (w exportInterceptor) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(`"Command":"`+backup.Export+`"`)) {
		w.beforeExport()
	}
	return w.Writer.Write(data)
}

// createBackupWithDelayedExport calls beforeExport between the registration of the backup name and the choice of its position.
func (c backupCluster) createBackupWithDelayedExport(name string, beforeExport func()) {
	node := c.GetNode("eu-a")
	nodeURL, err := url.Parse(node.SQLURL)
	require.NoError(c.t, err)
	server, err := net.Dial("tcp", nodeURL.Host)
	require.NoError(c.t, err)
	defer func() { _ = server.Close() }()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	defer func() { _ = listener.Close() }()
	paused, resumed := make(chan struct{}), make(chan struct{})
	resumeExport := sync.OnceFunc(func() { close(resumed) })
	defer resumeExport()
	// CreateBackup reports any error of this proxy.
	go func() {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		defer func() { _ = client.Close() }()
		go func() { _, _ = io.Copy(client, server) }()
		_, _ = io.Copy(exportInterceptor{server, func() { close(paused); <-resumed }}, client)
	}()

	nodeURL.Host = listener.Addr().String()
	proxied := coordinator.Cluster{Nodes: []coordinator.Node{{Name: node.Name, Region: node.Region, Zone: node.Zone, ConnectionString: nodeURL.String()}}}
	results := make(chan error, 1)
	go func() {
		_, err := proxied.CreateBackup(c.t.Context(), name, coordinator.BackupOptions{})
		results <- err
	}()
	select {
	case <-paused:
	case err := <-results:
		c.t.Fatalf("backup %q ended before its export: %v", name, err)
	}
	beforeExport()
	resumeExport()
	require.NoError(c.t, <-results)
}

func TestRestoreKeepsValuesThatFollowADeferredErasureBeforeTheBackupPosition(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.writer.query("CREATE PROCEDURE erase_person(p_id bigint) LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('people', 'eu', p_id); END $$")
	c.createBackupWithDelayedExport("nightly", func() {
		c.writer.query("CALL domicile.defer('erase_person', 1)")
		waitUntil(t, "the call has committed", func() bool { return c.writer.query("SELECT count(*) FROM domicile.deferred_calls") == "0" })
		c.writer.query("UPDATE people SET name = 'new name' WHERE home = 'eu' AND id = 1")
	})
	waitUntil(t, "the tentative entry is canceled", func() bool { return c.countTentativeErasures("nightly") == 0 })
	c.destroy()
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "CommitDeadline"))

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "nightly")
	c.writer.requireRows("new name|NULL", "SELECT name, phone FROM people WHERE home = 'eu' AND id = 1")
}
