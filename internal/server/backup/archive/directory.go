package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/volume"
)

const regionFileName = ".region"

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

// ErrNoBackup means that a directory is reachable and lacks a backup.
var ErrNoBackup = errors.New("found no backup")

var errForeignFile = errors.New("not part of a backup")

// ValidateName fails unless name can be that of a backup.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("backup name %q is invalid: expected up to 63 letters, digits, '_', '.' and '-', starting with a letter or digit", name)
	}
	return nil
}

// Directory holds one region's part of every backup. No name or symbolic link can lead a method out of it.
type Directory struct{ Path, Region string }

// open fails unless d exists and belongs to its region. An empty mount point thus does not pass for d.
func (d Directory) open() (volume.Directory, error) {
	if d.Path == "" {
		return nil, fmt.Errorf("backup_dirs in the cluster file has no entry for region %q", d.Region)
	}
	root, err := volume.Open(d.Path)
	if err != nil {
		return nil, err
	}
	content, err := root.ReadFile(regionFileName)
	if owner := strings.TrimSpace(string(content)); err != nil {
		err = fmt.Errorf("%s is not a backup directory: %w", d.Path, err)
	} else if owner != d.Region {
		err = fmt.Errorf("%s holds the backups of region %q, which a node of region %q must not use", d.Path, owner, d.Region)
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return root, nil
}

// writeRootFile creates d unless it exists, and writes a file in it.
func (d Directory) writeRootFile(temporaryName, name string, data []byte) error {
	if err := volume.Create(d.Path); err != nil {
		return err
	}
	return volume.UseDirectory(d.Path, func(root volume.Directory) error { return root.ReplaceFile(temporaryName, name, data) })
}

func (d Directory) checkRootFile(name string) error {
	return volume.UseDirectory(d.Path, func(root volume.Directory) error {
		_, err := root.ReadInfo(name)
		return err
	})
}

func formatMarkerName(node txn.NodeID) string { return fmt.Sprintf(".node-%d", node) }

// WriteNodeMarker creates the path of d, without initializing it, and an empty file for node in it, unless d has had a backup.
func (d Directory) WriteNodeMarker(node txn.NodeID) error {
	if !d.isUninitialized() {
		return nil
	}
	return d.writeRootFile(formatMarkerName(node)+".tmp", formatMarkerName(node), nil)
}

// IsUnused reports whether d has the marker of node, and has never had a backup.
func (d Directory) IsUnused(node txn.NodeID) bool {
	return d.checkRootFile(formatMarkerName(node)) == nil && d.isUninitialized()
}

func (d Directory) isUninitialized() bool {
	return errors.Is(d.checkRootFile(regionFileName), fs.ErrNotExist)
}

// Create starts the backup that header describes. It fails if one has that name.
func (d Directory) Create(header Header) error {
	if err := ValidateName(header.Name); err != nil {
		return err
	}
	root, err := d.open()
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.writeRootFile(temporaryPrefix+d.Region, regionFileName, []byte(d.Region+"\n")); err == nil {
			root, err = d.open()
		}
	}
	if err != nil {
		return err
	}
	defer root.Close() //nolint:errcheck // it has no buffered writes
	if err := root.CreateDirectory(header.Name); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists", volume.JoinLocation(d.Path, header.Name))
	} else if err != nil {
		return err
	}
	header.Region, header.HasCatalogFile, header.IsEncrypted = d.Region, true, true
	if d.usesIDDirectories() {
		return createIDDirectory(root, header)
	}
	created, err := root.OpenDirectory(header.Name)
	if err == nil {
		err = errors.Join(created.ReplaceFile(headerFileName+".new", headerFileName, newFileBuilder(header).data), created.Close())
	}
	if err != nil {
		// Without a header, no later command could tell whose directory this is.
		return errors.Join(err, root.RemoveAll(header.Name))
	}
	return root.SyncDirectory(".")
}

// Open returns the backup with name, which may be incomplete. Unless id is "", the backup must have that ID.
// The caller must close it.
func (d Directory) Open(name, id string) (*Backup, error) {
	if err := ValidateName(name); err != nil {
		return nil, err
	}
	root, err := d.open()
	if err != nil {
		return nil, err
	}
	defer root.Close() //nolint:errcheck // it has no buffered writes
	b := &Backup{}
	if b.root, err = root.OpenDirectory(name); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w %q in %s: %w", ErrNoBackup, name, d.Path, err)
	} else if err != nil {
		return nil, fmt.Errorf("cannot open backup %q in %s: %w", name, d.Path, err)
	}
	switch err = b.loadHeader(root, id); {
	case err != nil:
	case b.Region != d.Region:
		err = fmt.Errorf("%s holds personal values of region %q, which a node of region %q must not use: %w", b.root.GetLocation(), b.Region, d.Region, errMisplacedFile)
	case b.Name != name || id != "" && b.ID != id:
		err = fmt.Errorf("%s holds another backup, with the name %q and the ID %s: %w", b.root.GetLocation(), b.Name, b.ID, errMisplacedFile)
	}
	if err != nil {
		return nil, errors.Join(err, b.root.Close())
	}
	return b, nil
}

// ListNames returns the names of the backups in d, in order.
func (d Directory) ListNames() (names []string, err error) {
	root, err := d.open()
	if err != nil {
		return nil, err
	}
	names, err = root.ListSubdirectories()
	return slices.DeleteFunc(names, func(name string) bool { return ValidateName(name) != nil }), errors.Join(err, root.Close())
}

