package pgcatalog

import (
	"cmp"
	"regexp"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const invalidName sqlerr.Code = "42602"

// ConvertToAlias converts v, which is a name, an OID or NULL, to a value of kind, which IsOIDAlias.
func ConvertToAlias(c *eval.Context, kind value.Kind, v value.Value) (value.Value, error) {
	s, err := loadSnapshot(c)
	if err != nil || v.IsNull() {
		return value.Null, err
	}
	oid := uint32(v.GetInt())
	if v.GetKind() == value.Text {
		if number, numberErr := value.ParseText(value.NewType(value.OID), v.GetText(), nil); numberErr == nil {
			oid = uint32(number.GetInt())
		} else if oid, err = s.findOID(kind, v.GetText()); err != nil {
			return value.Null, err
		}
	}
	return value.NewOIDAlias(oid, s.formatAlias(kind, oid)), nil
}

// DescribeType returns typ as a regtype.
func DescribeType(c *catalog.Catalog, typ value.Type) value.Value {
	return value.NewOIDAlias(typ.OID(), formatType(c, typ.RemoveModifier()))
}

// formatAlias returns "" if no object of that kind has oid.
func (s *snapshot) formatAlias(kind value.Kind, oid uint32) string {
	c, r, role := getObject[class](s, oid), getObject[routine](s, oid), getObject[catalog.Role](s, oid)
	switch typ, isType := s.lookupOID(oid); {
	case kind == value.RegClass && c != nil:
		return s.formatName(c.schema, c.name)
	case kind == value.RegType && isType:
		return s.formatType(typ)
	case kind == value.RegProc && oid == arrayInputOID:
		return arrayInputName
	case kind == value.RegProc && r != nil:
		return s.formatName(r.Schema, r.Name)
	case kind == value.RegProcedure && r != nil:
		return r.formatSignature()
	case kind == value.RegRole && role != nil:
		return builtin.QuoteIdentifier(role.Name)
	}
	for _, name := range s.listSchemas() {
		if kind == value.RegNamespace && s.schemaOIDs[name] == oid {
			return name
		}
	}
	return ""
}

const identifierSyntax = `\s*("(?:[^"]|"")+"|[^\s".]+)\s*`

var qualifiedNamePattern = regexp.MustCompile(`^(?:` + identifierSyntax + `\.)?` + identifierSyntax + `$`)

var databasePrefixPattern = regexp.MustCompile(`^("?` + databaseName + `"?\.)` + identifierSyntax + `\.`)

// normalizeIdentifier removes the quotes of an identifier, or else folds its ASCII letters.
func normalizeIdentifier(text string) string {
	if strings.HasPrefix(text, `"`) {
		return strings.ReplaceAll(text[1:len(text)-1], `""`, `"`)
	}
	return strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}, text)
}

func (s *snapshot) findOID(kind value.Kind, text string) (uint32, error) {
	if kind == value.RegType {
		return s.findTypeOID(text)
	}
	if prefix := databasePrefixPattern.FindStringSubmatch(text); prefix != nil && !s.version.IsBeforeVersion4 {
		text = text[len(prefix[1]):]
	}
	if kind == value.RegProcedure {
		text, _, _ = strings.Cut(text, "(") // a name has one signature
	}
	parts := qualifiedNamePattern.FindStringSubmatch(text)
	if parts == nil {
		return 0, sqlerr.New(invalidName, "invalid name syntax")
	}
	schema, name := normalizeIdentifier(parts[1]), normalizeIdentifier(parts[2])
	fullName := strings.TrimPrefix(schema+"."+name, ".")
	oid, code, noun := uint32(0), sqlerr.UndefinedFunction, "function"
	switch kind {
	case value.RegClass:
		oid, code, noun = cmp.Or(s.findClass(schema, name), &class{}).oid, sqlerr.UndefinedTable, "relation"
	case value.RegNamespace:
		oid, code, noun = s.schemaOIDs[fullName], sqlerr.InvalidSchemaName, "schema"
	case value.RegRole:
		oid, code, noun = s.roleOIDs[fullName], sqlerr.UndefinedObject, "role"
	default:
		oid = s.findRoutineOID(schema, name)
	}
	if oid == 0 {
		return 0, sqlerr.New(code, `%s "%s" does not exist`, noun, fullName)
	}
	return oid, nil
}

// findRoutineOID returns 0 if there is no such routine.
func (s *snapshot) findRoutineOID(schema, name string) uint32 {
	if name == arrayInputName && cmp.Or(schema, CatalogSchema) == CatalogSchema {
		return arrayInputOID
	}
	definition := s.catalog.FindRoutine(schema, name)
	for _, r := range s.routines {
		if r.Routine == definition {
			return r.oid
		}
	}
	return 0
}

func (s *snapshot) findTypeOID(text string) (uint32, error) {
	const maxTypeNameLength = 1024
	invalid := sqlerr.New(sqlerr.SyntaxError, "invalid type name")
	if len(text) > maxTypeNameLength {
		return 0, invalid
	}
	// Only a type name parses in both positions.
	node, err := parser.ParseTree("SELECT CAST(NULL AS " + text + "), NULL::" + text)
	if err != nil || len(node.GetSelectStmt().GetTargetList()) != 2 {
		return 0, invalid
	}
	typ, err := ResolveType(s.catalog, node.GetSelectStmt().TargetList[0].GetResTarget().Val.GetTypeCast().GetTypeName(), false)
	if sqlerr.HasCode(err, sqlerr.FeatureNotSupported) || typ.Kind.IsSinceVersion4() && s.version.IsBeforeVersion4 {
		err = sqlerr.New(sqlerr.UndefinedObject, `type "%s" does not exist`, text)
	}
	return typ.OID(), err
}
