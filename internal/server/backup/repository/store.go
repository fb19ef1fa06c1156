package repository

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// temporarySeparator follows the name of an object in the name of what an interrupted Store.Create leaves.
const temporarySeparator = "~"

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

// Directory is a Store in the directory at that path. No name or symbolic link leads out of it.
type Directory string

// Initialize implements Store. The parent of d must exist.
func (d Directory) Initialize() error {
	return Directory(path.Dir(string(d))).useRoot(func(parent *os.Root) error { return createDirectory(parent, path.Base(string(d))) })
}

func (d Directory) useRoot(use func(*os.Root) error) error {
	root, err := os.OpenRoot(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: the directory %s does not exist", ErrAbsent, d)
	} else if err != nil {
		return err
	}
	if err := errors.Join(use(root), root.Close()); err != nil {
		return fmt.Errorf("%s: %w", d, err)
	}
	return nil
}

// Get implements Store.
func (d Directory) Get(name string) (data []byte, err error) {
	err = d.useRoot(func(root *os.Root) error {
		data, err = root.ReadFile(name)
		return err
	})
	return data, err
}

// List implements Store.
func (d Directory) List(directory string) (elements []string, err error) {
	err = d.useRoot(func(root *os.Root) error {
		file, err := root.Open(directory)
		if err != nil {
			return ignoreError(err, fs.ErrNotExist)
		}
		elements, err = file.Readdirnames(0)
		return errors.Join(err, file.Close())
	})
	return elements, err
}

// Create implements Store with link(2), which is atomic on NFS too.
func (d Directory) Create(name string, data []byte) error {
	return d.useRoot(func(root *os.Root) error {
		temporaryName := name + temporarySeparator + rand.Text()
		if _, err := root.Stat(path.Dir(name)); err != nil {
			if err := createDirectory(root, path.Dir(name)); err != nil {
				return err
			}
		}
		file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write(data)
		if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
			err = root.Link(temporaryName, name)
		}
		// After a collision the caller relies on the other writer's object, so that must be durable too.
		if cleanupErr := errors.Join(ignoreError(root.Remove(temporaryName), fs.ErrNotExist), syncDirectory(root, path.Dir(name))); cleanupErr != nil {
			return cleanupErr
		}
		return err
	})
}

// Delete implements Store.
func (d Directory) Delete(directory string, elements []string) error {
	return d.useRoot(func(root *os.Root) error {
		for _, element := range elements {
			if err := ignoreError(root.Remove(path.Join(directory, element)), fs.ErrNotExist); err != nil {
				return err
			}
		}
		return ignoreError(syncDirectory(root, directory), fs.ErrNotExist)
	})
}

// createDirectory durably creates directory and its parents.
func createDirectory(root *os.Root, directory string) error {
	err := root.MkdirAll(directory, 0o700)
	for directory != "." && err == nil {
		directory = path.Dir(directory)
		err = syncDirectory(root, directory)
	}
	return err
}

func syncDirectory(root *os.Root, directory string) error {
	opened, err := root.OpenRoot(directory)
	if err != nil {
		return err
	}
	return errors.Join(filesync.SyncRoot(opened), opened.Close())
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}
