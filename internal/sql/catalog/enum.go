package catalog

import "github.com/domicile-db/domicile/internal/sql/value"

// LookupEnumType returns the enum type, or the array of one, that clients name by oid.
func (c *Catalog) LookupEnumType(oid uint32) (value.Type, bool) {
	for _, typ := range [...]value.Type{{Kind: value.Enum, Modifier: int32(oid)}, {Kind: value.Array + value.Enum, Modifier: int32(oid) - 1}} {
		if c.FindEnum(typ) != nil {
			return typ, true
		}
	}
	return value.Type{}, false
}
