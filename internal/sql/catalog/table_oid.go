package catalog

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// The range of Table.OID lies between the OIDs that package pgcatalog derives from relation IDs and from names.
const firstTableOID, endTableOID = 1 << 28, 1 << 30

// ComputeTableOID returns an OID for t, which is new or truncated, that no table of c has. Clients cache column names
// by OID, and a rollback frees a relation ID, so the OID is a hash of the definition, which includes CreatedAt.
func (c *Catalog) ComputeTableOID(t *Table) uint32 {
	for hash := xxhash.Sum64(encodeDefinition(t)); ; hash++ {
		oid := firstTableOID + uint32(hash%(endTableOID-firstTableOID))
		if !slices.ContainsFunc(c.sortedTables, func(other *Table) bool { return other.OID == oid }) {
			return oid
		}
	}
}
