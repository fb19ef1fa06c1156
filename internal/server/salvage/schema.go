package salvage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
)

// script is input for psql.
type script struct{ strings.Builder }

func (s *script) addStatement(format string, arguments ...any) {
	fmt.Fprintf(s, format+";\n", arguments...)
}

// addInTimeZone adds a statement whose literals are in timeZone, which is "" for UTC.
func (s *script) addInTimeZone(timeZone, format string, arguments ...any) {
	if timeZone != "" {
		s.addStatement("SET TIME ZONE %s", parser.QuoteString(timeZone))
		defer s.addStatement("SET TIME ZONE 'UTC'")
	}
	s.addStatement(format, arguments...)
}

const sessionSettings = "\\encoding UTF8\nSET TIME ZONE 'UTC';\nSET statement_timeout = 0;\n"

var quoteIdentifier = builtin.QuoteIdentifier

func formatQualifiedName(schema, name string) string {
	return quoteIdentifier(schema) + "." + quoteIdentifier(name)
}

func formatTableName(t *catalog.Table) string { return formatQualifiedName(t.Schema, t.Name) }

func formatColumnList(t *catalog.Table, ordinals []int) string {
	names := t.GetColumnNames(ordinals)
	for i, name := range names {
		names[i] = quoteIdentifier(name)
	}
	return "(" + strings.Join(names, ", ") + ")"
}

// formatSchema returns the statements that must precede the rows.
func (e *exporter) formatSchema() string {
	var s script
	s.WriteString("\\set ON_ERROR_STOP on\n" + sessionSettings)
	e.addSchemasAndTypes(&s)
	identitySequences := map[*catalog.Sequence]bool{}
	for _, t := range e.catalog.ListTables() {
		for ordinal := range t.Columns {
			if e.isIdentity(&t.Columns[ordinal]) {
				identitySequences[e.catalog.FindOwnedSequence(t, ordinal)] = true
			}
		}
	}
	for _, sequence := range e.catalog.ListSequences() {
		if !identitySequences[sequence] {
			s.addStatement("CREATE SEQUENCE %s AS %v %s", formatQualifiedName(sequence.Schema, sequence.Name), sequence.Kind, formatSequenceOptions(sequence))
		}
	}
	for _, t := range e.listTablesParentsFirst() {
		e.addTable(&s, t)
	}
	return s.String()
}

// temporarySubjectName is that of a table which exists only while schemaFileName creates another.
const temporarySubjectName = "domicile_salvage_subject"

func (e *exporter) addTable(s *script, t *catalog.Table) {
	var elements []string
	for ordinal := range t.GetVisibleColumns() {
		elements = append(elements, e.formatColumn(t, ordinal))
	}
	if t.HasPrimaryKey() {
		elements = append(elements, fmt.Sprintf("CONSTRAINT %s PRIMARY KEY %s", quoteIdentifier(t.PrimaryKeyName), formatColumnList(t, t.PrimaryKey)))
	}
	links := e.listSubjectLinks(t)
	for _, key := range links {
		elements = append(elements, e.formatForeignKey(t, key))
	}
	var options string
	if t.Kind == catalog.HomedInRegion {
		options = fmt.Sprintf(" WITH (%s = %s)", catalog.HomeOption, parser.QuoteString(e.topology.GetHomeName(t.Home)))
	}
	if len(links) == 0 && t.HasPersonalColumn() && len(t.GetKeyColumns()) > 1 {
		// CREATE TABLE requires a data subject, but the table can outlast it.
		subjectColumns := t.PrimaryKey[:len(t.PrimaryKey)-len(t.GetKeyColumns())+1]
		var definitions []string
		for _, ordinal := range subjectColumns {
			definitions = append(definitions, quoteIdentifier(t.Columns[ordinal].Name)+" "+e.formatType(t.Columns[ordinal].Type))
		}
		s.addStatement("CREATE TABLE %s (%s, PRIMARY KEY %s)%s", temporarySubjectName, strings.Join(definitions, ", "), formatColumnList(t, subjectColumns), options)
		elements = append(elements, fmt.Sprintf("FOREIGN KEY %s REFERENCES %s", formatColumnList(t, subjectColumns), temporarySubjectName))
		defer s.addStatement("DROP TABLE %s CASCADE", temporarySubjectName)
	}
	s.addStatement("CREATE TABLE %s (\n    %s\n)%s", formatTableName(t), strings.Join(elements, ",\n    "), options)
	s.addStatement("COMMENT ON TABLE %s IS %s", formatTableName(t), parser.QuoteString(formatIdentity(t)))
	for _, index := range t.Indexes {
		if e.isSubjectLinkTarget(t, index) {
			addIndex(s, t, index)
		}
	}
}

