// Package filesynctest simulates a failed fsync as Linux handles it.
package filesynctest

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PageCacheFS is an in-memory file system in which the writes of a failed sync stay readable, and no later
// sync stores them. Directory operations are durable at once.
type PageCacheFS struct {
	// FS holds the readable content.
	vfs.FS

	mutex  sync.Mutex
	inodes map[string]*inode
	// syncsUntilFailure is negative unless a failure is scheduled.
	syncsUntilFailure int
}

type inode struct {
	durable     []byte
	dirtyWrites []write
}

type write struct {
	offset int
	data   string
}

// NewPageCacheFS returns an empty file system.
func NewPageCacheFS() *PageCacheFS {
	return &PageCacheFS{FS: vfs.NewMem(), inodes: map[string]*inode{}, syncsUntilFailure: -1}
}

// ScheduleFailure makes one sync of a written file fail with EIO, after successCount others.
func (p *PageCacheFS) ScheduleFailure(successCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.syncsUntilFailure = successCount
}

// CancelFailure cancels the scheduled failure, and reports whether it has already occurred.
func (p *PageCacheFS) CancelFailure() (hasOccurred bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasOccurred, p.syncsUntilFailure = p.syncsUntilFailure < 0, -1
	return hasOccurred
}

// DropCache replaces the content of each file by its durable content, as a reboot does.
func (p *PageCacheFS) DropCache() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for path, node := range p.inodes {
		if _, err := p.Stat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		file, err := p.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(node.durable, 0)
		node.dirtyWrites, err = nil, errors.Join(err, file.Close())
		if err != nil {
			return err
		}
	}
	return nil
}

// Lock always succeeds, as it does once the process that held the lock has exited.
func (p *PageCacheFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Create implements vfs.FS.
func (p *PageCacheFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.RemoveAll(path); err != nil {
		return nil, err
	}
	return p.OpenReadWrite(path, category)
}

// OpenReadWrite implements vfs.FS.
func (p *PageCacheFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, err := p.Stat(path); errors.Is(err, fs.ErrNotExist) {
		p.inodes[path] = &inode{}
	}
	file, err := p.FS.OpenReadWrite(path, category)
	if err != nil {
		return nil, err
	}
	return &cachedFile{File: file, owner: p, inode: p.inodes[path]}, nil
}

// Link implements vfs.FS.
func (p *PageCacheFS) Link(oldPath, newPath string) error {
	p.shareInode(oldPath, newPath)
	return p.FS.Link(oldPath, newPath)
}

// Rename implements vfs.FS.
func (p *PageCacheFS) Rename(oldPath, newPath string) error {
	p.shareInode(oldPath, newPath)
	return p.FS.Rename(oldPath, newPath)
}

func (p *PageCacheFS) shareInode(oldPath, newPath string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if node := p.inodes[oldPath]; node != nil {
		p.inodes[newPath] = node
	}
}

type cachedFile struct {
	vfs.File
	owner       *PageCacheFS
	inode       *inode
	writeOffset int64
}

func (f *cachedFile) Write(data []byte) (int, error) {
	length, err := f.WriteAt(data, f.writeOffset)
	f.writeOffset += int64(length)
	return length, err
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	f.inode.dirtyWrites = append(f.inode.dirtyWrites, write{offset: int(offset), data: string(data)})
	return f.File.WriteAt(data, offset)
}

func (f *cachedFile) SyncData() error { return f.Sync() }

func (f *cachedFile) Sync() error {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	node, writes := f.inode, f.inode.dirtyWrites
	node.dirtyWrites = nil
	f.owner.syncsUntilFailure--
	if f.owner.syncsUntilFailure == -1 {
		return syscall.EIO
	}
	for _, w := range writes {
		node.durable = append(node.durable, make([]byte, max(w.offset+len(w.data)-len(node.durable), 0))...)
		copy(node.durable[w.offset:], w.data)
	}
	return nil
}
