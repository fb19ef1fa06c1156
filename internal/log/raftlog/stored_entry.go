package raftlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// StoredEntry locates the public section of a durable entry.
type StoredEntry struct {
	fs            vfs.FS
	directoryPath string
	index         uint64
	record        entryRecord
}

// LocateEntry takes an index as ReadEntry does. It returns false if that entry is in memory.
func (g *Group) LocateEntry(index uint64) (_ StoredEntry, isOnlyOnDisk bool) {
	public := &g.log.store.public
	return StoredEntry{fs: public.fs, directoryPath: public.path, index: index, record: *g.log.getRecord(index)}, index < g.log.getFirstCachedIndex()
}

// GetPublicLength returns the size of the public section in bytes.
func (e StoredEntry) GetPublicLength() int { return int(e.record.publicLength) }

// ReadPublic returns the entry without its personal section. It may run on any goroutine, and gives ErrCorrupt if
// the segment has been deleted since LocateEntry.
func (e StoredEntry) ReadPublic() (Entry, error) {
	d := directory{fs: e.fs, path: e.directoryPath}
	public, err := d.readPublicSection(&e.record)
	return Entry{Index: e.index, Term: e.record.term, Public: public}, errors.Join(err, d.closeFiles())
}

func (d *directory) readPublicSection(record *entryRecord) ([]byte, error) {
	public := make([]byte, record.publicLength)
	if err := d.readAt(record.segment, int(record.publicOffset), public); err != nil {
		return nil, err
	}
	if computeChecksum(public) != record.publicChecksum {
		return nil, d.newCorruptionError(record.segment, int(record.publicOffset))
	}
	return public, nil
}
