package salvage

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// parentChecker finds the rows of one table that would violate a subject link, and so fail the load of their whole file.
type parentChecker struct {
	exporter *exporter
	links    []linkCache
}

// linkCache holds the loadable parent rows of the partition that was checked last.
type linkCache struct {
	key           catalog.ForeignKey
	parent        *table.Table
	parentChecker *parentChecker
	prefix        txn.Key
	isLoadable    map[string]bool
}

func (e *exporter) newParentChecker(t *catalog.Table) *parentChecker {
	c := &parentChecker{exporter: e}
	for _, key := range e.listSubjectLinks(t) {
		parent := e.catalog.GetTable(key.Parent)
		c.links = append(c.links, linkCache{key: key, parent: table.Open(e.catalog, parent), parentChecker: e.newParentChecker(parent)})
	}
	return c
}

// encodeColumns returns "" if one of the columns is NULL.
func encodeColumns(values []value.Value, ordinals []int) string {
	var encoded txn.Key
	for _, ordinal := range ordinals {
		if values[ordinal].IsNull() {
			return ""
		}
		encoded = values[ordinal].AppendKey(encoded)
	}
	return string(encoded)
}

// hasParents reports whether the load has every row that the row at key references through subject links.
func (c *parentChecker) hasParents(key txn.Key, values []value.Value) (bool, error) {
	for i := range c.links {
		link := &c.links[i]
		if prefix := append(txn.NewKey(key.GetHome(), link.key.Parent), key.PartitionValue()...); !bytes.Equal(prefix, link.prefix) {
			if err := link.loadPartition(c.exporter, prefix); err != nil {
				return false, err
			}
		}
		if referenced := encodeColumns(values, link.key.Columns); referenced != "" && !link.isLoadable[referenced] {
			return false, nil
		}
	}
	return true, nil
}

func (l *linkCache) loadPartition(e *exporter, prefix txn.Key) error {
	l.prefix, l.isLoadable = prefix, map[string]bool{}
	return e.scanRows(txn.NewPrefixSpan(prefix), func(found mergedRow) (err error) {
		values := l.parent.DecodeStored(e.topology.GetHomeName(prefix.GetHome()), table.Stored{Key: found.key, Row: found.row})
		l.isLoadable[encodeColumns(values, l.key.ParentColumns)], err = l.parentChecker.hasParents(found.key, values)
		return err
	})
}
