package pgcatalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// arrayInputOID is the OID of array_in. Drivers recognize an array type by this input function.
const (
	arrayInputOID  = 750
	arrayInputName = "array_in"
	// firstOperatorClassOID plus a kind is the OID of its operator class.
	firstOperatorClassOID = 10000
)

// listTypes returns the types that clients see.
func (s *snapshot) listTypes() (types []value.Type) {
	for kind := range value.Kind(value.KindCount) {
		if kind.IsValid() && getVisibleType(value.NewType(kind)).Kind == kind && !kind.HasEnum() && (!kind.IsSinceVersion4() || !s.version.IsBeforeVersion4) {
			types = append(types, value.NewType(kind))
		}
	}
	for _, enum := range s.catalog.ListObjects(catalog.EnumObject) {
		types = append(types, enum.GetType(), getResult(value.NewArrayType(enum.GetType())))
	}
	return types
}

// lookupOID is value.LookupOID for the types of listTypes.
func (s *snapshot) lookupOID(oid uint32) (value.Type, bool) {
	if typ, isBuiltin := value.LookupOID(oid); isBuiltin {
		return typ, !typ.Kind.IsSinceVersion4() || !s.version.IsBeforeVersion4
	}
	return s.catalog.LookupEnumType(oid)
}

// getTypeName returns the schema and the name of typ in pg_type.
func (s *snapshot) getTypeName(typ value.Type) (schema, name string) {
	switch enum := s.catalog.FindEnum(typ); {
	case enum == nil:
		return CatalogSchema, getVisibleType(typ).Kind.GetName()
	case typ.Kind.IsArray():
		return enum.Schema, "_" + enum.Name
	default:
		return enum.Schema, enum.Name
	}
}

// getVisibleType returns typ as clients see it.
func getVisibleType(typ value.Type) value.Type {
	if typ.Kind.HasEnum() {
		return typ.GetBase()
	}
	visible, _ := value.LookupOID(typ.OID())
	visible.Modifier = typ.Modifier
	return visible
}

func listTypeRows(s *snapshot) (rows []fields) {
	for _, typ := range s.listTypes() {
		schema, name := s.getTypeName(typ)
		row := fields{
			"oid": typ.OID(), "typname": name, "typnamespace": s.schemaOIDs[schema], "typlen": typ.GetSize(), "typbyval": isPassedByValue(typ), "typtype": "b",
			"typcategory": getCategory(typ.Kind), "typstorage": getStorage(typ), "typcollation": getCollation(typ),
		}
		if row["typcategory"] == "P" || typ.Kind == value.Unknown {
			row["typtype"] = "p"
		} else if typ.Kind == value.Enum {
			row["typtype"] = "e"
		}
		if array, err := value.NewArrayType(typ); err == nil {
			row["typarray"] = array.OID()
		}
		if typ.Kind.IsArray() {
			row["typelem"] = typ.GetElement().OID()
		} else if typ.Kind == value.Name {
			row["typelem"] = value.NewType(value.InternalChar).OID()
		}
		if rows = append(rows, row); typ.Kind > value.Array {
			row["typinput"] = value.NewOIDAlias(arrayInputOID, arrayInputName)
		}
	}
	return rows
}

var categories = map[value.Kind]string{
	value.Unknown: "X", value.Void: "P", value.Record: "P", value.Array + value.Record: "P", value.Bool: "B", value.InternalChar: "Z", value.OID: "N",
	value.Date: "D", value.Timestamp: "D", value.Timestamptz: "D", value.Interval: "T", value.Time: "D", value.Inet: "I", value.CIDR: "I", value.Enum: "E",
}

// getCategory returns pg_type.typcategory.
func getCategory(kind value.Kind) string {
	switch {
	case categories[kind] != "":
		return categories[kind]
	case kind.IsArray():
		return "A"
	case kind.IsNumber() || kind.IsOIDAlias():
		return "N"
	case kind.IsText():
		return "S"
	}
	return "U"
}

func isPassedByValue(typ value.Type) bool { return typ.GetSize() > 0 && typ.GetSize() <= 8 }

// getStorage returns PostgreSQL's default storage mode for typ, which has no effect here.
func getStorage(typ value.Type) string {
	switch {
	case typ.Kind == value.Numeric:
		return "m"
	case typ.GetSize() == -1 && typ.Kind != value.Int2Vector && typ.Kind != value.OIDVector:
		return "x"
	}
	return "p"
}

func getCollation(typ value.Type) uint32 {
	if typ.Kind.IsArray() {
		typ = typ.GetElement()
	}
	if getCategory(typ.Kind) == "S" {
		return defaultCollationOID
	}
	return 0
}

// getOperatorClassOID takes "" for the default class of typ.
func getOperatorClassOID(name string, typ value.Type) uint32 {
	if name != "" {
		return firstOperatorClassOID + value.KindCount + uint32(slices.Index(catalog.PatternOperatorClasses, name))
	}
	return firstOperatorClassOID + uint32(getVisibleType(typ).Kind)
}

func listOperatorClassRows(s *snapshot) (rows []fields) {
	for _, name := range catalog.PatternOperatorClasses {
		if text := value.NewType(value.Text); !s.version.IsBeforeVersion4 {
			rows = append(rows, fields{"oid": getOperatorClassOID(name, text), "opcname": name, "opcintype": text.OID(), "opcdefault": false})
		}
	}
	if enum := value.NewType(value.Enum); !s.version.IsBeforeVersion4 {
		rows = append(rows, fields{"oid": getOperatorClassOID("", enum), "opcname": "enum_ops", "opcintype": enum.OID()})
	}
	for _, typ := range s.listTypes() {
		if typ.Kind.IsIndexable() && typ.Kind != value.Enum {
			rows = append(rows, fields{"oid": getOperatorClassOID("", typ), "opcname": typ.Kind.GetName() + "_ops", "opcintype": typ.OID()})
		}
	}
	return rows
}

// formatType returns the SQL name of typ as clients see it.
func formatType(c *catalog.Catalog, typ value.Type) string {
	switch enum := c.FindEnum(typ); {
	case enum == nil:
		return getVisibleType(typ).String()
	case typ.Kind.IsArray():
		return formatName(enum.Schema, enum.Name) + "[]"
	default:
		return formatName(enum.Schema, enum.Name)
	}
}
