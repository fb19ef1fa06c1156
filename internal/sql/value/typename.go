package value

import (
	"strconv"

	pgquery "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// LookupTypeName is LookupType for a parse tree node. It ignores SETOF, and refuses %TYPE and
// arrays of a personal type with 0A000.
func LookupTypeName(typeName *pgquery.TypeName) (Type, error) {
	if typeName.GetPctType() {
		return Type{}, sqlerr.NewUnsupported("%%TYPE in this position")
	}
	var names []string
	for _, name := range typeName.GetNames() {
		names = append(names, name.GetString_().GetSval())
	}
	var modifiers []int32
	for _, node := range typeName.GetTypmods() {
		constant := node.GetAConst()
		if constant.GetIval() != nil {
			modifiers = append(modifiers, constant.GetIval().GetIval())
			continue
		}
		modifier, err := strconv.ParseInt(constant.GetSval().GetSval(), 10, 32)
		if err != nil {
			return Type{}, sqlerr.New(sqlerr.SyntaxError, "type modifiers must be integer constants")
		}
		modifiers = append(modifiers, int32(modifier))
	}
	t, err := LookupType(names, modifiers)
	switch {
	case err != nil || len(typeName.GetArrayBounds()) == 0:
		return t, err
	case t.IsPersonal:
		return Type{}, sqlerr.NewUnsupported("an array of a personal type")
	}
	return NewArrayType(t)
}
