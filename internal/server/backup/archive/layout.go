package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/server/backup/volume"
)

// An open directory of a file system keeps its identity, but a prefix in a bucket has none, and a request may be applied late. So
// there, all files of a backup are in a subdirectory that is named after its ID, and no request for a deleted backup can reach
// the next one with its name. Readers accept both layouts on any volume.

const idDirectoryPrefix = "id-"

// ErrEmpty means that a subdirectory takes the name of a backup, and has no file of one. An interrupted creation or deletion leaves that.
var ErrEmpty = errors.New("the directory is empty; remove it with 'domicile backup delete --force'")

func formatIDDirectory(id string) string { return idDirectoryPrefix + path.Base(id) }

func (d Directory) usesIDDirectories() bool {
	return volume.IsBucket(d.Path) && clusterversion.GetActive() >= 5
}

// createIDDirectory writes the header first, so that each interruption leaves something that a command can delete.
func createIDDirectory(root volume.Directory, header Header) error {
	directory := path.Join(header.Name, formatIDDirectory(header.ID))
	err := root.CreateFile(path.Join(directory, headerFileName), newFileBuilder(header).data)
	if err == nil {
		err = root.CreateDirectory(directory)
	}
	if err != nil {
		return errors.Join(err, root.WriteMarker(deletionMarkerPrefix+header.ID), root.RemoveAll(directory), root.RemoveDirectory(header.Name))
	}
	return nil
}

// listIDs returns the IDs of the backups that have a subdirectory in named, which is in root.
func listIDs(root, named volume.Directory) (liveIDs, deletedIDs []string, _ error) {
	names, err := named.ListSubdirectories()
	if err != nil {
		return nil, nil, err
	}
	for _, name := range names {
		id, isIDDirectory := strings.CutPrefix(name, idDirectoryPrefix)
		if !isIDDirectory {
			continue
		}
		if _, err := root.ReadInfo(deletionMarkerPrefix + id); err == nil {
			deletedIDs = append(deletedIDs, id)
		} else if errors.Is(err, fs.ErrNotExist) {
			liveIDs = append(liveIDs, id)
		} else {
			return nil, nil, err
		}
	}
	return liveIDs, deletedIDs, nil
}

// loadHeader reads the header of b, whose root is a subdirectory of root, and moves b to the directory of that file.
// If id is "", it prefers a backup that is not deleted.
func (b *Backup) loadHeader(root volume.Directory, id string) error {
	absence := b.readDescription(headerFileName, &b.Header)
	if !errors.Is(absence, fs.ErrNotExist) {
		return absence
	} else if id != "" {
		if err := b.enterIDDirectory(id); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	liveIDs, deletedIDs, err := listIDs(root, b.root)
	if err != nil {
		return err
	}
	for _, id := range slices.Concat(liveIDs, deletedIDs) {
		if err := b.enterIDDirectory(id); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	names, err := b.root.ListNames(".")
	if err != nil {
		return err
	} else if len(liveIDs) > 0 || slices.ContainsFunc(names, func(name string) bool {
		return name != headerFileName+".new" && !strings.HasPrefix(name, idDirectoryPrefix)
	}) {
		return absence
	}
	// In a bucket, only late writes remain of a directory without a time.
	if _, err = b.root.ReadInfo("."); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrNoBackup, absence)
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w: %w", absence, ErrEmpty)
}

// enterIDDirectory changes b only if it succeeds.
func (b *Backup) enterIDDirectory(id string) (err error) {
	var found Backup
	if found.root, err = b.root.OpenDirectory(formatIDDirectory(id)); err != nil {
		return err
	}
	if err = found.readDescription(headerFileName, &found.Header); err == nil {
		*b, found = found, *b
	}
	found.Close()
	return err
}

// deleteIDDirectories deletes the subdirectories of named that belong to id or to a deleted backup.
func deleteIDDirectories(root, named volume.Directory, id string) (hasDeleted, hasOtherBackup bool, _ error) {
	liveIDs, deletedIDs, err := listIDs(root, named)
	if index := slices.Index(liveIDs, id); index >= 0 {
		liveIDs, deletedIDs = slices.Delete(liveIDs, index, index+1), append(deletedIDs, id)
		writeDeletionMarker(root, id)
	}
	for _, id := range deletedIDs {
		files, deletionErr := named.OpenDirectory(formatIDDirectory(id))
		if deletionErr == nil {
			deletionErr = errors.Join((&Backup{root: files}).deleteFiles(), files.Close())
		}
		if deletionErr == nil {
			deletionErr = named.RemoveDirectory(formatIDDirectory(id))
		}
		err = errors.Join(err, ignoreAbsence(deletionErr))
	}
	return len(deletedIDs) > 0, len(liveIDs) > 0, err
}

// DeleteIfEmpty removes the subdirectory name if Open reports it with ErrEmpty.
func (d Directory) DeleteIfEmpty(name string) error {
	b, err := d.Open(name, "")
	if err == nil {
		b.Close()
	} else if errors.Is(err, ErrEmpty) {
		return d.Delete(name, "")
	}
	return ignoreAbsence(err)
}
