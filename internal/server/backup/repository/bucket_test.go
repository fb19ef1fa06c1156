package repository_test

import (
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/volume/s3test"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestAbsentBucketOfTheMirrorIsAnAbsentCopy(t *testing.T) {
	server := s3test.Start(t, devtest.ReservePorts(t, s3test.PortCount))
	server.SetCredentials()
	location, mirror := server.CreateBucket("backups"), server.StartProxy(server.CreateBucket("keys"))
	require.NoError(t, repository.Open(location, mirror.Location, "lineage", "owner").Claim())

	r := repository.Open(location, strings.Replace(mirror.Location, "keys", "absent", 1), "lineage", "owner")
	require.NoError(t, r.Refresh())
	require.EqualValues(t, 1, r.GetLastNumber())
	require.ErrorIs(t, r.CreateBackup("monday", "id"), repository.ErrAbsent)

	// An unreachable copy may have batches that the other has lost.
	mirror.SetFault("", "", math.MaxInt64, s3test.NewStatusFault(http.StatusNotFound))
	err := repository.Open(location, mirror.Location, "lineage", "owner").Refresh()
	require.Error(t, err)
	require.NotErrorIs(t, err, repository.ErrAbsent)
}