// isIdentity is false for an identity column whose lost backfill has left NULL in some rows.
func (e *exporter) isIdentity(column *catalog.Column) bool {
	return column.Identity != "" && !e.getSummary(column).hasNull
}

func (e *exporter) formatColumn(t *catalog.Table, ordinal int) string {
	column := &t.Columns[ordinal]
	text := quoteIdentifier(column.Name) + " " + e.formatType(column.Type)
	if e.isIdentity(column) {
		sequence, kinds := e.catalog.FindOwnedSequence(t, ordinal), map[catalog.Identity]string{catalog.IdentityAlways: "ALWAYS", catalog.IdentityByDefault: "BY DEFAULT"}
		return fmt.Sprintf("%s GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)", text, kinds[column.Identity], quoteIdentifier(sequence.Name), formatSequenceOptions(sequence))
	} else if isNotNullBeforeRows(column) {
		return text + " NOT NULL"
	}
	return text
}

// isNotNullBeforeRows reports whether CREATE TABLE has the NOT NULL of column. loadFileName may store NULL in a personal
// column nevertheless, for a value that is erased, missing or in another region.
func isNotNullBeforeRows(column *catalog.Column) bool {
	return column.IsNotNull && column.Type.IsPersonal
}

func (e *exporter) formatForeignKey(t *catalog.Table, key catalog.ForeignKey) string {
	parent := e.catalog.GetTable(key.Parent)
	text := fmt.Sprintf("CONSTRAINT %s FOREIGN KEY %s REFERENCES %s %s", quoteIdentifier(key.Name), formatColumnList(t, key.Columns), formatTableName(parent), formatColumnList(parent, key.ParentColumns))
	if key.IsUpdateRestricted {
		text += " ON UPDATE RESTRICT"
	}
	keywords := map[catalog.DeleteAction]string{catalog.Restrict: "RESTRICT", catalog.Cascade: "CASCADE", catalog.SetNull: "SET NULL"}
	if key.OnUpdate != catalog.NoAction {
		text += " ON UPDATE " + keywords[key.OnUpdate]
	}
	if key.OnDelete != catalog.NoAction {
		text += " ON DELETE " + keywords[key.OnDelete]
	}
	var nulledOrdinals []int
	for _, position := range key.NulledPositions {
		nulledOrdinals = append(nulledOrdinals, key.Columns[position])
	}
	if nulledOrdinals != nil {
		text += " " + formatColumnList(t, nulledOrdinals)
	}
	if key.IsDeferrable {
		text += " DEFERRABLE"
	}
	if key.IsInitiallyDeferred {
		text += " INITIALLY DEFERRED"
	}
	return text
}

func (e *exporter) isSubjectLinkTarget(t *catalog.Table, index *catalog.Index) bool {
	return slices.ContainsFunc(e.catalog.ListChildren(t.ID), func(child *catalog.Table) bool {
		return slices.ContainsFunc(e.listSubjectLinks(child), func(key catalog.ForeignKey) bool { return key.ParentIndex == index.ID })
	})
}

func addIndex(s *script, t *catalog.Table, index *catalog.Index) {
	name, definition := quoteIdentifier(index.Name), formatIndexKeys(t, index)
	if len(index.IncludedColumns) > 0 {
		definition += " INCLUDE " + formatColumnList(t, index.IncludedColumns)
	}
	if index.Predicate != "" {
		definition += " WHERE " + index.Predicate
	}
	switch {
	case index.IsConstraint:
		s.addStatement("ALTER TABLE %s ADD CONSTRAINT %s UNIQUE %s", formatTableName(t), name, definition)
	case index.IsUnique:
		s.addInTimeZone(index.TimeZone, "CREATE UNIQUE INDEX %s ON %s %s", name, formatTableName(t), definition)
	default:
		s.addInTimeZone(index.TimeZone, "CREATE INDEX %s ON %s %s", name, formatTableName(t), definition)
	}
}

