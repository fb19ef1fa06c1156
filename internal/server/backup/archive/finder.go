package archive

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// RowFinder reads single rows of some segments of a backup. It is not safe for concurrent use.
type RowFinder struct {
	backup   *Backup
	segments []Segment
	// blocks is parallel to segments. An element is nil until its segment is read.
	blocks []*segmentBlocks
}

// NewRowFinder returns a RowFinder of segments.
func (b *Backup) NewRowFinder(segments []Segment) *RowFinder {
	return &RowFinder{backup: b, segments: segments, blocks: make([]*segmentBlocks, len(segments))}
}

// segmentBlocks locates the blocks of one segment, in key order, and caches the last that was read.
type segmentBlocks struct {
	ranges       []blockRange
	isPlaintext  bool
	cachedOffset int64
	cachedRows   []Row
}

type blockRange struct {
	firstKey, lastKey txn.Key
	offset            int64
}

// FindRow returns the shared row at key, or nil. It reads a whole segment when it first needs it.
func (f *RowFinder) FindRow(key txn.Key) (row.Row, error) {
	for i := range f.segments {
		s, err := f.loadSegment(i)
		if err != nil {
			return nil, err
		}
		index, _ := slices.BinarySearchFunc(s.ranges, key, func(r blockRange, key txn.Key) int { return bytes.Compare(r.lastKey, key) })
		if index == len(s.ranges) || bytes.Compare(key, s.ranges[index].firstKey) < 0 {
			continue
		}
		if err := s.loadBlock(f.backup, f.segments[i].Name, s.ranges[index].offset); err != nil {
			return nil, err
		}
		if index, isFound := slices.BinarySearchFunc(s.cachedRows, key, func(r Row, key txn.Key) int { return bytes.Compare(r.Key, key) }); isFound {
			return s.cachedRows[index].Row, nil
		}
	}
	return nil, nil
}

func (f *RowFinder) loadSegment(index int) (*segmentBlocks, error) {
	if s := f.blocks[index]; s != nil {
		return s, nil
	}
	s, b, name := &segmentBlocks{}, f.backup, f.segments[index].Name
	err := b.useFile(name, func(r *fileReader) error {
		return b.visitBlocks(r, name, func(offset int64, next *block) error {
			s.ranges = append(s.ranges, blockRange{bytes.Clone(next.rows[0].Key), bytes.Clone(next.rows[len(next.rows)-1].Key), offset})
			s.isPlaintext = r.isPlaintext
			return nil
		})
	})
	if err == nil {
		f.blocks[index] = s
	}
	return s, err
}

func (s *segmentBlocks) loadBlock(b *Backup, name string, offset int64) error {
	if s.cachedOffset == offset {
		return nil
	}
	return b.useFile(name, func(r *fileReader) error {
		r.offset, r.isPlaintext = offset, s.isPlaintext
		next, err := r.readBlock()
		if err == nil {
			s.cachedOffset, s.cachedRows = offset, next.rows
		}
		return err
	})
}
