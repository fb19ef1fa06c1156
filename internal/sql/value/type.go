package value

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// Kind is a type without its modifier. The numbers are part of the disk and log formats.
type Kind uint8

// Kinds. Unknown is the type of an untyped literal or parameter, whose value is text or NULL.
// Region is a domain over Text.
const (
	Unknown Kind = iota
	Void
	Bool
	Int2
	Int4
	Int8
	Numeric
	Float4
	Float8
	Text
	Varchar
	Char
	Region
	Bytea
	UUID
	Date
	Timestamp
	Timestamptz
	Interval
	JSONB
	Record
	OID
	Name
	// InternalChar is "char".
	InternalChar
	Int2Vector
	OIDVector
	RegClass
	RegType
	RegProc
	RegProcedure
	RegNamespace
	RegRole
	JSON
	Time
	Inet
	CIDR
	// Enum is the kind of all enum types, whose Modifier is their OID.
	Enum
	PgLSN
	XID8

	// Array plus a kind is the kind of its arrays. Array itself is the representation of all of them.
	Array Kind = 0x40
	// KindCount is above all kinds. Not every lower number is one.
	KindCount = 0x7F
)

type kindDescription struct {
	name, sqlName string
	oid, arrayOID uint32
	size          int16
	canBePersonal bool
}

// kindTable mirrors pg_type.
var kindTable = addArrayKinds([KindCount]kindDescription{
	Unknown:      {"unknown", "unknown", 705, 0, -2, false},
	Void:         {"void", "void", 2278, 0, 4, false},
	Bool:         {"bool", "boolean", 16, 1000, 1, false},
	Int2:         {"int2", "smallint", 21, 1005, 2, false},
	Int4:         {"int4", "integer", 23, 1007, 4, false},
	Int8:         {"int8", "bigint", 20, 1016, 8, true},
	Numeric:      {"numeric", "numeric", 1700, 1231, -1, true},
	Float4:       {"float4", "real", 700, 1021, 4, false},
	Float8:       {"float8", "double precision", 701, 1022, 8, true},
	Text:         {"text", "text", 25, 1009, -1, true},
	Varchar:      {"varchar", "character varying", 1043, 1015, -1, false},
	Char:         {"bpchar", "character", 1042, 1014, -1, false},
	Region:       {"region", "region", 25, 1009, -1, false},
	Bytea:        {"bytea", "bytea", 17, 1001, -1, true},
	UUID:         {"uuid", "uuid", 2950, 2951, 16, true},
	Date:         {"date", "date", 1082, 1182, 4, true},
	Timestamp:    {"timestamp", "timestamp without time zone", 1114, 1115, 8, false},
	Timestamptz:  {"timestamptz", "timestamp with time zone", 1184, 1185, 8, true},
	Interval:     {"interval", "interval", 1186, 1187, 16, false},
	JSONB:        {"jsonb", "jsonb", 3802, 3807, -1, true},
	Record:       {"record", "record", 2249, 2287, -1, false},
	OID:          {"oid", "oid", 26, 1028, 4, false},
	Name:         {"name", "name", 19, 1003, MaxNameLength + 1, false},
	InternalChar: {"char", `"char"`, 18, 1002, 1, false},
	Int2Vector:   {"int2vector", "int2vector", 22, 0, -1, false},
	OIDVector:    {"oidvector", "oidvector", 30, 0, -1, false},
	RegClass:     {"regclass", "regclass", 2205, 2210, 4, false},
	RegType:      {"regtype", "regtype", 2206, 2211, 4, false},
	RegProc:      {"regproc", "regproc", 24, 1008, 4, false},
	RegProcedure: {"regprocedure", "regprocedure", 2202, 2207, 4, false},
	RegNamespace: {"regnamespace", "regnamespace", 4089, 4090, 4, false},
	RegRole:      {"regrole", "regrole", 4096, 4097, 4, false},
	JSON:         {"json", "json", 114, 199, -1, false},
	Time:         {"time", "time without time zone", 1083, 1183, 8, false},
	Inet:         {"inet", "inet", 869, 1041, -1, false},
	CIDR:         {"cidr", "cidr", 650, 651, -1, false},
	Enum:         {"anyenum", "enum", 3500, 2277, 4, false},
	PgLSN:        {"pg_lsn", "pg_lsn", 3220, 3221, 8, false},
	XID8:         {"xid8", "xid8", 5069, 271, 8, false},
})

