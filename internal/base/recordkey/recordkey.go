// Package recordkey encodes the keys under which a store of rows keeps the parts of its named records.
package recordkey

import (
	"bytes"
	"encoding/binary"
)

// prefix starts each such key.
const prefix = "\xff"

// BuildPartKey returns the key of one part of a record. A record of format version 1 has only part 0, of any size.
func BuildPartKey(name string, index uint32) []byte {
	if index == 0 {
		return []byte(prefix + name)
	}
	return binary.BigEndian.AppendUint32([]byte(prefix+name+"\x00"), index)
}

// FindNextPartKey returns the key that follows that of a record's part, or nil if key is of no record.
func FindNextPartKey(key []byte) []byte {
	rest, isRecord := bytes.CutPrefix(key, []byte(prefix))
	switch name, index, hasIndex := bytes.Cut(rest, []byte{0}); {
	case isRecord && !hasIndex:
		return BuildPartKey(string(name), 1)
	case isRecord && len(index) == 4:
		return BuildPartKey(string(name), binary.BigEndian.Uint32(index)+1)
	}
	return nil
}
