package membership

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

var (
	subdirectoryPattern = regexp.MustCompile(`^virtual-\d+-(\d+)$`)
	// rootEntryPattern matches what the logs, the store and the key custody create. Other files may be the operator's.
	rootEntryPattern = regexp.MustCompile(`^(rows|personal|resetting|sequence-skip-pending|personal-keys(\.copy|\.lock)?(\.tmp)?|(personal-)?log(\.corrupt-.*)?)$`)
)

// GetDirectory returns where a's files are. The virtual node with which a member was founded uses
// dataDirectory itself. No two incarnations share a directory, so each starts empty.
func (a Assignment) GetDirectory(dataDirectory string) string {
	if a.Incarnation == 0 && a.VirtualNode == a.Host {
		return dataDirectory
	}
	return filepath.Join(dataDirectory, fmt.Sprintf("virtual-%d-%d", a.VirtualNode, a.Incarnation))
}

// CreateDirectory makes the result of GetDirectory durable.
func (a Assignment) CreateDirectory(dataDirectory string) error {
	if err := os.MkdirAll(a.GetDirectory(dataDirectory), 0o700); err != nil {
		return err
	}
	return filesync.SyncDirectory(vfs.Default, dataDirectory)
}

// ListStorageDirectories returns the directories of logs and rows of every virtual node in dataDirectory.
func ListStorageDirectories(dataDirectory string) (directories []string, err error) {
	entries, err := os.ReadDir(dataDirectory)
	for _, entry := range entries {
		switch path := filepath.Join(dataDirectory, entry.Name()); {
		case entry.Type().IsRegular():
		case rootEntryPattern.MatchString(entry.Name()):
			directories = append(directories, path)
		case subdirectoryPattern.MatchString(entry.Name()):
			nested, err := ListStorageDirectories(path)
			if err != nil {
				return nil, err
			}
			directories = append(directories, nested...)
		}
	}
	return directories, err
}

// DeleteRetiredFiles durably deletes the files of every virtual node in dataDirectory but those of kept,
// which are the assignments of a placement version. It keeps the files of later versions too.
func DeleteRetiredFiles(dataDirectory string, kept []Assignment, version uint32) error {
	entries, err := os.ReadDir(dataDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(dataDirectory, entry.Name())
		owner := path
		if rootEntryPattern.MatchString(entry.Name()) {
			owner = dataDirectory
		} else if match := subdirectoryPattern.FindStringSubmatch(entry.Name()); match == nil {
			continue
		} else if incarnation, err := strconv.ParseUint(match[1], 10, 32); err != nil || uint32(incarnation) > version {
			continue
		}
		if slices.ContainsFunc(kept, func(a Assignment) bool { return a.GetDirectory(dataDirectory) == owner }) {
			continue
		}
		var directories []string
		if owner == path && !entry.Type().IsRegular() {
			directories, err = ListStorageDirectories(path)
		}
		for _, directory := range append(directories, path) {
			err = errors.Join(err, filesync.RemoveDirectory(vfs.Default, directory))
		}
		if err != nil {
			return err
		}
	}
	return filesync.SyncDirectory(vfs.Default, dataDirectory)
}
