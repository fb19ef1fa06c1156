package archive

import (
	"errors"
	"hash/crc32"
	"os"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Filter selects the rows whose values are erased.
type Filter struct {
	// ListSubjects returns the keys whose erasure reaches a row.
	ListSubjects func(*Row) ([]txn.Key, error)
	IsErased     func(subject txn.Key) bool
}

// IsRowErased reports whether found has personal values of an erased subject.
func (f Filter) IsRowErased(found *Row) (bool, error) {
	if !found.Row.HasReference() {
		return false, nil
	}
	subjects, err := f.ListSubjects(found)
	return slices.ContainsFunc(subjects, f.IsErased), err
}

// SegmentIndex locates the blocks of a segment that have values of a subject. Each element is a hash of the
// subject's key, followed by 32 bits of offset. It is in ascending order.
type SegmentIndex []uint64

func hashSubject(subject txn.Key) uint64 { return uint64(crc32.Checksum(subject, crcTable)) }

// PurgeSegment tests every row of the segment name, and durably removes the erased values.
func (b *Backup) PurgeSegment(name string, filter Filter) (index SegmentIndex, err error) {
	err = b.useFile(name, os.O_RDWR, func(file *os.File, r *fileReader) error {
		var dead []slot
		err := b.visitBlocks(r, name, func(offset int64, next *block) (err error) {
			dead, err = next.appendDeadSlots(dead, Filter{IsErased: filter.IsErased, ListSubjects: func(found *Row) ([]txn.Key, error) {
				subjects, err := filter.ListSubjects(found)
				for _, subject := range subjects {
					index = append(index, hashSubject(subject)<<32|uint64(offset))
				}
				return subjects, err
			}})
			return err
		})
		// The values before a corrupt block are purged all the same.
		return errors.Join(err, purgeSlots(file, dead))
	})
	slices.Sort(index)
	return slices.Clone(slices.Compact(index)), err
}

// PurgeSubjects is PurgeSegment for the blocks that have values of subjects.
func (b *Backup) PurgeSubjects(name string, index SegmentIndex, subjects []txn.Key, filter Filter) error {
	var offsets []int64
	for _, subject := range subjects {
		hash := hashSubject(subject)
		for i, _ := slices.BinarySearch(index, hash<<32); i < len(index) && index[i]>>32 == hash; i++ {
			offsets = append(offsets, int64(uint32(index[i])))
		}
	}
	if offsets == nil {
		return nil
	}
	slices.Sort(offsets)
	return b.useFile(name, os.O_RDWR, func(file *os.File, r *fileReader) error {
		var dead []slot
		for _, r.offset = range slices.Compact(offsets) {
			next, err := r.readBlock()
			if err == nil {
				dead, err = next.appendDeadSlots(dead, filter)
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
func (b *block) appendDeadSlots(dead []slot, filter Filter) (_ []slot, err error) {
	isErased := false
	for i, s := range b.slots {
		if i == 0 || s.rowIndex != b.slots[i-1].rowIndex {
			isErased, err = filter.IsRowErased(&b.rows[s.rowIndex])
		}
		if err != nil {
			return dead, err
		}
		if isErased || s.data[0] == slotPurged {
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
