package personal

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// windowBytes is the most that a Scanner reads at once. Copying it costs less than a second system call.
const windowBytes = 2 << 10

// Scanner reads the entries of consecutive rows. A checkpoint allocates slots in key order, so those are
// often adjacent, and one read of the file serves several rows.
type Scanner struct {
	store     *Store
	isReverse bool
	// window is a copy of the slots of file from firstSlot on.
	window    []byte
	file      uint32
	firstSlot uint32
	slotBytes int
	buffer    [windowBytes]byte
}

var scanners = sync.Pool{New: func() any { return &Scanner{} }}

// OpenScanner returns a Scanner for rows in key order or its reverse. The caller must close it.
func (s *Store) OpenScanner(isReverse bool) *Scanner {
	scanner := scanners.Get().(*Scanner)
	scanner.store, scanner.isReverse = s, isReverse
	return scanner
}

// Close zeroes the values that s has read, and releases it.
func (s *Scanner) Close() {
	*s = Scanner{}
	scanners.Put(s)
}

// Get is Store.Get for a locator that is not zero.
func (s *Scanner) Get(key txn.Key, locator Locator) (Values, error) {
	if !s.store.hasEntry(locator) {
		return nil, nil
	}
	if s.findSlot(locator) == nil {
		err := s.store.useFile(locator.file, func(f *slotFile) error { return s.readWindow(f, locator.slot) })
		if err != nil {
			return nil, err
		}
	}
	if contents := decodeSlot(decryptSlot(s.store.cipher, s.findSlot(locator)), key, locator.generation); contents != nil {
		return slices.Clone(contents), nil
	}
	// The slot is larger than a window, or was written after the window was read.
	return s.store.Get(key, locator)
}

// findSlot returns the slot at locator, or nil if it is outside the window.
func (s *Scanner) findSlot(locator Locator) []byte {
	offset := (int(locator.slot) - int(s.firstSlot)) * s.slotBytes
	if locator.file != s.file || offset < 0 || offset+s.slotBytes > len(s.window) {
		return nil
	}
	return s.window[offset:][:s.slotBytes]
}

// readWindow reads slot and those that follow it in the direction of the scan. It stays within the file system
// blocks of slot, so it causes no further disk read.
func (s *Scanner) readWindow(f *slotFile, slot uint32) error {
	const blockBytes = 4 << 10
	s.window, s.file, s.firstSlot, s.slotBytes = nil, f.number, slot, f.getStoredSlotBytes()
	if s.slotBytes > windowBytes {
		return nil
	}
	spareBytes := -f.getOffset(slot+1) & (blockBytes - 1)
	if s.isReverse {
		spareBytes = f.getOffset(slot) % blockBytes
	}
	extraCount := min(int(spareBytes), windowBytes-s.slotBytes) / s.slotBytes
	if s.isReverse {
		s.firstSlot -= uint32(extraCount)
	}
	length, err := f.handle.ReadAt(s.buffer[:(1+extraCount)*s.slotBytes], f.getOffset(s.firstSlot))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	s.window = s.buffer[:length]
	return nil
}
