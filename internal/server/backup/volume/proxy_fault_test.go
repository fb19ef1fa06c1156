package volume_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup/volume"
	"github.com/domicile-db/domicile/internal/server/backup/volume/s3test"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

var storedContent = bytes.Repeat([]byte("0123456789"), 1000)

// proxiedOperations all succeed in a directory that has "child/stored".
var proxiedOperations = map[string]func(*testing.T, volume.Directory) error{
	"ReadFile": func(t *testing.T, d volume.Directory) error {
		data, err := d.ReadFile("child/stored")
		require.True(t, err != nil || bytes.Equal(storedContent, data))
		return err
	},
	"ReadInfo": func(t *testing.T, d volume.Directory) error {
		info, err := d.ReadInfo("child/stored")
		require.True(t, err != nil || info.Size == int64(len(storedContent)))
		return err
	},
	"ListNames": func(t *testing.T, d volume.Directory) error {
		names, err := d.ListNames("child")
		require.True(t, err != nil || len(names) == 1)
		return err
	},
	"OpenDirectory": func(_ *testing.T, d volume.Directory) error {
		_, err := d.OpenDirectory("child")
		return err
	},
	"RemoveFile": func(_ *testing.T, d volume.Directory) error { return d.RemoveFile("child/stored") },
	"CreateFile": func(_ *testing.T, d volume.Directory) error { return d.CreateFile("created", storedContent) },
}

func TestBucketBehindAFaultyProxy(t *testing.T) {
	server := s3test.Start(t, devtest.ReservePorts(t, s3test.PortCount))
	server.SetCredentials()
	bucket := server.CreateBucket("backups")
	// The backoff of the client takes seconds, so the cases run at once.
	var cases sync.WaitGroup
	runCase := func(name string, check func(*testing.T, *s3test.Proxy, volume.Directory)) {
		proxy := server.StartProxy(volume.JoinLocation(bucket, name))
		require.NoError(t, volume.Create(proxy.Location))
		d, err := volume.Open(proxy.Location)
		require.NoError(t, err)
		require.NoError(t, d.CreateFile("child/stored", storedContent))
		cases.Go(func() { t.Run(name, func(t *testing.T) { check(t, proxy, d) }) })
	}
	for name, operation := range proxiedOperations {
		for _, status := range []int{http.StatusNotFound, http.StatusOK, http.StatusPreconditionFailed} {
			runCase(fmt.Sprint(name, "-always-", status), func(t *testing.T, proxy *s3test.Proxy, d volume.Directory) {
				proxy.SetFault("", "", math.MaxInt64, s3test.NewStatusFault(status))
				err := operation(t, d)
				require.Error(t, err)
				require.NotErrorIs(t, err, fs.ErrNotExist)
				require.NotErrorIs(t, err, fs.ErrExist)
			})
		}
		for faultName, fault := range map[string]s3test.Fault{"404": s3test.NewStatusFault(http.StatusNotFound), "dropped": s3test.DropResponse, "truncated": s3test.TruncateResponse} {
			runCase(name+"-once-"+faultName, func(t *testing.T, proxy *s3test.Proxy, d volume.Directory) {
				proxy.SetFault("", "", 1, fault)
				require.NoError(t, operation(t, d))
			})
		}
	}
	for name, fault := range map[string]s3test.Fault{"page": s3test.NewStatusFault(http.StatusOK), "empty": func(http.ResponseWriter, *http.Request, http.Handler) {}} {
		runCase("deletion-200-"+name, func(t *testing.T, proxy *s3test.Proxy, d volume.Directory) {
			proxy.SetFault(http.MethodDelete, "", math.MaxInt64, fault)
			require.ErrorContains(t, d.RemoveFile("child/stored"), "not that of an S3 server")
		})
		runCase("versioning-200-"+name, func(t *testing.T, proxy *s3test.Proxy, d volume.Directory) {
			proxy.SetFault(http.MethodGet, "versioning=", math.MaxInt64, fault)
			require.ErrorContains(t, d.CreateDirectory("monday"), "not that of an S3 server")
		})
	}
	runCase("false-collision", func(t *testing.T, proxy *s3test.Proxy, d volume.Directory) {
		proxy.SetFault(http.MethodPut, "", 1, s3test.NewStatusFault(http.StatusPreconditionFailed))
		require.NoError(t, d.CreateFile("created", storedContent))
		require.ErrorIs(t, d.CreateFile("created", storedContent), fs.ErrExist)
	})
	runCase("resent-directory", func(t *testing.T, proxy *s3test.Proxy, d volume.Directory) {
		proxy.SetFault(http.MethodPut, "", 1, s3test.DropResponse)
		require.NoError(t, d.CreateDirectory("monday"))
		require.ErrorIs(t, d.CreateDirectory("monday"), fs.ErrExist)
	})
	runCase("empty-first-page", func(t *testing.T, proxy *s3test.Proxy, d volume.Directory) {
		proxy.SetFault(http.MethodGet, "list-type", 1, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			_, _ = io.WriteString(w, "<ListBucketResult><Name>backups</Name><IsTruncated>true</IsTruncated><NextContinuationToken>empty-first-page/child/a</NextContinuationToken></ListBucketResult>")
		})
		_, err := d.OpenDirectory("child")
		require.NoError(t, err)
	})
	cases.Wait()
}
