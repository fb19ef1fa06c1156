package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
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
func (d Directory) open() (*os.Root, error) {
	if d.Path == "" {
		return nil, fmt.Errorf("backup_dirs in the cluster file has no entry for region %q", d.Region)
	}
	root, err := os.OpenRoot(d.Path)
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

// initialize creates d unless it exists.
func (d Directory) initialize() error {
	if err := os.MkdirAll(d.Path, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(d.Path)
	if err != nil {
		return err
	}
	return errors.Join(filesync.ReplaceFileInRoot(root, temporaryPrefix+d.Region, regionFileName, []byte(d.Region+"\n"), 0o600), root.Close())
}

func (d Directory) getMarkerPath(node txn.NodeID) string {
	return filepath.Join(d.Path, fmt.Sprintf(".node-%d", node))
}

// WriteNodeMarker creates the path of d, without initializing it, and an empty file for node in it, unless d has had a backup.
func (d Directory) WriteNodeMarker(node txn.NodeID) error {
	if !d.isUninitialized() {
		return nil
	}
	if err := os.MkdirAll(d.Path, 0o700); err != nil {
		return err
	}
	return filesync.ReplaceFile(d.getMarkerPath(node), nil, 0o600)
}

// IsUnused reports whether d has the marker of node, and has never had a backup.
func (d Directory) IsUnused(node txn.NodeID) bool {
	_, markerErr := os.Lstat(d.getMarkerPath(node))
	return markerErr == nil && d.isUninitialized()
}

func (d Directory) isUninitialized() bool {
	_, err := os.Lstat(filepath.Join(d.Path, regionFileName))
	return errors.Is(err, fs.ErrNotExist)
}

// Create starts the backup that header describes. It fails if one has that name.
func (d Directory) Create(header Header) error {
	if err := ValidateName(header.Name); err != nil {
		return err
	}
	root, err := d.open()
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.initialize(); err == nil {
			root, err = d.open()
		}
	}
	if err != nil {
		return err
	}
	defer root.Close() //nolint:errcheck // it has no buffered writes
	if err := root.Mkdir(header.Name, 0o700); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists", filepath.Join(d.Path, header.Name))
	} else if err != nil {
		return err
	}
	header.Region, header.HasCatalogFile, header.IsEncrypted = d.Region, true, true
	created, err := root.OpenRoot(header.Name)
	if err == nil {
		err = errors.Join(filesync.ReplaceFileInRoot(created, headerFileName+".new", headerFileName, newFileBuilder(header).data, 0o600), created.Close())
	}
	if err != nil {
		// Without a header, no later command could tell whose directory this is.
		return errors.Join(err, root.RemoveAll(header.Name))
	}
	return filesync.SyncRoot(root)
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
	if b.root, err = root.OpenRoot(name); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w %q in %s: %w", ErrNoBackup, name, d.Path, err)
	} else if err != nil {
		return nil, fmt.Errorf("cannot open backup %q in %s: %w", name, d.Path, err)
	}
	switch err = b.readDescription(headerFileName, &b.Header); {
	case err != nil:
	case b.Region != d.Region:
		err = fmt.Errorf("%s holds personal values of region %q, which a node of region %q must not use", b.root.Name(), b.Region, d.Region)
	case b.Name != name || id != "" && b.ID != id:
		err = fmt.Errorf("%s holds another backup, with the name %q and the ID %s", b.root.Name(), b.Name, b.ID)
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
	entries, err := fs.ReadDir(root.FS(), ".")
	for _, entry := range entries {
		if entry.IsDir() && ValidateName(entry.Name()) == nil {
			names = append(names, entry.Name())
		}
	}
	return names, errors.Join(err, root.Close())
}

// deletionMarkerPrefix precedes the ID in the name of an empty file, which tells a deleted backup from an absent one.
const deletionMarkerPrefix = ".deleted-"

// HasDeletionMarker reports whether d is known to have deleted the backup with id.
func (d Directory) HasDeletionMarker(id string) bool {
	root, err := d.open()
	if err != nil {
		return false
	}
	_, err = root.Stat(deletionMarkerPrefix + id)
	return errors.Join(err, root.Close()) == nil
}

// Delete removes the backup with name, if d has it. It fails if d cannot be reached, or if the subdirectory
// remains because it has files that no backup has.
func (d Directory) Delete(name string) error {
	return d.deleteIf(name, func(*Backup) (bool, error) { return true, nil })
}

// DeleteByID is Delete if the header of the backup has id. Several nodes may call it at once, also while another backup
// takes the name. It succeeds once the files of the backup are gone, even if other files remain.
func (d Directory) DeleteByID(name, id string) error {
	err := d.deleteIf(name, func(b *Backup) (bool, error) {
		// The listing precedes the read, so that no file of a new backup with that name can seem to lack its header.
		fileNames, _ := fs.Glob(b.root.FS(), "*") // the pattern is valid
		err := b.readDescription(headerFileName, &b.Header)
		if errors.Is(err, fs.ErrNotExist) {
			// The header is the first file to be written, and the last to be deleted.
			if segmentNames, _ := fs.Glob(b.root.FS(), segmentPrefix+"*"); !slices.ContainsFunc(segmentNames, filePattern.MatchString) {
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

func (d Directory) deleteIf(name string, isSelected func(*Backup) (bool, error)) error {
	if err := ValidateName(name); err != nil {
		return err
	}
	root, err := d.open()
	if err != nil {
		return err
	}
	defer root.Close() //nolint:errcheck // it has no buffered writes
	b := &Backup{}
	if b.root, err = root.OpenRoot(name); err != nil {
		return ignoreAbsence(err)
	}
	defer b.Close()
	if proceeds, err := isSelected(b); !proceeds || err != nil {
		return err
	}
	if b.readDescription(headerFileName, &b.Header) == nil {
		// A full volume must not prevent a deletion. Without the marker, a take-over asks the operator.
		_ = root.WriteFile(deletionMarkerPrefix+b.ID, nil, 0o600)
	}
	if err := b.deleteFiles(); err != nil {
		return err
	}
	return errors.Join(ignoreAbsence(root.Remove(name)), filesync.SyncRoot(root))
}

// FindForeignFile returns the name of a file in the directory of b that no backup has. It returns "" if it can list none.
func (b *Backup) FindForeignFile() string {
	names, _ := fs.Glob(b.root.FS(), "*") // the pattern is valid
	for _, name := range names {
		if !filePattern.MatchString(name) {
			return name
		}
	}
	return ""
}

func (b *Backup) deleteFiles() error {
	entries, err := fs.ReadDir(b.root.FS(), ".")
	// Without its manifest, what an interruption leaves cannot pass for a complete backup.
	names := []string{manifestFileName}
	var foreignFileErr error
	for _, entry := range entries {
		if !filePattern.MatchString(entry.Name()) {
			foreignFileErr = fmt.Errorf("deleted the backup's files, but %s holds %q, which is %w: remove it and repeat the command", b.root.Name(), entry.Name(), errForeignFile)
		} else if entry.Name() != headerFileName {
			names = append(names, entry.Name())
		}
	}
	names = append(names, headerFileName)
	for i := 0; i < len(names) && err == nil; i++ {
		err = b.root.RemoveAll(names[i])
	}
	if err == nil && foreignFileErr != nil {
		return cmp.Or(filesync.SyncRoot(b.root), foreignFileErr)
	}
	return ignoreAbsence(err)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
