package volume

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// localDirectory implements Directory on a file system with hard links.
type localDirectory struct{ root *os.Root }

func newLocalDirectory(root *os.Root, err error) (Directory, error) {
	if err != nil {
		return nil, err
	}
	return localDirectory{root}, nil
}

func openLocalDirectory(location string) (Directory, error) {
	return newLocalDirectory(os.OpenRoot(location))
}

func createLocalDirectory(location string) error { return os.MkdirAll(location, 0o700) }

func (d localDirectory) Close() error { return d.root.Close() }

func (d localDirectory) GetLocation() string { return d.root.Name() }

func (d localDirectory) OpenDirectory(name string) (Directory, error) {
	return newLocalDirectory(d.root.OpenRoot(name))
}

func (d localDirectory) CreateDirectory(name string) error { return d.root.Mkdir(name, 0o700) }

func (d localDirectory) RemoveDirectory(name string) error { return d.root.Remove(name) }

func (d localDirectory) ListNames(directory string) ([]string, error) {
	file, err := d.root.Open(directory)
	if err != nil {
		return nil, err
	}
	names, err := file.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, file.Close())
}

func (d localDirectory) ListSubdirectories() (names []string, err error) {
	entries, err := fs.ReadDir(d.root.FS(), ".")
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (d localDirectory) SyncDirectory(directory string) error {
	file, err := d.root.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d localDirectory) OpenFile(name string) (File, int64, error) {
	file, err := d.root.Open(name)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func (d localDirectory) ReadFile(name string) ([]byte, error) { return d.root.ReadFile(name) }

func (d localDirectory) ReadInfo(name string) (Info, error) {
	info, err := d.root.Stat(name)
	if err != nil {
		return Info{}, err
	}
	return Info{info.Size(), info.ModTime()}, nil
}

func (d localDirectory) UpdateTime() error { return d.updateFileTime(".") }

func (d localDirectory) updateFileTime(name string) error {
	return d.root.Chtimes(name, time.Time{}, time.Now())
}

func (d localDirectory) WriteMarker(name string) error {
	return errors.Join(d.root.WriteFile(name, nil, 0o600), d.updateFileTime(name))
}

func (d localDirectory) ReplaceFile(temporaryName, name string, data []byte) error {
	return filesync.ReplaceFileInRoot(d.root, temporaryName, name, data, 0o600)
}

func (d localDirectory) CreateFile(name string, data []byte) error {
	if _, err := d.root.Stat(path.Dir(name)); err != nil {
		if err := d.createParents(name); err != nil {
			return err
		}
	}
	temporaryName := name + TemporarySeparator + rand.Text()
	err := d.writeAndLink(temporaryName, os.O_CREATE|os.O_EXCL, name, data)
	// After a collision the caller relies on the other writer's file, so that must be durable too.
	return cmp.Or(errors.Join(d.RemoveFile(temporaryName), d.SyncDirectory(path.Dir(name))), err)
}

func (d localDirectory) PublishFile(markerName, name string, data []byte) error {
	return errors.Join(d.writeAndLink(markerName, 0, name, data), d.SyncDirectory(path.Dir(name)))
}

// writeAndLink uses link(2), which is atomic on NFS too.
func (d localDirectory) writeAndLink(temporaryName string, flag int, name string, data []byte) error {
	file, err := d.root.OpenFile(temporaryName, os.O_WRONLY|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return d.root.Link(temporaryName, name)
}

func (d localDirectory) createParents(name string) error {
	directory := path.Dir(name)
	err := d.root.MkdirAll(directory, 0o700)
	for directory != "." && err == nil {
		directory = path.Dir(directory)
		err = d.SyncDirectory(directory)
	}
	return err
}

func (d localDirectory) RemoveFile(name string) error {
	if err := d.root.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d localDirectory) RemoveAll(name string) error { return d.root.RemoveAll(name) }
