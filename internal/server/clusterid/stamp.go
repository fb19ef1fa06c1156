package clusterid

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/net/transport"
)

// StampFileName is the file in each subdirectory of logs or rows that has the ID of its data directory. Peers
// check only the latter, so a subdirectory of another cluster would otherwise take part in this one's logs.
const StampFileName = "CLUSTER-ID"

func writeStamp(directory string, id transport.ClusterID) error {
	return filesync.WriteChecksummedFile(filepath.Join(directory, StampFileName), []byte(id.String()))
}

// stampEarlierSubdirectories stamps those of directories that a release without stamps has written.
func stampEarlierSubdirectories(directories []string, id transport.ClusterID) error {
	for _, directory := range directories {
		_, err := os.Stat(filepath.Join(directory, StampFileName))
		if errors.Is(err, fs.ErrNotExist) {
			err = writeStamp(directory, id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ClaimSubdirectory must precede the use of a subdirectory of logs or rows. It returns ErrForeignDisk if that
// has files of another cluster, and otherwise creates and stamps it.
func (a *Agent) ClaimSubdirectory(directory string) error {
	a.mutex.Lock()
	id, stampIDs := a.survey.own.ID, a.stampIDs
	a.mutex.Unlock()
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err == nil && slices.ContainsFunc(entries, isDataFile) {
		err = checkStamp(directory, stampIDs)
	}
	if err != nil {
		return err
	}
	return writeStamp(directory, id)
}

// isDataFile is false for the stamp, its temporary file, and the lost+found of a mount point.
func isDataFile(entry fs.DirEntry) bool {
	return !strings.HasPrefix(entry.Name(), StampFileName) && entry.Name() != "lost+found"
}

// checkStamp accepts a corrupt stamp, so that one damaged file does not make a disk foreign.
func checkStamp(directory string, expectedIDs []transport.ClusterID) error {
	const advice = "copy a data directory only as a whole, and start this node on its own files or on an empty data directory"
	stamp, err := filesync.ReadChecksummedFile(filepath.Join(directory, StampFileName))
	switch {
	case errors.Is(err, filesync.ErrChecksum):
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w, in part: %s has no file %s; %s", ErrForeignDisk, directory, StampFileName, advice)
	case err == nil && !slices.ContainsFunc(expectedIDs, func(id transport.ClusterID) bool { return id.String() == string(stamp) }):
		return fmt.Errorf("%w, in part: %s has cluster ID %s, expected %s; %s", ErrForeignDisk, directory, stamp, expectedIDs[len(expectedIDs)-1], advice)
	}
	return err
}