func formatIndexKeys(t *catalog.Table, index *catalog.Index) string {
	if index.Keys == nil {
		return formatColumnList(t, index.Columns)
	}
	var elements []string
	for position, ordinal := range index.ListKeyOrdinals(t) {
		key := index.Keys[position]
		text := "(" + key.Expression + ")"
		if key.Expression == "" {
			text = quoteIdentifier(t.Columns[ordinal].Name)
		}
		if key.OperatorClass != "" {
			text += " " + key.OperatorClass
		}
		if key.IsDescending {
			text += " DESC"
		}
		if key.IsNullsFirst != key.IsDescending {
			text += map[bool]string{false: " NULLS LAST", true: " NULLS FIRST"}[key.IsNullsFirst]
		}
		elements = append(elements, text)
	}
	return "(" + strings.Join(elements, ", ") + ")"
}

// formatPostData returns the statements that follow the rows. Rows from different positions may violate a constraint, so
// each one is added before it is validated, and no error stops the script.
func (e *exporter) formatPostData() (_ string, err error) {
	collated, err := e.collateVersion3Checks()
	if err != nil {
		e.report.addProblem("The CHECK constraints in post-data.sql that depend on case may have another meaning: %v.", err)
		collated, err = e.catalog, nil
	}
	var s, validations script
	s.WriteString("\\set ON_ERROR_STOP off\n" + sessionSettings)
	addConstraint := func(t *catalog.Table, name, definition, timeZone string, validity catalog.Validity) {
		if s.addInTimeZone(timeZone, "ALTER TABLE %s ADD %s NOT VALID", formatTableName(t), definition); !validity.IsNotValid {
			validations.addStatement("ALTER TABLE %s VALIDATE CONSTRAINT %s", formatTableName(t), quoteIdentifier(name))
		}
	}
	for _, sequence := range e.catalog.ListSequences() {
		err = errors.Join(err, e.addSequenceValue(&s, sequence))
	}
	for _, t := range e.catalog.ListTables() {
		for ordinal := range t.GetVisibleColumns() {
			e.addColumnOptions(&s, t, ordinal)
		}
		for _, index := range t.Indexes {
			if !e.isSubjectLinkTarget(t, index) {
				addIndex(&s, t, index)
			}
		}
		for _, check := range collated.GetTable(t.ID).Checks {
			addConstraint(t, check.Name, fmt.Sprintf("CONSTRAINT %s CHECK (%s)", quoteIdentifier(check.Name), check.Expression), check.TimeZone, check.Validity)
		}
	}
	// The other keys of a table are ambiguous until its data subject is declared.
	addKeys := func(isSelected func(*catalog.Table, *catalog.ForeignKey) bool) {
		for _, t := range e.listTablesParentsFirst() {
			for _, key := range t.ForeignKeys {
				if isSelected(t, &key) && !e.precedesRows(t, &key) {
					addConstraint(t, key.Name, e.formatForeignKey(t, key), "", key.Validity)
				}
			}
		}
	}
	namesSubject := func(t *catalog.Table, key *catalog.ForeignKey) bool {
		return key.IsOwnerLink || isLinkToParent(t, key)
	}
	addKeys(namesSubject)
	addKeys(func(t *catalog.Table, key *catalog.ForeignKey) bool {
		return !namesSubject(t, key) && !e.followsDisabling(t, key)
	})
	for _, t := range e.catalog.ListTables() {
		if t.SkipsForeignKeys {
			s.addStatement("ALTER TABLE %s DISABLE TRIGGER ALL", formatTableName(t))
		}
	}
	addKeys(func(t *catalog.Table, key *catalog.ForeignKey) bool {
		return !namesSubject(t, key) && e.followsDisabling(t, key)
	})
	e.addRoutinesAndViews(&s)
	e.addTriggers(&s)
	e.addPublications(&s)
	e.addPrivileges(&s)
	e.addComments(&s)
	for _, t := range e.catalog.ListTables() {
		for _, trigger := range t.Triggers {
			if trigger.IsDisabled {
				validations.addStatement("ALTER TABLE %s DISABLE TRIGGER %s", formatTableName(t), quoteIdentifier(trigger.Name))
			}
		}
	}
	return s.String() + validations.String(), err
}

// followsDisabling reports whether key, of t, is enforced on a side whose triggers are disabled.
func (e *exporter) followsDisabling(t *catalog.Table, key *catalog.ForeignKey) bool {
	parent := e.catalog.GetTable(key.Parent)
	return t.SkipsForeignKeys && key.ChildExemption == t.GetExemption() || parent.SkipsForeignKeys && key.ParentExemption == parent.GetExemption()
}

