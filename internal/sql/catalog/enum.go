package catalog

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// LookupEnumType returns the enum type, or the array of one, that clients name by oid.
func (c *Catalog) LookupEnumType(oid uint32) (value.Type, bool) {
	for _, typ := range [...]value.Type{{Kind: value.Enum, Modifier: int32(oid)}, {Kind: value.Array + value.Enum, Modifier: int32(oid) - 1}} {
		if c.FindEnum(typ) != nil {
			return typ, true
		}
	}
	return value.Type{}, false
}

// ConvertLabels converts labels, a text or an array of them, to the type of o, an EnumObject, or to its array.
func (o *Object) ConvertLabels(labels value.Value) (value.Value, error) {
	if labels.GetKind() == value.Array {
		return labels.MapElements(o.ConvertLabels)
	}
	if index := o.FindLabel(labels.GetText()); index >= 0 {
		return value.NewEnum(o.Labels[index].Text, o.Labels[index].SortKey), nil
	}
	return value.Null, sqlerr.New(sqlerr.InvalidTextRepresentation, `invalid input value for enum %s: "%s"`, o.Name, labels)
}
