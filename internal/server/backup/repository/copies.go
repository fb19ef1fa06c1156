package repository

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// An object is formatVersion in one byte, the payload, and a checksum of its name and those bytes.
const (
	formatVersion  = 4
	checksumLength = 8
)

// ErrCorrupt means that no copy of an object is intact.
var ErrCorrupt = errors.New("no copy is intact")

func computeChecksum(name string, content []byte) uint64 {
	return xxhash.Sum64String(name) ^ xxhash.Sum64(content)
}

func encodeObject(name string, payload []byte) []byte {
	content := append([]byte{formatVersion}, payload...)
	return binary.BigEndian.AppendUint64(content, computeChecksum(name, content))
}

func decodeObject(name string, data []byte) ([]byte, error) {
	length := len(data) - checksumLength
	if length < 1 || binary.BigEndian.Uint64(data[length:]) != computeChecksum(name, data[:length]) {
		return nil, fmt.Errorf("the repository's file %s is corrupt: %w", name, ErrCorrupt)
	} else if data[0] != formatVersion {
		return nil, fmt.Errorf("the repository's file %s has format version %d, and this release reads version %d", name, data[0], formatVersion)
	}
	return data[1:length], nil
}

// copies holds every object twice. Writers collide in the first copy, and the winner then writes the second. A read
// needs one copy, and a write needs both.
type copies [2]Store

// readObject returns the first intact payload of name. It fails with fs.ErrNotExist if no copy that exists has that name.
func (c copies) readObject(name string) ([]byte, error) {
	var failure, absence error
	for _, store := range c {
		data, err := store.Get(name)
		if err == nil {
			if data, err = decodeObject(name, data); err == nil {
				return data, nil
			}
		}
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrAbsent) {
			failure = err
		} else if absence == nil || errors.Is(err, fs.ErrNotExist) {
			absence = err
		}
	}
	if failure != nil {
		return nil, failure
	}
	return nil, absence
}

// listObjects returns the sorted union of directory in the copies that exist.
func (c copies) listObjects(directory string) ([]string, error) {
	first, firstErr := c[0].List(directory)
	second, secondErr := c[1].List(directory)
	if firstErr != nil && (secondErr != nil || !errors.Is(firstErr, ErrAbsent)) {
		return nil, firstErr
	}
	return slices.Compact(slices.Sorted(slices.Values(append(first, second...)))), ignoreError(secondErr, ErrAbsent)
}

// replicateObject gives payload, which one copy has under name, to each copy that lacks it or has it corrupt.
func (c copies) replicateObject(name string, payload []byte) error {
	expected := encodeObject(name, payload)
	for _, store := range c {
		data, err := store.Get(name)
		if err == nil && bytes.Equal(data, expected) {
			continue
		} else if err == nil {
			if _, err := decodeObject(name, data); !errors.Is(err, ErrCorrupt) {
				return fmt.Errorf("%w: %s", errCopiesDiffer, name)
			}
			err = store.Delete(path.Dir(name), []string{path.Base(name)})
		}
		if ignoreError(err, fs.ErrNotExist) != nil {
			return err
		}
		// A writer deletes a temporary name only once that copy has the object or a successor.
		if err := store.Create(name, expected); err != nil && !isCollision(err) {
			return err
		}
	}
	return nil
}

var errCopiesDiffer = errors.New("the two copies of the repository have different contents under one name")

// isCollision reports whether err, the result of Store.Create, means that another writer came first.
func isCollision(err error) bool {
	return errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist)
}

// deleteObjects removes from both copies the elements of directory that satisfy isObsolete.
func (c copies) deleteObjects(directory string, isObsolete func(element string) bool) error {
	for _, store := range c {
		elements, err := store.List(directory)
		if err == nil {
			err = store.Delete(directory, slices.DeleteFunc(elements, func(element string) bool { return !isObsolete(element) }))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