func (e *exporter) addColumnOptions(s *script, t *catalog.Table, ordinal int) {
	column, tableName := &t.Columns[ordinal], formatTableName(t)
	name := quoteIdentifier(column.Name)
	if e.isIdentity(column) {
		return
	}
	if column.Default != "" {
		s.addInTimeZone(column.DefaultTimeZone, "ALTER TABLE %s ALTER COLUMN %s SET DEFAULT %s", tableName, name, column.Default)
	}
	if sequence := e.catalog.FindOwnedSequence(t, ordinal); sequence != nil {
		s.addStatement("ALTER SEQUENCE %s OWNED BY %s.%s", formatQualifiedName(sequence.Schema, sequence.Name), tableName, name)
	}
	switch {
	case !column.IsNotNull || slices.Contains(t.PrimaryKey, ordinal) || isNotNullBeforeRows(column):
	case e.getSummary(column).hasNull:
		e.report.addProblem("Column %s of %s loses NOT NULL, because it has erased or missing values.", name, tableName)
	default:
		s.addStatement("ALTER TABLE %s ALTER COLUMN %s SET NOT NULL", tableName, name)
	}
}

func (e *exporter) addTriggers(s *script) {
	for _, t := range e.catalog.ListTables() {
		for _, trigger := range t.Triggers {
			var err error
			if trigger.Condition, err = pgcatalog.FormatTriggerCondition(e.catalog, t, &trigger); err != nil {
				e.report.addProblem("Trigger %s may have another meaning in post-data.sql, so check its WHEN clause: %v.", quoteIdentifier(trigger.Name), err)
			}
			s.addInTimeZone(trigger.TimeZone, "%s", pgcatalog.FormatTrigger(&trigger, formatTableName(t), formatQualifiedName(trigger.FunctionSchema, trigger.FunctionName)))
			if trigger.Comment != "" {
				s.addStatement("COMMENT ON TRIGGER %s ON %s IS %s", quoteIdentifier(trigger.Name), formatTableName(t), parser.QuoteString(trigger.Comment))
			}
		}
	}
}

var privilegeKeywords = map[catalog.Privileges]string{
	catalog.Select: "SELECT", catalog.Insert: "INSERT", catalog.Update: "UPDATE", catalog.Delete: "DELETE", catalog.Execute: "EXECUTE",
}

func (e *exporter) addPrivileges(s *script) {
	negations := map[bool]string{false: "NO"}
	for _, role := range e.catalog.ListRoles() {
		if !role.IsPredefined() {
			s.addStatement("CREATE ROLE %s %sSUPERUSER %sLOGIN %sINHERIT %sREPLICATION", quoteIdentifier(role.Name),
				negations[role.IsSuperuser], negations[role.CanLogin], negations[!role.IgnoresMemberships], negations[role.CanReplicate])
		}
		if role.Verifier != "" && !role.IsPredefined() {
			s.addStatement("ALTER ROLE %s PASSWORD %s", quoteIdentifier(role.Name), parser.QuoteString(role.Verifier))
		}
	}
	for _, role := range e.catalog.ListRoles() {
		for _, group := range role.MemberOf {
			s.addStatement("GRANT %s TO %s", quoteIdentifier(group), quoteIdentifier(role.Name))
		}
	}
	for _, t := range e.catalog.ListTables() {
		addGrants(s, "TABLE "+formatTableName(t), t.Grants)
	}
	for _, r := range e.catalog.ListRoutines() {
		if object := "ROUTINE " + formatQualifiedName(r.Schema, r.Name); r.Grants != nil {
			s.addStatement("REVOKE ALL ON %s FROM PUBLIC", object)
			addGrants(s, object, r.Grants)
		}
	}
}

func addGrants(s *script, object string, grants catalog.Grants) {
	for _, grantee := range slices.Sorted(maps.Keys(grants)) {
		var keywords []string
		for _, privilege := range slices.Sorted(maps.Keys(privilegeKeywords)) {
			if grants[grantee]&privilege != 0 {
				keywords = append(keywords, privilegeKeywords[privilege])
			}
		}
		s.addStatement("GRANT %s ON %s TO %s", strings.Join(keywords, ", "), object, quoteIdentifier(grantee))
	}
}
