package clusterversion

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// originFileName is a checksummed file with an Origin. It is written before the first file fileName, which the release of
// version 4 wrote alone.
const originFileName = "origin"

// Origin is the state in which the first release after version 4 found a data directory.
type Origin string

const (
	// OriginEmpty is also assumed if the stored Origin is corrupt.
	OriginEmpty Origin = "empty"
	// OriginVersion3 means that only releases without a cluster version had used the directory.
	OriginVersion3 Origin = "version 3"
	// OriginVersion4 means that the release whose Max is 4 had used the directory.
	OriginVersion4 Origin = "version 4"
	// OriginVersion4Cluster replaces OriginEmpty once the peers have shown that the cluster has served clients at version 4.
	OriginVersion4Cluster Origin = "empty, in a cluster of version 4"
)

// processOrigin holds an Origin. Only OpenFile sets it.
var processOrigin atomic.Value

// GetOrigin returns the Origin of the data directory of this process, or "" if it has none.
func GetOrigin() Origin {
	origin, _ := processOrigin.Load().(Origin)
	return origin
}

// ReadOrigin returns the Origin of a data directory, and changes no file. hasData reports whether it has logs or rows.
func ReadOrigin(directory string, hasData bool) (Origin, error) {
	content, err := filesync.ReadChecksummedFile(filepath.Join(directory, originFileName))
	if errors.Is(err, filesync.ErrChecksum) {
		return OriginEmpty, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return Origin(content), err
	}
	switch _, err := os.Stat(filepath.Join(directory, fileName)); {
	case !errors.Is(err, fs.ErrNotExist):
		return OriginVersion4, err
	case hasData:
		return OriginVersion3, nil
	}
	return OriginEmpty, nil
}

// storeOrigin must precede the first write of the file fileName.
func (f *File) storeOrigin(hasData bool) (err error) {
	if f.origin, err = ReadOrigin(f.directory, hasData); err != nil || f.origin == OriginVersion4 || f.stored != 0 {
		return err
	}
	return filesync.WriteChecksummedFile(filepath.Join(f.directory, originFileName), []byte(f.origin))
}

// MarkVersion4Cluster durably gives a directory with OriginEmpty the origin OriginVersion4Cluster.
func (f *File) MarkVersion4Cluster() error {
	if GetOrigin() != OriginEmpty {
		return nil
	}
	if err := filesync.WriteChecksummedFile(filepath.Join(f.directory, originFileName), []byte(OriginVersion4Cluster)); err != nil {
		return err
	}
	processOrigin.Store(OriginVersion4Cluster)
	return nil
}
