package archive

import (
	"bytes"
	"os"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// DeathTest reports whether the value of reference in the row at key must be purged.
type DeathTest func(key txn.Key, reference txn.Reference) (bool, error)

// SegmentIndex locates the blocks of a segment that have personal values, in key order.
type SegmentIndex []blockLocation

type blockLocation struct {
	firstKey, lastKey txn.Key
	offset            int64
}

// PurgeSegment tests every value of the segment name, and durably removes the dead ones.
func (b *Backup) PurgeSegment(name string, isDead DeathTest) (index SegmentIndex, err error) {
	err = b.useFile(name, os.O_RDWR, func(file *os.File, r *fileReader) error {
		if _, err := b.readSegmentStart(r, name); err != nil {
			return err
		}
		var dead []slot
		for {
			offset := r.offset
			next, err := r.readBlock()
			if err == nil {
				dead, err = next.appendDeadSlots(dead, isDead)
			}
			if err != nil || len(next.rows) == 0 {
				// The values before a corrupt block are purged all the same.
				if purgeErr := purgeSlots(file, dead); err == nil {
					err = purgeErr
				}
				return err
			}
			if len(next.slots) > 0 {
				index = append(index, blockLocation{bytes.Clone(next.rows[0].Key), bytes.Clone(next.rows[len(next.rows)-1].Key), offset})
			}
		}
	})
	return index, err
}

func findKey(keys []txn.Key, key txn.Key) (int, bool) {
	return slices.BinarySearchFunc(keys, key, func(a, b txn.Key) int { return bytes.Compare(a, b) })
}

// PurgeKeys is PurgeSegment for the rows at keys, which are in order. It reads only their blocks.
func (b *Backup) PurgeKeys(name string, index SegmentIndex, keys []txn.Key, isDead DeathTest) error {
	var offsets []int64
	for i := 0; i < len(index) && len(keys) > 0; i++ {
		if first, _ := findKey(keys, index[i].firstKey); first < len(keys) && bytes.Compare(keys[first], index[i].lastKey) <= 0 {
			offsets = append(offsets, index[i].offset)
		}
	}
	if offsets == nil {
		return nil
	}
	isListedAndDead := func(key txn.Key, reference txn.Reference) (bool, error) {
		if _, isListed := findKey(keys, key); !isListed {
			return false, nil
		}
		return isDead(key, reference)
	}
	return b.useFile(name, os.O_RDWR, func(file *os.File, r *fileReader) error {
		var dead []slot
		for _, r.offset = range offsets {
			next, err := r.readBlock()
			if err == nil {
				dead, err = next.appendDeadSlots(dead, isListedAndDead)
			}
			if err != nil {
				return err
			}
		}
		return purgeSlots(file, dead)
	})
}

// appendDeadSlots includes the slots that are marked as purged. Their purge may have been interrupted, or its
// sync may have failed, which leaves the zeros only in the page cache.
func (b *block) appendDeadSlots(dead []slot, isDead DeathTest) ([]slot, error) {
	for _, s := range b.slots {
		needsPurge := s.data[0] == slotPurged
		if !needsPurge {
			var err error
			if needsPurge, err = isDead(b.rows[s.rowIndex].Key, s.reference); err != nil {
				return dead, err
			}
		}
		if needsPurge {
			dead = append(dead, s)
		}
	}
	return dead, nil
}

// purgeSlots may run on several nodes at once, since all write the same bytes.
func purgeSlots(file *os.File, dead []slot) error {
	if len(dead) == 0 {
		return nil
	}
	for _, s := range dead {
		if _, err := file.WriteAt([]byte{slotPurged}, s.offset); err != nil {
			return err
		}
	}
	if err := file.Sync(); err != nil {
		return err
	}
	for _, s := range dead {
		if _, err := file.WriteAt(make([]byte, len(s.data)-1), s.offset+1); err != nil {
			return err
		}
	}
	return file.Sync()
}
