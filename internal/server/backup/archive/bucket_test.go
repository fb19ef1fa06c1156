package archive_test

import (
	"io/fs"
	"math"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/volume"
	"github.com/domicile-db/domicile/internal/server/backup/volume/s3test"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// createChain returns the chain of a new backup "current", with one increment.
func createChain(t *testing.T, d archive.Directory, id string) archive.Chain {
	require.NoError(t, d.Create(archive.Header{Name: "current", ID: id}))
	b, err := d.Open("current", id)
	require.NoError(t, err)
	require.NoError(t, b.MarkOwned())
	chain := b.OpenChain(0, txn.Seal{Era: 1})
	require.NoError(t, startIncrement(t, chain).Commit())
	return chain
}

func startIncrement(t *testing.T, chain archive.Chain) *archive.IncrementBuilder {
	last, err := chain.ReadLast()
	require.NoError(t, err)
	return chain.NewIncrement(last)
}

func requireIncrementCount(t *testing.T, d archive.Directory, expectedID string, expected uint64) {
	b, err := d.Open("current", "")
	require.NoError(t, err)
	last, err := b.OpenChain(0, txn.Seal{Era: 1}).ReadLast()
	require.NoError(t, err)
	require.Equal(t, expectedID, last.BackupID)
	require.Equal(t, expected, last.Number)
}

func checkFile(d archive.Directory, name string) error {
	return volume.UseDirectory(d.Path, func(root volume.Directory) error {
		_, err := root.ReadInfo(name)
		return err
	})
}

func TestBackupsInABucket(t *testing.T) {
	server := s3test.Start(t, devtest.ReservePorts(t, s3test.PortCount))
	server.SetCredentials()
	bucket := server.CreateBucket("backups")
	runCase := func(name string, check func(*testing.T, *s3test.Proxy, archive.Directory)) {
		t.Run(name, func(t *testing.T) {
			proxy := server.StartProxy(volume.JoinLocation(bucket, name))
			t.Cleanup(clusterversion.OverrideActive(5))
			check(t, proxy, archive.Directory{Path: proxy.Location, Region: "eu"})
		})
	}

	runCase("late-write", func(t *testing.T, _ *s3test.Proxy, d archive.Directory) {
		chain := createChain(t, d, "first")
		late := startIncrement(t, chain)
		require.NoError(t, d.Delete("current", "first"))
		require.NoError(t, late.Commit())
		_, err := d.Open("current", "")
		require.ErrorIs(t, err, archive.ErrNoBackup)

		second := createChain(t, d, "second")
		require.NoError(t, chain.NewIncrement(late.Increment).Commit())
		require.NoError(t, chain.DeleteIfOrphaned())
		require.NoError(t, startIncrement(t, second).Commit())
		requireIncrementCount(t, d, "second", 2)

		require.NoError(t, chain.NewIncrement(late.Increment).Commit())
		require.NoError(t, d.Delete("current", "second"))
		names, err := d.ListNames()
		require.NoError(t, err)
		require.Empty(t, names)
	})

	runCase("slow-deletion", func(t *testing.T, proxy *s3test.Proxy, d archive.Directory) {
		createChain(t, d, "first")
		arrived, released, results := make(chan struct{}), make(chan struct{}), make(chan error)
		proxy.SetFault(http.MethodDelete, "", 1, func(w http.ResponseWriter, request *http.Request, server http.Handler) {
			close(arrived)
			<-released
			server.ServeHTTP(w, request)
		})
		go func() { results <- d.DeleteByID("current", "first") }()
		<-arrived
		require.NoError(t, d.DeleteByID("current", "first"))
		createChain(t, d, "second")
		close(released)
		require.NoError(t, <-results)
		require.NoError(t, d.DeleteByID("current", "first"))
		requireIncrementCount(t, d, "second", 1)
		require.ErrorContains(t, d.Create(archive.Header{Name: "current", ID: "third"}), "already exists")
	})

	runCase("proxy-404", func(t *testing.T, proxy *s3test.Proxy, d archive.Directory) {
		chain := createChain(t, d, "first")
		proxy.SetFault(http.MethodHead, "", math.MaxInt64, s3test.NewStatusFault(http.StatusNotFound))
		require.NoError(t, chain.DeleteIfOrphaned())
		proxy.SetFault(http.MethodGet, "changes-0", 1, s3test.NewStatusFault(http.StatusNotFound))
		requireIncrementCount(t, d, "first", 1)
	})

	runCase("empty-directory", func(t *testing.T, _ *s3test.Proxy, d archive.Directory) {
		createChain(t, d, "first")
		require.NoError(t, volume.Create(volume.JoinLocation(d.Path, "monday")))
		_, err := d.Open("monday", "")
		require.ErrorIs(t, err, archive.ErrEmpty)
		require.NoError(t, d.DeleteIfEmpty("monday"))
		require.NoError(t, d.DeleteIfEmpty("current"))
		require.NoError(t, d.Create(archive.Header{Name: "monday", ID: "second"}))
		requireIncrementCount(t, d, "first", 1)
	})

	runCase("version-4", func(t *testing.T, _ *s3test.Proxy, d archive.Directory) {
		t.Cleanup(clusterversion.OverrideActive(4))
		createChain(t, d, "first")
		require.NoError(t, checkFile(d, "current/header"))
		require.NoError(t, checkFile(d, "current/changes-0/000000000/000000000001"))
		t.Cleanup(clusterversion.OverrideActive(5))
		requireIncrementCount(t, d, "first", 1)
		require.NoError(t, d.DeleteByID("current", "first"))
		createChain(t, d, "second")
		require.ErrorIs(t, checkFile(d, "current/header"), fs.ErrNotExist)
	})
}
