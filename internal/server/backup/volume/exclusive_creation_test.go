package volume_test

import (
	"io"
	"math"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup/volume"
	"github.com/domicile-db/domicile/internal/server/backup/volume/s3test"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestServerWithoutExclusiveCreationIsRefused(t *testing.T) {
	server := s3test.Start(t, devtest.ReservePorts(t, s3test.PortCount))
	server.SetCredentials()
	proxy := server.StartProxy(server.CreateBucket("backups"))
	require.NoError(t, volume.Create(proxy.Location))

	proxy.SetFault(http.MethodPut, "", math.MaxInt64, s3test.NewRacingCreationFault())
	require.NoError(t, volume.Create(volume.JoinLocation(proxy.Location, "sequential")))
	require.ErrorContains(t, volume.CheckExclusiveCreation(proxy.Location), "does not apply If-None-Match atomically")

	proxy.SetFault(http.MethodGet, "list-type", 1, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = io.WriteString(w, "<ListBucketResult><Name>backups</Name></ListBucketResult>")
	})
	require.ErrorContains(t, volume.CheckExclusiveCreation(proxy.Location), "lists 0 of 32 new objects")

	require.NoError(t, volume.CheckExclusiveCreation(proxy.Location))
	require.NoError(t, volume.UseDirectory(proxy.Location, func(d volume.Directory) error {
		names, err := d.ListSubdirectories()
		require.Equal(t, []string{"sequential"}, names)
		return err
	}))
}