// deletionMarkerPrefix precedes the ID in the name of an empty file, which tells a deleted backup from an absent one.
const deletionMarkerPrefix = ".deleted-"

// HasDeletionMarker reports whether d is known to have deleted the backup with id.
func (d Directory) HasDeletionMarker(id string) bool {
	root, err := d.open()
	if err != nil {
		return false
	}
	_, err = root.ReadInfo(deletionMarkerPrefix + id)
	return errors.Join(err, root.Close()) == nil
}

// Delete removes the backup with name, if d has it, even if its header does not show id. It fails if d cannot be reached, or if the subdirectory
// remains because it has files that no backup has.
func (d Directory) Delete(name, id string) error {
	return d.deleteIf(name, id, func(*Backup) (bool, error) { return true, nil })
}

// DeleteByID is Delete if the header of the backup has id. Several nodes may call it at once, also while another backup
// takes the name. It succeeds once the files of the backup are gone, even if other files remain.
func (d Directory) DeleteByID(name, id string) error {
	err := d.deleteIf(name, id, func(b *Backup) (bool, error) {
		// The listing precedes the read, so that no file of a new backup with that name can seem to lack its header.
		fileNames, err := b.root.ListNames(".")
		if err != nil {
			return false, ignoreAbsence(err)
		}
		err = b.readDescription(headerFileName, &b.Header)
		if errors.Is(err, fs.ErrNotExist) {
			// The header is the first file to be written, and the last to be deleted.
			if segmentNames, err := b.listFileNames(func(name string) bool { return strings.HasPrefix(name, segmentPrefix) }); err != nil {
				return false, ignoreAbsence(err)
			} else if len(segmentNames) == 0 {
				// A writer may have added a file after an earlier deletion had listed them.
				return slices.ContainsFunc(fileNames, func(fileName string) bool {
					return filePattern.MatchString(fileName) && !strings.HasPrefix(fileName, headerFileName)
				}), nil
			}
		}
		return b.ID == id, err
	})
	if errors.Is(err, errForeignFile) {
		return nil
	}
	return err
}

// maxDeletionCount bounds the attempts of a deletion during which the writers of a continuous backup add files.
const maxDeletionCount = 5

func (d Directory) deleteIf(name, id string, isSelected func(*Backup) (bool, error)) error {
	for count := 1; ; count++ {
		if err := d.tryDeletion(name, id, isSelected); !errors.Is(err, syscall.ENOTEMPTY) || count == maxDeletionCount {
			return err
		}
	}
}

func (d Directory) tryDeletion(name, id string, isSelected func(*Backup) (bool, error)) error {
	if err := ValidateName(name); err != nil {
		return err
	}
	root, err := d.open()
	if err != nil {
		return err
	}
	defer root.Close() //nolint:errcheck // it has no buffered writes
	b := &Backup{}
	if b.root, err = root.OpenDirectory(name); err != nil {
		return ignoreAbsence(err)
	}
	defer b.Close()
	hasDeleted, hasOtherBackup, err := deleteIDDirectories(root, b.root, id)
	if err != nil {
		return ignoreAbsence(err)
	}
	proceeds, err := isSelected(b)
	if err != nil {
		return err
	} else if proceeds {
		if b.readDescription(headerFileName, &b.Header) == nil {
			writeDeletionMarker(root, b.ID)
		}
		if err := b.deleteFiles(); err != nil {
			return err
		}
	}
	if hasOtherBackup || !proceeds && (!hasDeleted || b.ID != "") {
		return nil
	}
	return errors.Join(ignoreAbsence(root.RemoveDirectory(name)), root.SyncDirectory("."))
}

func writeDeletionMarker(root volume.Directory, id string) {
	// A full volume must not prevent a deletion. Without the marker, a take-over asks the operator.
	_ = root.WriteMarker(deletionMarkerPrefix + id)
}

// FindForeignFile returns the name of a file in the directory of b that no backup has. It returns "" if it can list none.
func (b *Backup) FindForeignFile() string {
	names, _ := b.root.ListNames(".")
	for _, name := range names {
		if !filePattern.MatchString(name) && !strings.HasPrefix(name, idDirectoryPrefix) {
			return name
		}
	}
	return ""
}

func (b *Backup) deleteFiles() error {
	fileNames, err := b.root.ListNames(".")
	// Without its manifest, what an interruption leaves cannot pass for a complete backup.
	names := []string{manifestFileName}
	var foreignFileErr error
	for _, fileName := range fileNames {
		if strings.HasPrefix(fileName, idDirectoryPrefix) {
			continue
		} else if !filePattern.MatchString(fileName) {
			foreignFileErr = fmt.Errorf("deleted the backup's files, but %s holds %q, which is %w: remove it and repeat the command", b.root.GetLocation(), fileName, errForeignFile)
		} else if fileName != headerFileName {
			names = append(names, fileName)
		}
	}
	names = append(names, headerFileName)
	for i := 0; i < len(names) && err == nil; i++ {
		err = b.root.RemoveAll(names[i])
	}
	if err == nil && foreignFileErr != nil {
		return cmp.Or(b.root.SyncDirectory("."), foreignFileErr)
	}
	return ignoreAbsence(err)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
