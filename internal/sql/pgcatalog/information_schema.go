package pgcatalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// defineInformationSchema returns the views of information_schema, with the base types of its domains.
func defineInformationSchema() []*Relation {
	const database = ":name=" + databaseName + " "
	const tableColumns = "table_catalog" + database + "table_schema,table_name:name "
	const constraintColumns = "constraint_catalog" + database + "constraint_schema,constraint_name:name "
	const specificColumns = "specific_catalog" + database + "specific_schema,specific_name:name "
	define := func(name string, listRows func(*snapshot) []fields, columns string) *Relation {
		return defineView(InformationSchema, name, listRows, columns)
	}
	return []*Relation{
		define("schemata", listSchemataRows, "catalog_name"+database+"schema_name:name schema_owner:name="+catalog.AdminRole),
		define("tables", listStandardTableRows, tableColumns+"table_type,is_insertable_into:varchar is_typed:varchar=NO"),
		define("views", listStandardViewRows, tableColumns+"view_definition,check_option,is_updatable,is_insertable_into:varchar"),
		define("columns", listStandardColumnRows, tableColumns+`column_name:name ordinal_position:int4 column_default,is_nullable,data_type:varchar
			character_maximum_length,numeric_precision,numeric_precision_radix,numeric_scale,datetime_precision:int4=null
			character_set_name,collation_name,domain_schema,domain_name:name udt_catalog`+database+`udt_schema:name=pg_catalog udt_name:name
			is_identity,identity_generation:varchar +identity_start,identity_increment,identity_maximum,identity_minimum:varchar
			+identity_cycle:varchar=NO is_generated:varchar=NEVER generation_expression,is_updatable:varchar`),
		define("table_constraints", listStandardConstraintRows,
			constraintColumns+tableColumns+"constraint_type:varchar is_deferrable,initially_deferred:varchar=NO enforced:varchar=YES"),
		define("key_column_usage", listKeyColumnRows,
			constraintColumns+tableColumns+"column_name:name ordinal_position:int4 position_in_unique_constraint:int4=null"),
		define("constraint_column_usage", listConstraintColumnRows, tableColumns+"column_name:name "+constraintColumns),
		define("referential_constraints", listReferenceRows, constraintColumns+"unique_constraint_catalog"+database+
			"unique_constraint_schema,unique_constraint_name:name match_option:varchar=NONE update_rule,delete_rule:varchar"),
		define("check_constraints", listCheckRows, constraintColumns+"check_clause:varchar"),
		define("sequences", listStandardSequenceRows, "sequence_catalog"+database+
			"sequence_schema,sequence_name:name data_type,start_value,minimum_value,maximum_value,increment:varchar cycle_option:varchar=NO"),
		define("routines", listStandardRoutineRows, specificColumns+"routine_catalog"+database+
			"routine_schema,routine_name:name routine_type,data_type,routine_definition,external_language:varchar"),
		define("parameters", listParameterRows, specificColumns+"ordinal_position:int4 parameter_mode:varchar parameter_name:name data_type:varchar udt_name:name"),
	}
}

func formatYesOrNo(condition bool) string {
	if condition {
		return "YES"
	}
	return "NO"
}

func formatDataType(typ value.Type) string {
	if typ.Kind.IsArray() {
		return "ARRAY"
	} else if typ.Kind == value.Enum {
		return "USER-DEFINED"
	}
	return getVisibleType(typ).Kind.String()
}

func listSchemataRows(s *snapshot) (rows []fields) {
	for _, name := range s.listSchemas() {
		rows = append(rows, fields{"schema_name": name})
	}
	return rows
}

func listStandardTableRows(s *snapshot) (rows []fields) {
	for _, c := range s.listClasses(tableKind + viewKind) {
		rows = append(rows, fields{
			"table_schema": c.schema, "table_name": c.name, "is_insertable_into": formatYesOrNo(c.table != nil),
			"table_type": map[string]string{tableKind: "BASE TABLE", viewKind: "VIEW"}[c.kind],
		})
	}
	return rows
}

func listStandardColumnRows(s *snapshot) (rows []fields) {
	generations := map[catalog.Identity]any{catalog.IdentityAlways: "ALWAYS", catalog.IdentityByDefault: "BY DEFAULT"}
	for _, c := range s.listClasses(tableKind + viewKind) {
		for i, column := range c.columns {
			row := fields{
				"table_schema": c.schema, "table_name": c.name, "column_name": column.Name, "ordinal_position": c.getAttributeNumber(i),
				"is_nullable": formatYesOrNo(!column.IsNotNull), "data_type": formatDataType(column.Type),
				"is_identity": formatYesOrNo(column.Identity != ""), "identity_generation": generations[column.Identity], "is_updatable": formatYesOrNo(c.table != nil),
			}
			if hasDefault(column) {
				row["column_default"] = s.formatDefault(column)
			}
			if column.Identity != "" {
				if sequence := s.catalog.FindOwnedSequence(c.table, i); sequence != nil {
					row["identity_start"], row["identity_increment"], row["identity_maximum"], row["identity_minimum"] = sequence.Start, sequence.Increment, sequence.Max, sequence.Min
				}
			}
			row["udt_schema"], row["udt_name"] = s.getTypeName(column.Type)
			addPrecision(row, column.Type)
			rows = append(rows, row)
		}
	}
	return rows
}

