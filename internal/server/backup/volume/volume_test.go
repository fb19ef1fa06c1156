package volume_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup/volume"
	"github.com/domicile-db/domicile/internal/server/backup/volume/s3test"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestLocalDirectory(t *testing.T) { checkDirectory(t, t.TempDir()) }

func TestBucket(t *testing.T) {
	server := s3test.Start(t, devtest.ReservePorts(t, s3test.PortCount))
	server.SetCredentials()
	location := server.CreateBucket("backups")
	checkDirectory(t, location)

	require.ErrorContains(t, volume.Create(strings.Replace(location, "backups", "absent", 1)), "NoSuchBucket")
	versioned := server.CreateBucket("versioned")
	server.EnableVersioning("versioned")
	require.ErrorContains(t, volume.Create(versioned), "may keep erased data")
	// The client of each region caches its credentials.
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	require.ErrorContains(t, volume.Create(strings.Replace(location, "region=test", "region=second", 1)), "SignatureDoesNotMatch")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	require.ErrorContains(t, volume.Create(strings.Replace(location, "region=test", "region=third", 1)), "lacks AWS_ACCESS_KEY_ID")
}

func TestInvalidBucketLocations(t *testing.T) {
	for _, location := range []string{"s3://b/p", "s3://?region=r", "s3://b?region=r&other=1", "s3://b?region=r&endpoint=host", "s3://id:secret@b?region=r"} {
		_, err := volume.ParseBucketLocation(location)
		require.ErrorContains(t, err, "expected s3://BUCKET", location)
	}
}

func checkDirectory(t *testing.T, parentLocation string) {
	location := volume.JoinLocation(parentLocation, "eu")
	_, err := volume.Open(location)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, volume.Create(location))
	parent, err := volume.Open(location)
	require.NoError(t, err)
	require.NoError(t, parent.CreateDirectory("child"))
	require.ErrorIs(t, parent.CreateDirectory("child"), fs.ErrExist)
	d, err := parent.OpenDirectory("child")
	require.NoError(t, err)
	require.NoError(t, d.UpdateTime())

	content := bytes.Repeat([]byte("0123456789"), 20_000)
	require.NoError(t, d.ReplaceFile("temporary", "large", content))
	file, size, err := d.OpenFile("large")
	require.NoError(t, err)
	require.Len(t, content, int(size))
	for _, offset := range []int64{100_003, 7, size - 5, 0} {
		part := make([]byte, 5)
		_, err := file.ReadAt(part, offset)
		require.NoError(t, err)
		require.Equal(t, content[offset:offset+5], part)
	}
	require.NoError(t, file.Close())
	require.ErrorIs(t, d.PublishFile("marker", "published", content), fs.ErrNotExist)
	require.NoError(t, d.WriteMarker("marker"))
	require.NoError(t, d.PublishFile("marker", "published", content))
	checkExclusiveCreation(t, d)

	names, err := d.ListNames(".")
	require.NoError(t, err)
	require.Equal(t, []string{"large", "marker", "nested", "published"}, names)
	for _, name := range append(names, "absent") {
		require.NoError(t, d.RemoveAll(name))
	}
	_, err = d.ReadFile("nested/files/0")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, parent.RemoveDirectory("child"))
	names, err = parent.ListSubdirectories()
	require.NoError(t, err)
	require.Empty(t, names)
}

// checkExclusiveCreation requires that exactly one of the concurrent writers of each name succeeds. SeaweedFS delays each loser by
// seconds, so all names are written at once.
func checkExclusiveCreation(t *testing.T, d volume.Directory) {
	winnersByName := map[string]chan byte{}
	var group sync.WaitGroup
	for index := range 20 {
		name, winners := fmt.Sprint("nested/files/", index), make(chan byte, 3)
		winnersByName[name] = winners
		for writer := range byte(cap(winners)) {
			group.Go(func() {
				if err := d.CreateFile(name, []byte{writer}); err == nil {
					winners <- writer
				} else {
					assert.ErrorIs(t, err, fs.ErrExist)
				}
			})
		}
	}
	group.Wait()
	for name, winners := range winnersByName {
		require.Len(t, winners, 1)
		stored, err := d.ReadFile(name)
		require.NoError(t, err)
		require.Equal(t, []byte{<-winners}, stored)
	}
}
