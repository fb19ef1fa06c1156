package personal

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// discardedCheckpointNumber is in the stamp after DiscardFiles.
const discardedCheckpointNumber = math.MaxInt64

// ErrDiscarded is the result of OpenStore after DiscardFiles.
var ErrDiscarded = errors.New("the personal values were deleted, because their key had been destroyed")

// DiscardFiles durably deletes every value of the closed Store in directory, and needs no key. It may be repeated after a crash.
func DiscardFiles(fs vfs.FS, directory string) (err error) {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s := &Store{fs: fs, directory: directory}
	defer func() { err = errors.Join(err, s.Close()) }()
	// Without a stamp, OpenStore refuses every checkpoint already.
	if slices.Contains(names, stampFileName) {
		if _, err = s.readStamp(); err == nil {
			err = s.writeStamp(discardedCheckpointNumber)
		}
		if err != nil {
			return fmt.Errorf("write %s: %w", stampFileName, err)
		}
	}
	for _, name := range names {
		if isValueFile(name) || strings.HasSuffix(name, conversionSuffix) || name == salvageIndexName {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(directory, name)))
		}
	}
	return errors.Join(err, filesync.SyncDirectory(fs, directory))
}