func addArrayKinds(table [KindCount]kindDescription) *[KindCount]kindDescription {
	for kind, element := range table[:Array] {
		if element.arrayOID != 0 {
			table[Array+Kind(kind)] = kindDescription{name: "_" + element.name, sqlName: element.sqlName + "[]", oid: element.arrayOID, size: -1}
		}
	}
	return &table
}

// IsValid reports whether k is the kind of a type.
func (k Kind) IsValid() bool { return k < KindCount && kindTable[k].oid != 0 }

// unsupportedTypeNames are PostgreSQL types that get 0A000 instead of 42704.
var unsupportedTypeNames = strings.Fields(`anyenum timetz jsonpath xml money bit varbit macaddr
	macaddr8 point line lseg box path polygon circle tsvector tsquery
	int4range int8range numrange tsrange tstzrange daterange refcursor trigger anyelement anyarray
	serial serial2 serial4 serial8 smallserial bigserial`)

// String returns the SQL standard name, as in error messages: "bigint".
func (k Kind) String() string { return kindTable[k].sqlName }

// GetName returns the name in pg_type, which also names the result column of a cast: "int8".
func (k Kind) GetName() string { return kindTable[k].name }

// IsInteger reports whether k is Int2, Int4 or Int8.
func (k Kind) IsInteger() bool { return k >= Int2 && k <= Int8 }

// IsFloat reports whether k is Float4 or Float8.
func (k Kind) IsFloat() bool { return k == Float4 || k == Float8 }

// IsNumber reports whether k is an integer kind, Numeric or a float kind.
func (k Kind) IsNumber() bool { return k >= Int2 && k <= Float8 }

// IsText reports whether k is Text, Varchar, Char, Region, Name or InternalChar.
func (k Kind) IsText() bool { return k >= Text && k <= Region || k == Name || k == InternalChar }

// IsIndexable reports whether a column of kind k may be in a primary key or an index.
func (k Kind) IsIndexable() bool { return k >= Bool && k <= Interval || k >= Time && k <= Enum }

// IsSinceVersion4 reports whether k, or its element, is unknown to programs before version 4.
func (k Kind) IsSinceVersion4() bool { return k&^Array >= Time }

// HasEnum reports whether k is Enum or its array.
func (k Kind) HasEnum() bool { return k&^Array == Enum }

// Type is the static type of a column or an expression. Types are comparable.
type Type struct {
	Kind Kind
	// Modifier is PostgreSQL's typmod plus one, so that zero means no modifier.
	Modifier   int32
	IsPersonal bool
}

// NewType returns the shared type of kind, without a modifier.
func NewType(kind Kind) Type { return Type{Kind: kind} }

// GetBase returns t without IsPersonal.
func (t Type) GetBase() Type { return Type{Kind: t.Kind, Modifier: t.Modifier} }

// RemoveModifier returns the base of t without a length or a precision. It keeps the identity of an enum.
func (t Type) RemoveModifier() Type {
	if t.Kind.HasEnum() {
		return t.GetBase()
	}
	return NewType(t.Kind)
}

// IsOtherEnum reports whether t and other are two enum types, or the arrays of two.
func (t Type) IsOtherEnum(other Type) bool {
	return t.Kind.HasEnum() && t.Kind == other.Kind && t.Modifier != other.Modifier
}

// GetArgumentType returns the type of the value that a client gives a parameter of type t. That is text for an enum and its
// array, whose labels only a catalog can resolve.
func (t Type) GetArgumentType() Type {
	if t.Kind.HasEnum() {
		return Type{Kind: Text, IsPersonal: t.IsPersonal}
	}
	return t
}

