package audit

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/recordkey"
)

// In a table, a sequence number and a kind follow each key, and one byte precedes each value.
const keyTrailerBytes, valuePrefixBytes = 8, 1

// partEdge is the first or last bytes of one part of a record, in the file at path.
type partEdge struct {
	path string
	data []byte
}

// partBoundaries collects the bytes on both sides of the boundaries between a record's parts, which may lie in different
// files. Both maps are indexed by the key of the part after the boundary.
type partBoundaries struct {
	edgeBytes     int
	before, after map[string][]partEdge
}

// addEntry takes an entry of the table at path.
func (b *partBoundaries) addEntry(path string, key, value []byte) {
	if len(key) < keyTrailerBytes || len(value) < valuePrefixBytes {
		return
	}
	key, value = key[:len(key)-keyTrailerBytes], value[valuePrefixBytes:]
	if nextKey := string(recordkey.FindNextPartKey(key)); nextKey != "" {
		length := min(len(value), b.edgeBytes)
		b.after[string(key)] = append(b.after[string(key)], partEdge{path, bytes.Clone(value[:length])})
		b.before[nextKey] = append(b.before[nextKey], partEdge{path, bytes.Clone(value[len(value)-length:])})
	}
}

// visitAll calls visit with the bytes around each boundary, and the path of the file in which they start.
func (b *partBoundaries) visitAll(visit func(path string, data []byte)) {
	for key, ends := range b.before {
		for _, end := range ends {
			for _, start := range b.after[key] {
				visit(end.path, slices.Concat(end.data, start.data))
			}
		}
	}
}