// addPrecision sets the length, precision and scale columns of information_schema.columns.
func addPrecision(row fields, typ value.Type) {
	hasModifier := typ.Modifier != 0
	switch kind := typ.Kind; {
	case (kind == value.Varchar || kind == value.Char) && hasModifier:
		row["character_maximum_length"] = typ.GetLength()
	case kind.IsInteger():
		row["numeric_precision"], row["numeric_precision_radix"], row["numeric_scale"] = 8*typ.GetSize(), 2, 0
	case kind.IsFloat():
		row["numeric_precision"], row["numeric_precision_radix"] = map[value.Kind]int{value.Float4: 24, value.Float8: 53}[kind], 2
	case kind == value.Numeric:
		precision, scale := typ.GetPrecisionAndScale()
		row["numeric_precision"], row["numeric_precision_radix"], row["numeric_scale"] = selectIf(hasModifier, precision), 10, selectIf(hasModifier, scale)
	case kind == value.Date:
		row["datetime_precision"] = 0
	case kind == value.Timestamp || kind == value.Timestamptz || kind == value.Interval || kind == value.Time:
		// The low 16 bits are the precision, and are all set if none is declared.
		row["datetime_precision"] = min(uint16(typ.GetTypmod()), 6)
	}
}

// describeConstraint returns the fields that name k and table.
func describeConstraint(k *constraint, table *class) fields {
	return fields{"constraint_schema": k.owner.schema, "constraint_name": k.name, "table_schema": table.schema, "table_name": table.name}
}

func listStandardConstraintRows(s *snapshot) (rows []fields) {
	for _, k := range s.constraints {
		row := describeConstraint(k, k.owner)
		row["constraint_type"], rows = constraintKeywords[k.kind], append(rows, row)
		if key := k.foreignKey; key != nil {
			row["is_deferrable"], row["initially_deferred"] = formatYesOrNo(key.IsDeferrable), formatYesOrNo(key.IsInitiallyDeferred)
		}
	}
	return rows
}

func listKeyColumnRows(s *snapshot) (rows []fields) {
	for _, k := range s.constraints {
		if k.kind == checkKind {
			continue
		}
		for i, name := range k.owner.listColumnNames(k.keyNumbers) {
			row := describeConstraint(k, k.owner)
			if row["column_name"], row["ordinal_position"] = name, i+1; k.foreignKey != nil {
				row["position_in_unique_constraint"] = slices.Index(k.index.keyNumbers, k.index.owner.getAttributeNumber(k.foreignKey.ParentColumns[i])) + 1
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// listConstraintColumnRows lists the referenced columns for a foreign key.
func listConstraintColumnRows(s *snapshot) (rows []fields) {
	for _, k := range s.constraints {
		table, numbers := k.owner, k.listKeyNumbers()
		if k.foreignKey != nil {
			table, numbers = k.index.owner, k.index.keyNumbers
		}
		for _, name := range table.listColumnNames(numbers) {
			row := describeConstraint(k, table)
			row["column_name"], rows = name, append(rows, row)
		}
	}
	return rows
}

func listReferenceRows(s *snapshot) (rows []fields) {
	for _, k := range s.constraints {
		if key := k.foreignKey; key != nil {
			rows = append(rows, fields{
				"constraint_schema": k.owner.schema, "constraint_name": k.name, "unique_constraint_schema": k.index.schema, "unique_constraint_name": k.index.name,
				"update_rule": referentialActions[getUpdateAction(key)].keyword, "delete_rule": referentialActions[key.OnDelete].keyword,
			})
		}
	}
	return rows
}

func listCheckRows(s *snapshot) (rows []fields) {
	for _, k := range s.constraints {
		if k.kind == checkKind {
			rows = append(rows, fields{"constraint_schema": k.owner.schema, "constraint_name": k.name, "check_clause": "((" + k.expression + "))"})
		}
	}
	return rows
}

func listStandardSequenceRows(s *snapshot) (rows []fields) {
	for _, c := range s.listClasses(sequenceKind) {
		if owner := s.catalog.GetTable(c.sequence.OwnerTable); owner != nil && !s.version.IsVersion1 && slices.ContainsFunc(owner.Columns, func(column catalog.Column) bool {
			return column.Field == c.sequence.OwnerField && column.Identity != ""
		}) {
			continue
		}
		rows = append(rows, fields{
			"sequence_schema": c.schema, "sequence_name": c.name, "data_type": c.sequence.Kind, "start_value": c.sequence.Start,
			"minimum_value": c.sequence.Min, "maximum_value": c.sequence.Max, "increment": c.sequence.Increment,
		})
	}
	return rows
}

func (r *routine) getSpecificName() string {
	return r.Name + "_" + strconv.FormatUint(uint64(r.oid), 10)
}

func listStandardRoutineRows(s *snapshot) (rows []fields) {
	for _, r := range s.routines {
		rows = append(rows, fields{
			"specific_schema": r.Schema, "specific_name": r.getSpecificName(), "routine_schema": r.Schema, "routine_name": r.Name,
			"routine_type": r.getKeyword(), "data_type": selectIf(!r.IsProcedure, formatDataType(r.ReturnType)), "routine_definition": r.Body,
			"external_language": strings.ToUpper(r.Language),
		})
	}
	return rows
}

func listParameterRows(s *snapshot) (rows []fields) {
	for _, r := range s.routines {
		for i, parameter := range r.Parameters {
			_, typeName := s.getTypeName(parameter.Type)
			rows = append(rows, fields{
				"specific_schema": r.Schema, "specific_name": r.getSpecificName(), "ordinal_position": i + 1,
				"parameter_mode": cmp.Or(parameterModeKeywords[parameter.Mode], "OUT"), "parameter_name": selectIf(parameter.Name != "", parameter.Name),
				"data_type": formatDataType(parameter.Type), "udt_name": typeName,
			})
		}
	}
	return rows
}
