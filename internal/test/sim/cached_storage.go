package sim

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/storage/rangecache"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

// With these sizes the few rows of a simulation take several pages, and do not all fit in the cache.
const rangeCacheBytes, rowPaddingBytes = 24 << 10, 400

// cachedStorage reads a node's storage through a range cache, as storage.Store does. It lasts until the node crashes.
type cachedStorage struct {
	*storagetest.Memory
	cache         *rangecache.Cache
	isReadingDisk bool
}

func newCachedStorage(memory *storagetest.Memory, isReadingDisk bool) cachedStorage {
	return cachedStorage{memory, rangecache.New(encodedRows{memory}, rangeCacheBytes), isReadingDisk}
}

func (c cachedStorage) IsReadingDisk() bool { return c.isReadingDisk }

func (c cachedStorage) Get(key txn.Key) (storage.Version, error) {
	value, err := c.cache.Get(key)
	return decodeVersion(value, true), err
}

func (c cachedStorage) GetShared(key txn.Key) (storage.Version, error) {
	value, err := c.cache.Get(key)
	return decodeVersion(value, false), err
}

func (c cachedStorage) Scan(span txn.Span, reverse, withPersonal bool, visit func(storage.KeyVersion) bool) error {
	return c.cache.Scan(span.Start, span.End, reverse, func(key, value []byte) (bool, error) {
		return visit(storage.KeyVersion{Key: bytes.Clone(key), Version: decodeVersion(value, withPersonal)}), nil
	})
}

func (c cachedStorage) updateCache(rows []storage.KeyVersion) {
	var batch lsm.Batch
	for _, index := range lsm.SortKeys(len(rows), func(index int) []byte { return rows[index].Key }) {
		batch.Set(rows[index].Key, encodeVersion(rows[index].Version))
	}
	c.cache.Apply(&batch)
}

// encodedRows is a node's storage as a rangecache.Source.
type encodedRows struct{ memory *storagetest.Memory }

func (e encodedRows) Get(key []byte) ([]byte, error) {
	version, err := e.memory.Get(key)
	return encodeVersion(version), err
}

func (e encodedRows) Scan(start, end []byte, isReverse bool, visit rangecache.Visitor) error {
	return e.memory.Scan(txn.Span{Start: start, End: end}, isReverse, true, func(stored storage.KeyVersion) bool {
		proceed, _ := visit(stored.Key, encodeVersion(stored.Version)) // no visitor in this file or in the cache fails
		return proceed
	})
}

// encodeVersion returns nil for an absent row.
func encodeVersion(version storage.Version) (w codec.Writer) {
	if version.Row == nil {
		return nil
	}
	version.Position.Encode(&w)
	w.PutBytes(version.Row)
	w.PutBytes(version.Personal)
	return append(w, make([]byte, rowPaddingBytes)...)
}

func decodeVersion(value []byte, withPersonal bool) (version storage.Version) {
	if value == nil {
		return version
	}
	r := codec.NewReader(slices.Clone(value[:len(value)-rowPaddingBytes]))
	version.Position, version.Row = txn.DecodePosition(&r), r.GetBytes()
	if withPersonal {
		version.Personal = r.GetBytes()
	}
	return version
}
