package clusterversion

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// fileName is a checksummed file with a Version in decimal. Every release must keep that format.
const fileName = "cluster-version"

// File holds the highest Version that a process has learned of, so that a build which lacks it leaves the data directory alone.
// Its methods are goroutine-safe.
type File struct {
	directory string
	origin    Origin
	supported Range
	activate  func(Version)

	mutex  sync.Mutex
	stored Version
}

// OpenFile activates the version and the Origin of the data directory. It must precede every write to that, and changes nothing if this
// build does not support the version. hasData reports whether the directory has logs or rows.
func OpenFile(directory string, hasData bool) (*File, error) {
	f := &File{directory: directory, supported: GetSupported(), activate: func(version Version) { active.Store(uint32(version)) }}
	err := f.load(hasData)
	processOrigin.Store(f.origin)
	return f, err
}

func (f *File) load(hasData bool) error {
	path, version := filepath.Join(f.directory, fileName), f.supported.Min
	content, err := filesync.ReadChecksummedFile(path)
	switch {
	case err == nil:
		number, err := strconv.ParseUint(string(content), 10, 8)
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		version, f.stored = Version(number), Version(number)
	case errors.Is(err, fs.ErrNotExist) && hasData:
		version = First
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, filesync.ErrChecksum):
		// The catalog and the peers have the version too, and each file has its own format version.
	default:
		return err
	}
	if err := f.checkSupported(version); err != nil {
		return err
	}
	if err := os.MkdirAll(f.directory, 0o700); err != nil {
		return err
	}
	if err := f.storeOrigin(hasData); err != nil {
		return err
	}
	// The write also syncs a rename that the previous process did not.
	return f.storeLocked(version)
}

// Adopt makes version durable and active, unless a higher one is. The global log must have committed it. After an error the
// process must stop before it handles any data of version.
func (f *File) Adopt(version Version) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if version <= f.stored {
		return f.checkSupported(f.stored)
	}
	return f.storeLocked(version)
}

// storeLocked stores an unsupported version too, so that the next start refuses even if it reaches no peer.
func (f *File) storeLocked(version Version) error {
	if err := filesync.WriteChecksummedFile(filepath.Join(f.directory, fileName), fmt.Append(nil, version)); err != nil {
		return err
	}
	f.stored = version
	err := f.checkSupported(version)
	if err == nil {
		f.activate(version)
	}
	return err
}

func (f *File) checkSupported(version Version) error {
	if f.supported.Contains(version) {
		return nil
	}
	remedy := "the upgrade has been finalized, so start the later release"
	if version < f.supported.Min {
		remedy = "start a release that supports both versions, and run 'domicile upgrade finalize' first"
	}
	return fmt.Errorf("%s has cluster version %d, and this release supports %v: %s", f.directory, version, f.supported, remedy)
}
