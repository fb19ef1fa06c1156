package value

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A chunk is small because one retained copy keeps all of it from being collected.
const (
	arenaChunkBytes = 512
	maxArenaCopy    = arenaChunkBytes / 4
)

// Arena packs short immutable byte strings, such as keys and references, into shared allocations. It
// never reuses memory, so its results may be retained. It must not receive a personal value, which
// would stay in memory for as long as its neighbours. The zero Arena is ready for use, and a nil
// *Arena allocates each string separately.
type Arena struct{ free []byte }

// allocateBytes returns an empty slice with exactly the given capacity.
func (a *Arena) allocateBytes(capacity int) []byte {
	if a == nil || capacity > maxArenaCopy {
		return make([]byte, 0, capacity)
	}
	if capacity > len(a.free) {
		a.free = make([]byte, arenaChunkBytes)
	}
	result := a.free[:0:capacity]
	a.free = a.free[capacity:]
	return result
}

// CopyBytes returns a copy of data without spare capacity.
func (a *Arena) CopyBytes(data []byte) []byte { return append(a.allocateBytes(len(data)), data...) }

// NewStoredReference is NewReference for field, one encoded row.TagReference field of the row at key.
func (a *Arena) NewStoredReference(field row.Row, key txn.Key, subject txn.RelationID) Value {
	encoded := field[1:]
	data := append(append(a.allocateBytes(len(encoded)+len(key)), encoded...), key...)
	return Value{kind: kindReference, data: viewString(data), number: int64(subject)}
}

// getString is codec.Reader.GetString with the copy in a.
func (a *Arena) getString(r *codec.Reader) string { return viewString(a.CopyBytes(r.GetBytes())) }
