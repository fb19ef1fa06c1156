package lsm

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/keyprefix"
)

// Batch is a set of writes to distinct keys, in any order. It copies its arguments. An empty value
// deletes the key. The zero Batch is empty.
type Batch struct {
	data    []byte
	entries []write
	records []write
	// partCounts holds the number of parts of each record, by name.
	partCounts map[string]uint32
}

// write locates a key, followed by its value, in Batch.data.
type write struct {
	offset                 int
	keyLength, valueLength uint32
}

// NewBatch returns an empty Batch with capacity for entryCount entries with byteCount bytes of keys and values.
func NewBatch(entryCount, byteCount int) Batch {
	// slices.Grow would clear the capacity without preemption, and so block the garbage collector and every goroutine that assists it.
	return Batch{entries: make([]write, 0, entryCount), data: make([]byte, 0, byteCount)}
}

// Set writes the entry at key.
func (b *Batch) Set(key, value []byte) { b.entries = append(b.entries, b.appendData(key, value)) }

// GetEntryCount returns the number of calls of Set.
func (b *Batch) GetEntryCount() int { return len(b.entries) }

// GetEntry returns the arguments of one Set. After Commit, the indexes are in key order.
func (b *Batch) GetEntry(index int) (key, value []byte) {
	return b.getKey(b.entries[index]), b.getValue(b.entries[index])
}

func (b *Batch) appendData(key, value []byte) write {
	offset := len(b.data)
	b.data = append(append(b.data, key...), value...)
	return write{offset: offset, keyLength: uint32(len(key)), valueLength: uint32(len(value))}
}

func (b *Batch) getKey(w write) []byte { return b.data[w.offset:][:w.keyLength] }

func (b *Batch) getValue(w write) []byte { return b.data[w.offset+int(w.keyLength):][:w.valueLength] }

func (b *Batch) compareKeys(x, y write) int { return bytes.Compare(b.getKey(x), b.getKey(y)) }

// SortKeys returns the indexes below count in the order of their keys. A Batch that is filled in that
// order needs no further sorting.
func SortKeys(count int, getKey func(index int) []byte) []int {
	items := make([]keyprefix.Item, count)
	for index := range items {
		items[index] = keyprefix.Item{Prefix: keyprefix.New(getKey(index)), Index: uint32(index)}
	}
	keyprefix.Sort(items, func(a, b keyprefix.Item) int { return bytes.Compare(getKey(int(a.Index)), getKey(int(b.Index))) })
	indexes := make([]int, count)
	for i := range items {
		indexes[i] = int(items[i].Index)
	}
	return indexes
}

// Commit applies batch atomically and durably. After an error it may or may not have been applied. It fails
// once any read or compaction has found corruption, so that the caller replaces the store, or a compaction has got EIO.
// It blocks while compactions are far behind.
func (s *Store) Commit(batch *Batch) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.endOperation()
	if damage := s.logger.damage.Load(); damage != nil {
		return *damage
	}
	if err := s.deleteStaleParts(batch); err != nil {
		return err
	}
	// Records get tables of their own, so that the entries' tables span only the entries' keys.
	entryTables, entryError := batch.splitTables(batch.entries)
	recordTables, recordError := batch.splitTables(batch.records)
	if err := errors.Join(entryError, recordError); err != nil || len(entryTables)+len(recordTables) == 0 {
		return err
	}
	var paths []string
	var writers errgroup.Group
	writers.SetLimit(max(2, runtime.GOMAXPROCS(0)/4))
	for index, writes := range slices.Concat(entryTables, recordTables) {
		path := s.options.FS.PathJoin(s.stagingDirectory, strconv.Itoa(index)+".sst")
		paths = append(paths, path)
		writers.Go(func() error { return s.writeTable(path, batch, writes) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	return s.logger.runUnlessFailed(func() error {
		s.waitForCompactions()
		defer s.cursors.invalidate()
		if err := s.database.Ingest(context.Background(), paths); err != nil {
			return err
		}
		return s.selectFilters()
	})
}

// splitTables sorts writes, and divides them into tables of about minTableBytes, so that their filters stay small.
func (b *Batch) splitTables(writes []write) (tables [][]write, _ error) {
	slices.SortFunc(writes, b.compareKeys)
	first, byteCount := 0, 0
	for index, w := range writes {
		if index > 0 && b.compareKeys(writes[index-1], w) == 0 {
			return nil, errors.New("batch has a duplicate key")
		}
		if byteCount += int(w.keyLength + w.valueLength); byteCount >= minTableBytes || index == len(writes)-1 {
			tables, first, byteCount = append(tables, writes[first:index+1]), index+1, 0
		}
	}
	return tables, nil
}

// writeTable stores writes, which is sorted, in a synced table file.
func (s *Store) writeTable(path string, batch *Batch, writes []write) error {
	level, err := s.predictLevel(batch.getKey(writes[0]), batch.getKey(writes[len(writes)-1]))
	if err != nil {
		return err
	}
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(level, s.database.TableFormat()))
	for _, w := range writes {
		if w.valueLength == 0 {
			err = writer.Delete(batch.getKey(w))
		} else {
			err = writer.Set(batch.getKey(w), batch.getValue(w))
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, writer.Close())
}

// predictLevel returns the level whose compression suits a table from firstKey through lastKey. Pebble ingests a table that
// overlaps no entry into the last level, where no compaction may ever rewrite it.
func (s *Store) predictLevel(firstKey, lastKey []byte) (int, error) {
	level := len(s.options.Levels) - 1
	err := s.Scan(firstKey, append(slices.Clip(lastKey), 0), false, func(_, _ []byte) (bool, error) {
		level = 0
		return false, nil
	})
	return level, err
}
