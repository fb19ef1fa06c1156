package pgcatalog

import (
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
func listTypes() (types []value.Type) {
	for kind := range value.Kind(value.KindCount) {
		if kind.IsValid() && getVisibleType(value.NewType(kind)).Kind == kind {
			types = append(types, value.NewType(kind))
		}
	}
	return types
}

// getVisibleType returns typ as clients see it.
func getVisibleType(typ value.Type) value.Type {
	visible, _ := value.LookupOID(typ.OID())
	visible.Modifier = typ.Modifier
	return visible
}

func listTypeRows(*snapshot) (rows []fields) {
	for _, typ := range listTypes() {
		row := fields{
			"oid": typ.OID(), "typname": typ.Kind.GetName(), "typlen": typ.GetSize(), "typbyval": isPassedByValue(typ), "typtype": "b",
			"typcategory": getCategory(typ.Kind), "typstorage": getStorage(typ), "typcollation": getCollation(typ),
		}
		if row["typcategory"] == "P" || typ.Kind == value.Unknown {
			row["typtype"] = "p"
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
	value.Date: "D", value.Timestamp: "D", value.Timestamptz: "D", value.Interval: "T",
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

func getOperatorClassOID(typ value.Type) uint32 {
	return firstOperatorClassOID + uint32(getVisibleType(typ).Kind)
}

func listOperatorClassRows(*snapshot) (rows []fields) {
	for _, typ := range listTypes() {
		if typ.Kind.IsIndexable() {
			rows = append(rows, fields{"oid": getOperatorClassOID(typ), "opcname": typ.Kind.GetName() + "_ops", "opcintype": typ.OID()})
		}
	}
	return rows
}

// formatType returns the SQL name of typ as clients see it.
func formatType(typ value.Type) string { return getVisibleType(typ).String() }
