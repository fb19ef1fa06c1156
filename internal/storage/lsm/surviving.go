package lsm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// This file reads stores that may be damaged, and changes none of their files.

// maxDamageProbeCount bounds the ranges that one call of findDamagedRanges reads.
const maxDamageProbeCount = 2048

// unlockedFS spares a read-only store the creation of its lock file.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// OpenSurviving opens the store in directory for reading, even if tables are missing. No process may have it open.
func OpenSurviving(fs vfs.FS, directory string, formatVersion int) (*Store, error) {
	s := &Store{logger: newPebbleLogger(slog.New(slog.DiscardHandler))}
	s.options = newPebbleOptions(Options{FS: unlockedFS{fs}}, s.logger)
	s.options.ReadOnly, s.options.DisableConsistencyCheck = true, true
	err := s.logger.runUnlessFailed(func() (err error) {
		s.database, err = pebble.Open(directory, s.options)
		return err
	})
	if err != nil {
		close(s.logger.released)
		return nil, err
	}
	stored, _ := s.GetRecord(formatRecord) // its block may be damaged
	if version, _ := strconv.Atoi(string(stored)); version > formatVersion {
		return nil, errors.Join(fmt.Errorf("%w: format version is %d, expected at most %d", ErrFormatVersion, version, formatVersion), s.Close())
	}
	return s, nil
}

// Range is the keys from Start up to but excluding End.
type Range struct{ Start, End []byte }

type scanFunc = func(start, end []byte, reverse bool, visit func(key, value []byte) (bool, error)) error

// FindDamagedRanges returns ascending, disjoint parts of whole, outside which Scan succeeds.
func (s *Store) FindDamagedRanges(whole Range) []Range { return findDamagedRanges(s.Scan, whole) }

// findDamagedRanges reads a range from both ends until it fails, and bisects what remains.
func findDamagedRanges(scan scanFunc, whole Range) (damaged []Range) {
	queue := []Range{whole}
	for probeCount := 0; len(queue) > 0 && probeCount < maxDamageProbeCount; probeCount++ {
		unread := queue[0]
		queue = queue[1:]
		// A scan through the last key that was read may need the next block, so that key stays in the range.
		firstError := scan(unread.Start, unread.End, false, func(key, _ []byte) (bool, error) {
			unread.Start = bytes.Clone(key)
			return true, nil
		})
		if firstError == nil {
			continue
		}
		lastError := scan(unread.Start, unread.End, true, func(key, _ []byte) (bool, error) {
			if !bytes.Equal(key, unread.Start) {
				unread.End = bytes.Clone(key)
			}
			return true, nil
		})
		// An error names its block, so equal errors leave no other block of its table between them.
		if middle := findMiddleKey(unread); middle != nil && fmt.Sprint(firstError) != fmt.Sprint(lastError) {
			queue = append(queue, Range{unread.Start, middle}, Range{middle, unread.End})
		} else {
			damaged = append(damaged, trimEmptyEnds(scan, unread))
		}
	}
	queue = append(queue, damaged...)
	slices.SortFunc(queue, func(a, b Range) int { return bytes.Compare(a.Start, b.Start) })
	damaged = nil
	for _, r := range queue {
		if last := len(damaged) - 1; last >= 0 && bytes.Equal(damaged[last].End, r.Start) {
			damaged[last].End = r.End
		} else {
			damaged = append(damaged, r)
		}
	}
	return damaged
}

// trimEmptyEnds removes from damaged, by binary search, the parts at either end that scan finds to be empty.
func trimEmptyEnds(scan scanFunc, damaged Range) Range {
	for _, isEnd := range [...]bool{false, true} {
		for window := damaged; findMiddleKey(window) != nil; {
			middle := findMiddleKey(window)
			probed, rest := Range{damaged.Start, middle}, Range{middle, damaged.End}
			if isEnd {
				probed, rest = rest, probed
			}
			isReadable := scan(probed.Start, probed.End, false, func(_, _ []byte) (bool, error) { return true, nil }) == nil
			if isReadable {
				damaged = rest
			}
			if isReadable == isEnd {
				window.End = middle
			} else {
				window.Start = middle
			}
		}
	}
	return damaged
}

// findMiddleKey returns a key strictly inside r that is no longer than its bounds, or nil.
func findMiddleKey(r Range) []byte {
	length, sum := max(len(r.Start), len(r.End)), new(big.Int)
	for _, bound := range [...][]byte{r.Start, r.End} {
		number := new(big.Int).SetBytes(bound)
		sum.Add(sum, number.Lsh(number, uint(8*(length-len(bound)))))
	}
	middle := bytes.TrimRight(sum.Rsh(sum, 1).FillBytes(make([]byte, length)), "\x00")
	if bytes.Compare(r.Start, middle) >= 0 || bytes.Compare(middle, r.End) >= 0 {
		return nil
	}
	return middle
}

// ScanSurvivingTable calls visit for the entries and record parts in the readable blocks of the table at path, whether or not a
// manifest lists it. value is nil for a deletion. visit may retain its arguments.
func ScanSurvivingTable(fs vfs.FS, path string, visit func(key, value []byte)) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, newPebbleOptions(Options{FS: fs}, newPebbleLogger(slog.New(slog.DiscardHandler))).MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	scan := func(start, end []byte, reverse bool, visit func(key, value []byte) (bool, error)) error {
		return scanTable(reader, Range{start, end}, reverse, visit)
	}
	whole, lastKey := Range{[]byte{0}, []byte{0xFF, 0xFF}}, []byte(nil)
	starts := [][]byte{whole.Start}
	for _, damaged := range findDamagedRanges(scan, whole) {
		starts = append(starts, damaged.End)
	}
	for _, start := range starts {
		// Each scan ends at the next damage. The first version of a key is its newest.
		_ = scan(start, whole.End, false, func(key, value []byte) (bool, error) {
			if bytes.Compare(key, lastKey) > 0 {
				lastKey = bytes.Clone(key)
				visit(lastKey, append([]byte(nil), value...))
			}
			return true, nil
		})
	}
	return reader.Close()
}

func scanTable(reader *sstable.Reader, r Range, reverse bool, visit func(key, value []byte) (bool, error)) error {
	iterator, err := reader.NewIter(sstable.NoTransforms, r.Start, r.End, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	entry, advance := iterator.SeekGE(r.Start, 0), iterator.Next
	if reverse {
		entry, advance = iterator.SeekLT(r.End, 0), iterator.Prev
	}
	for ; entry != nil && err == nil; entry = advance() {
		var value []byte
		if value, _, err = entry.Value(nil); err == nil {
			_, err = visit(entry.K.UserKey, value)
		}
	}
	return errors.Join(err, iterator.Close())
}
