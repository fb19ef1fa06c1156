// Package volume gives backups one interface to a directory, which is in a file system or in an S3 bucket.
//
// A location is an absolute path, or a URL of the form s3://BUCKET/PREFIX?region=REGION[&endpoint=URL].
package volume

import (
	"io"
	"path/filepath"
	"strings"
	"time"
)

// TemporarySeparator follows the name of a file in the name of what an interrupted Directory.CreateFile leaves.
const TemporarySeparator = "~"

// Directory is an open directory. Names are slash-separated paths, and no name or symbolic link leads out of it. Its methods are
// safe for concurrent use. They report a name with fs.ErrNotExist only if its absence is proven.
type Directory interface {
	io.Closer
	GetLocation() string
	OpenDirectory(name string) (Directory, error)
	// CreateDirectory fails with fs.ErrExist if name exists.
	CreateDirectory(name string) error
	// RemoveDirectory fails with syscall.ENOTEMPTY unless the directory is empty.
	RemoveDirectory(name string) error
	// ListNames and ListSubdirectories return sorted names.
	ListNames(directory string) ([]string, error)
	ListSubdirectories() ([]string, error)
	// SyncDirectory makes the creations and removals in directory durable, including those of other machines.
	SyncDirectory(directory string) error

	OpenFile(name string) (_ File, size int64, _ error)
	ReadFile(name string) ([]byte, error)
	// ReadInfo also accepts the name ".", whose Info.ModifiedAt UpdateTime sets.
	ReadInfo(name string) (Info, error)
	UpdateTime() error
	// WriteMarker creates an empty file, or updates its time. It needs SyncDirectory to be durable.
	WriteMarker(name string) error
	// ReplaceFile is atomic and durable. It may write to temporaryName first.
	ReplaceFile(temporaryName, name string, data []byte) error
	// CreateFile is atomic and durable, and creates the parents of name. It fails with fs.ErrExist if name exists, and with
	// fs.ErrNotExist if another writer has removed its temporary name.
	CreateFile(name string, data []byte) error
	// PublishFile is CreateFile with the temporary name markerName, which WriteMarker has created.
	PublishFile(markerName, name string, data []byte) error
	// RemoveFile and RemoveAll succeed if name is absent. The latter also removes a directory with its contents.
	RemoveFile(name string) error
	RemoveAll(name string) error
}

// File is a file that is open for reading.
type File interface {
	io.ReaderAt
	io.Closer
}

// Info describes a file.
type Info struct {
	Size       int64
	ModifiedAt time.Time
}

// IsBucket reports whether location is an S3 URL.
func IsBucket(location string) bool { return strings.HasPrefix(location, "s3://") }

// JoinLocation returns the location of name in the directory at location.
func JoinLocation(location, name string) string {
	if prefix, query, _ := strings.Cut(location, "?"); IsBucket(location) {
		return strings.TrimSuffix(prefix, "/") + "/" + name + "?" + query
	}
	return filepath.Join(location, name)
}

// Open returns the directory at location, which the caller must close.
func Open(location string) (Directory, error) {
	if IsBucket(location) {
		return openBucketDirectory(location)
	}
	return openLocalDirectory(location)
}

// Create creates the directory at location and its parents, unless they exist.
func Create(location string) error {
	if IsBucket(location) {
		return createBucketDirectory(location)
	}
	return createLocalDirectory(location)
}

// CheckUnversioned fails if location is in a bucket that has ever had versioning.
func CheckUnversioned(location string) error {
	if !IsBucket(location) {
		return nil
	}
	d, err := newBucketDirectory(location)
	if err != nil {
		return err
	}
	return d.checkUnversioned(".")
}

// UseDirectory calls use with the directory at location.
func UseDirectory(location string, use func(Directory) error) error {
	d, err := Open(location)
	if err != nil {
		return err
	}
	defer d.Close() //nolint:errcheck // it has no buffered writes
	return use(d)
}
