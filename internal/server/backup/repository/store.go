package repository

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/domicile-db/domicile/internal/server/backup/volume"
)

// temporarySeparator follows the name of an object in the name of what an interrupted Store.Create leaves.
const temporarySeparator = volume.TemporarySeparator

// ErrAbsent means that the location of a Store does not exist. It may be on a volume that is not mounted.
var ErrAbsent = errors.New("found no repository")

// Store holds immutable objects, whose names are slash-separated paths. Its methods are safe for concurrent use, also by
// several machines. All but Initialize fail with ErrAbsent unless its location exists.
type Store interface {
	// Initialize creates the location unless it exists.
	Initialize() error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(name string) ([]byte, error)
	// List returns the last element of each name in directory, including temporary ones.
	List(directory string) ([]string, error)
	// Create stores an object atomically and durably. It fails with fs.ErrExist if there is one, and with fs.ErrNotExist
	// if another writer has deleted its temporary name.
	Create(name string, data []byte) error
	// Delete durably removes the given elements of directory, as far as they exist. It also makes the changes of other
	// writers to directory durable.
	Delete(directory string, elements []string) error
}

// Directory is a Store in the directory at that location of package volume.
type Directory string

// Initialize implements Store. In a file system, the parent of d must exist.
func (d Directory) Initialize() error {
	if volume.IsBucket(string(d)) {
		return volume.Create(string(d))
	}
	return Directory(path.Dir(string(d))).useRoot(func(parent volume.Directory) error {
		return errors.Join(ignoreError(parent.CreateDirectory(path.Base(string(d))), fs.ErrExist), parent.SyncDirectory("."))
	})
}

func (d Directory) useRoot(use func(volume.Directory) error) error {
	root, err := volume.Open(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: the directory %s does not exist", ErrAbsent, d)
	} else if err == nil {
		if err = errors.Join(use(root), root.Close()); err != nil {
			err = fmt.Errorf("%s: %w", d, err)
		}
	}
	if errors.Is(err, volume.ErrNoBucket) {
		return fmt.Errorf("%w: %w", ErrAbsent, err)
	}
	return err
}

// Get implements Store.
func (d Directory) Get(name string) (data []byte, err error) {
	err = d.useRoot(func(root volume.Directory) error {
		data, err = root.ReadFile(name)
		return err
	})
	return data, err
}

// List implements Store.
func (d Directory) List(directory string) (elements []string, err error) {
	err = d.useRoot(func(root volume.Directory) error {
		elements, err = root.ListNames(directory)
		return ignoreError(err, fs.ErrNotExist)
	})
	return elements, err
}

// Create implements Store.
func (d Directory) Create(name string, data []byte) error {
	return d.useRoot(func(root volume.Directory) error { return root.CreateFile(name, data) })
}

// Delete implements Store.
func (d Directory) Delete(directory string, elements []string) error {
	return d.useRoot(func(root volume.Directory) error {
		for _, element := range elements {
			if err := root.RemoveFile(path.Join(directory, element)); err != nil {
				return err
			}
		}
		return ignoreError(root.SyncDirectory(directory), fs.ErrNotExist)
	})
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}