// OID returns the type OID that clients see. That of an enum's array follows the enum's.
func (t Type) OID() uint32 {
	if t.Kind.HasEnum() && t.Modifier != 0 {
		return uint32(t.Modifier) + uint32(t.Kind/Array)
	}
	return kindTable[t.Kind].oid
}

// GetSize returns the type size for RowDescription; it is negative for a variable-length type.
func (t Type) GetSize() int16 { return kindTable[t.Kind].size }

// GetTypmod returns the type modifier for RowDescription, or -1.
func (t Type) GetTypmod() int32 {
	if t.Kind.HasEnum() {
		return -1
	}
	return t.Modifier - 1
}

// String returns t as SQL, with its modifier: "character varying(10)", "personal.text".
func (t Type) String() string {
	if t.IsPersonal {
		return "personal." + t.Kind.GetName()
	}
	if t.Modifier == 0 {
		return t.Kind.String()
	}
	if t.Kind.IsArray() {
		return t.GetElement().String() + "[]"
	}
	switch t.Kind {
	case Varchar, Char:
		return fmt.Sprintf("%s(%d)", t.Kind, t.GetLength())
	case Numeric:
		precision, scale := t.GetPrecisionAndScale()
		return fmt.Sprintf("numeric(%d,%d)", precision, scale)
	case Timestamp, Timestamptz, Time:
		return strings.Replace(t.Kind.String(), " ", "("+strconv.Itoa(int(t.GetTypmod()))+") ", 1)
	}
	return t.Kind.String()
}

// FormatDeclaration is String with the fields and the precision of an interval, which a column definition needs.
func (t Type) FormatDeclaration() string {
	if rest, isInterval := strings.CutPrefix(t.String(), "interval"); isInterval {
		return "interval" + t.formatIntervalQualifier() + rest
	}
	return t.String()
}

// Encode appends t.
func (t Type) Encode(w *codec.Writer) {
	w.PutByte(byte(t.Kind))
	w.PutInt(int64(t.Modifier))
	w.PutBool(t.IsPersonal)
}

// DecodeType consumes a Type.
func DecodeType(r *codec.Reader) Type {
	t := Type{Kind: Kind(r.GetByte()), Modifier: int32(r.GetInt()), IsPersonal: r.GetBool()}
	if !t.Kind.IsValid() {
		r.Fail()
		return Type{}
	}
	return t
}

// LookupOID returns the type that a client names by oid. OID 0 is Unknown.
func LookupOID(oid uint32) (Type, bool) {
	for kind := range kindTable {
		if kindTable[kind].oid == oid && !Kind(kind).HasEnum() || oid == 0 {
			return NewType(Kind(kind)), true
		}
	}
	return Type{}, false
}

// LookupType resolves the Names and Typmods of a parsed type name, such as ["pg_catalog", "int8"],
// ["personal", "text"] or ["region"].
func LookupType(names []string, modifiers []int32) (Type, error) {
	schema, name := "", strings.Join(names, ".")
	if len(names) == 2 {
		schema, name = names[0], names[1]
	}
	for index, entry := range kindTable {
		if entry.name != name || entry.oid == 0 || Kind(index).HasEnum() {
			continue
		}
		kind := Kind(index)
		if schema == "personal" && entry.canBePersonal {
			if len(modifiers) > 0 {
				return Type{}, sqlerr.New(sqlerr.SyntaxError, `type modifier is not allowed for type "personal.%s"`, name)
			}
			return Type{Kind: kind, IsPersonal: true}, nil
		}
		if schema == "" || schema == "pg_catalog" && kind != Region || schema == "public" && kind == Region {
			modifier, err := encodeModifier(kind, modifiers)
			return Type{Kind: kind, Modifier: modifier}, err
		}
	}
	if (schema == "" || schema == "pg_catalog") && slices.Contains(unsupportedTypeNames, name) {
		return Type{}, sqlerr.NewUnsupported("type %s", name)
	}
	return Type{}, sqlerr.New(sqlerr.UndefinedObject, `type "%s" does not exist`, strings.Join(names, "."))
}
