package pgcatalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	defaultCatalogOID, extensionCatalogOID, schemaCatalogOID, routineCatalogOID = 2604, 3079, 2615, 1255
	publicationCatalogOID, publicationMemberCatalogOID                          = 6104, 6106
	// dumpExtensionOID is that of catalog.DumpExtension. pg_dump skips extensions below catalog.FirstRelationOID.
	dumpExtensionOID = firstHashedOID - 1
)

// defineDumpRelations returns the relations that only pg_dump may read. It finds no object of a user in them.
func defineDumpRelations() []*Relation {
	relations := []*Relation{
		defineRelation("pg_init_privs", 3394, nil, `objoid,classoid:oid objsubid:int4 privtype:char initprivs:_text`),
		defineRelation("pg_operator", 2617, nil, `oid,oprnamespace,oprowner,oprleft,oprright:oid oprname:name oprkind:char oprcode:regproc`),
		defineRelation("pg_opfamily", 2753, nil, `oid,opfmethod,opfnamespace,opfowner:oid opfname:name`),
		defineRelation("pg_amop", 2602, nil, `oid,amopfamily:oid`),
		defineRelation("pg_amproc", 2603, nil, `oid,amprocfamily:oid`),
		defineRelation("pg_ts_parser", 3601, nil, `oid,prsnamespace:oid prsname:name prsstart,prstoken,prsend,prsheadline,prslextype:regproc`),
		defineRelation("pg_ts_template", 3764, nil, `oid,tmplnamespace:oid tmplname:name tmplinit,tmpllexize:regproc`),
		defineRelation("pg_ts_dict", 3600, nil, `oid,dictnamespace,dictowner,dicttemplate:oid dictname:name dictinitoption:text`),
		defineRelation("pg_ts_config", 3602, nil, `oid,cfgnamespace,cfgowner,cfgparser:oid cfgname:name`),
		defineRelation("pg_foreign_data_wrapper", 2328, nil, `oid,fdwowner,fdwhandler,fdwvalidator:oid fdwname:name fdwacl,fdwoptions:_text`),
		defineRelation("pg_foreign_server", 1417, nil, `oid,srvowner,srvfdw:oid srvname:name srvtype,srvversion:text srvacl,srvoptions:_text`),
		defineRelation("pg_conversion", 2607, nil, `oid,connamespace,conowner:oid conname:name`),
		defineRelation("pg_transform", 3576, nil, `oid,trftype,trflang:oid trffromsql,trftosql:regproc`),
		defineRelation("pg_event_trigger", 3466, nil, `oid,evtowner,evtfoid:oid evtname,evtevent:name evtenabled:char evttags:_text`),
		defineRelation("pg_subscription", 6100, nil, `oid,subdbid,subowner:oid subname,subslotname:name subconninfo,subsynccommit:text
			subpublications:_text subbinary,substream,subdisableonerr:bool subtwophasestate:char`),
		defineLargeObjects(),
		defineRelation("pg_seclabels", 3596, nil, `objoid,classoid:oid objsubid:int4 provider,label:text`),
		defineRelation("pg_shseclabel", 3592, nil, `objoid,classoid:oid provider,label:text`),
	}
	for _, r := range relations {
		r.isOnlyForDump = true
	}
	return relations
}

// defineLargeObjects returns an empty relation that fails while a deferred call is queued. pg_dump reads it only for a dump that has
// the rows of all tables, which would have the writes of that call's transaction without the call.
func defineLargeObjects() *Relation {
	r := defineRelation("pg_largeobject_metadata", 2995, nil, `oid,lomowner:oid lomacl:_text`)
	r.fetchRows = func(c *eval.Context, _ *snapshot) ([]fields, error) { return nil, c.RefuseQueuedCalls(c) }
	return r
}

// dumpAdaptations changes the rows of a relation, by its name, to those that pg_dump sees.
var dumpAdaptations = map[string]func(*snapshot, []fields) []fields{
	"pg_class": adaptClassRows, "pg_attribute": adaptAttributeRows, "pg_constraint": adaptConstraintRows, "pg_index": adaptIndexRows,
	"pg_namespace": adaptNamespaceRows,
	"pg_proc":      adaptRoutineRows, "pg_depend": adaptDependencyRows, "pg_extension": adaptExtensionRows, "pg_description": adaptDescriptionRows,
}

// formatDefaultACL implements acldefault, for the only owner.
func formatDefaultACL(objectType string) []string {
	owner := catalog.AdminRole + "=" + map[string]string{"r": "arwdDxt", "s": "rwU", "f": "X", "n": "UC", "d": "CTc", "T": "U", "l": "U"}[objectType] + "/" + catalog.AdminRole
	if public := map[string]string{"f": "X", "d": "Tc", "T": "U", "l": "U"}[objectType]; public != "" {
		return []string{"=" + public + "/" + catalog.AdminRole, owner}
	}
	return []string{owner}
}

// formatFullACL returns grants with the privileges of the owner, which pg_dump would otherwise revoke.
func formatFullACL(objectType string, grants catalog.Grants) []string {
	defaults := formatDefaultACL(objectType)
	return append(formatGrants(grants), defaults[len(defaults)-1])
}

// adaptNamespaceRows gives the schema public the privileges that pg_dump takes for its default.
func adaptNamespaceRows(_ *snapshot, rows []fields) []fields {
	for _, row := range rows {
		if row["nspname"] == catalog.PublicSchema {
			row["nspacl"] = append(formatDefaultACL("n"), "=U/"+catalog.AdminRole)
		}
	}
	return rows
}

func adaptClassRows(s *snapshot, rows []fields) []fields {
	inlineCounts := map[*class]int{}
	for _, k := range s.constraints {
		if k.isInline {
			inlineCounts[k.owner]++
		}
	}
	for _, row := range rows {
		c := getObject[class](s, row["oid"].(uint32))
		if c.table == nil {
			continue
		}
		row["relchecks"], row["relacl"] = row["relchecks"].(int)+inlineCounts[c], formatFullACL("r", c.table.Grants)
		if c.table.Kind == catalog.HomedInRegion && s.dump.homeNames != nil {
			row["reloptions"] = []string{catalog.HomeOption + "=" + s.dump.homeNames[c.table.Home]}
		}
	}
	return rows
}

func adaptAttributeRows(s *snapshot, rows []fields) []fields {
	for _, row := range rows {
		if t := getObject[class](s, row["attrelid"].(uint32)).table; t != nil {
			if index := slices.Index(s.dump.exactTypes, t.Columns[t.GetAttributeOrdinal(row["attnum"].(int))].Type); index >= 0 {
				row["atttypmod"] = firstExactTypmod - index
			}
		}
	}
	for _, c := range s.listClasses(tableKind) {
		if c.table == nil {
			continue
		}
		// pg_dump requires consecutive numbers.
		for _, number := range c.table.DroppedAttributeNumbers {
			rows = append(rows, fields{"attrelid": c.oid, "attname": fmt.Sprintf("........pg.dropped.%d........", number), "attnum": number, "attisdropped": true})
		}
	}
	return rows
}

// adaptConstraintRows shows an inline constraint as a CHECK, whose definition pg_dump copies into CREATE TABLE.
func adaptConstraintRows(s *snapshot, rows []fields) (adapted []fields) {
	for _, row := range rows {
		k := getObject[constraint](s, row["oid"].(uint32))
		if !k.isInline && k.foreignKey != nil && s.isInLinkedCycle(k) {
			// pg_dump would break the cycle at any key, but only this kind is added after the rows.
			row["confrelid"] = uint32(0)
		}
		if k.isInline {
			if k.foreignKey != nil {
				// pg_dump orders rows by this copy, and does not dump it, as if it were that of a partition.
				copied := maps.Clone(row)
				copied["conparentid"], adapted = k.oid, append(adapted, copied)
			}
			row["contype"], row["convalidated"] = checkKind, true
		}
		adapted = append(adapted, row)
	}
	return adapted
}

// isInLinkedCycle reports whether foreignKey is part of a cycle of foreign keys among the tables of listLinkedTables.
func (s *snapshot) isInLinkedCycle(foreignKey *constraint) bool {
	linkedOIDs, reached := s.listLinkedTables(), []*class{foreignKey.index.owner}
	for i := 0; i < len(reached) && slices.Contains(linkedOIDs, foreignKey.index.owner.oid); i++ {
		if reached[i] == foreignKey.owner {
			return true
		}
		for _, k := range s.constraints {
			if k.owner == reached[i] && k.foreignKey != nil && slices.Contains(linkedOIDs, k.index.owner.oid) && !slices.Contains(reached, k.index.owner) {
				reached = append(reached, k.index.owner)
			}
		}
	}
	return false
}

func adaptIndexRows(s *snapshot, rows []fields) []fields {
	return slices.DeleteFunc(rows, func(row fields) bool { return getObject[class](s, row["indexrelid"].(uint32)).isInline })
}

func adaptRoutineRows(s *snapshot, rows []fields) []fields {
	for _, row := range rows {
		oid, _ := row["oid"].(uint32)
		r := getObject[routine](s, oid)
		if r == nil {
			continue
		}
		if _, row["procost"] = parser.ParsePlannerOptions(r.Source); r.Grants == nil && !r.IsSecurityDefiner {
			continue
		}
		items := formatFullACL("f", r.Grants)
		if index := slices.Index(items, formatDefaultACL("f")[0]); index >= 0 && r.IsSecurityDefiner {
			// PUBLIC cannot execute such a routine by default. pg_dump grants what is spelled differently from acldefault.
			items[index] = strings.Replace(items[index], catalog.AdminRole, parser.QuoteIdentifier(catalog.AdminRole), 1)
		}
		row["proacl"] = items
	}
	return rows
}

// adaptExtensionRows adds catalog.DumpExtension. pg_dump writes the rows of an extension's configuration tables with each
// parent before its children, which the inline foreign keys need.
func adaptExtensionRows(s *snapshot, rows []fields) []fields {
	oids := s.listLinkedTables()
	if oids == nil {
		return rows
	}
	conditions := make([]string, len(oids))
	for _, k := range s.constraints {
		if k.isInline && k.foreignKey != nil && k.isNotValid {
			index := slices.Index(oids, k.owner.oid)
			conditions[index] = cmp.Or(conditions[index], "WHERE true") + " AND " + formatOrphanCheck(k)
		}
	}
	return append(rows, fields{
		"oid": dumpExtensionOID, "extname": catalog.DumpExtension, "extnamespace": schemaOIDs[CatalogSchema], "extversion": "1.0",
		"extconfig": oids, "extcondition": conditions,
	})
}

// formatOrphanCheck returns a condition that is true for each row that satisfies link, and fails for any other. A restore would
// refuse that row, when the original may be gone. A query can raise an error with its own text only through a cast.
func formatOrphanCheck(link *constraint) string {
	child, parent := link.owner.table, link.index.owner.table
	var columns, equations []string
	for i, ordinal := range link.foreignKey.Columns {
		columns = append(columns, formatQualifiedName(child.Schema, child.Name)+"."+parser.QuoteIdentifier(child.Columns[ordinal].Name))
		equations = append(equations, "parent."+parser.QuoteIdentifier(parent.Columns[link.foreignKey.ParentColumns[i]].Name)+" = "+columns[i])
	}
	message := parser.QuoteString("no restore could load a row without its data subject; delete the rows that violate " + link.name)
	return fmt.Sprintf("CASE WHEN NOT (ROW(%s) IS NOT NULL) OR EXISTS (SELECT FROM %s parent WHERE %s) THEN true ELSE CAST(%s || left(%s::text, 0) AS boolean) END",
		strings.Join(columns, ", "), formatQualifiedName(parent.Schema, parent.Name), strings.Join(equations, " AND "), message, columns[0])
}

func adaptDescriptionRows(s *snapshot, rows []fields) []fields {
	for _, object := range s.catalog.ListObjects(catalog.PublicationObject) {
		if comment := object.Publication.FormatDumpComment(object.Comment); comment != "" {
			rows = append(rows, fields{"objoid": object.OID, "classoid": publicationCatalogOID, "description": comment})
		}
	}
	// pg_dump would remove PostgreSQL's own comment.
	return append(rows, fields{"objoid": schemaOIDs[catalog.PublicSchema], "classoid": schemaCatalogOID, "description": "standard public schema"})
}

// adaptDependencyRows adds the dependencies by which pg_dump orders its statements.
func adaptDependencyRows(s *snapshot, rows []fields) []fields {
	add := func(catalogOID, oid, referencedCatalogOID, referencedOID uint32) {
		rows = append(rows, fields{"classid": catalogOID, "objid": oid, "refclassid": referencedCatalogOID, "refobjid": referencedOID, "deptype": "n"})
	}
	// Every database has the schema global, so it is not created.
	rows = append(rows, fields{"classid": schemaCatalogOID, "objid": schemaOIDs[catalog.GlobalSchema], "refclassid": extensionCatalogOID, "refobjid": plpgsqlExtensionOID, "deptype": "e"})
	for _, oid := range s.listLinkedTables() {
		add(classCatalogOID, oid, extensionCatalogOID, dumpExtensionOID)
	}
	for _, member := range listPublicationMemberRows(s) {
		add(publicationMemberCatalogOID, uint32(member["oid"].(int)), publicationCatalogOID, member["prpubid"].(uint32))
		add(publicationMemberCatalogOID, uint32(member["oid"].(int)), classCatalogOID, member["prrelid"].(uint32))
	}
	for _, k := range s.constraints {
		if k.foreignKey != nil && k.isInline {
			add(classCatalogOID, k.owner.oid, classCatalogOID, k.index.owner.oid)
		}
		// The other keys of a table are ambiguous until its data subject is declared.
		for i := 0; k.foreignKey != nil && k.foreignKey.IsOwnerLink && i < len(s.constraints); i++ {
			if other := s.constraints[i]; other.foreignKey != nil && !other.isInline && !other.foreignKey.IsOwnerLink {
				add(constraintCatalogOID, other.oid, constraintCatalogOID, k.oid)
			}
		}
	}
	for _, c := range s.classes {
		for _, column := range c.columns {
			for _, sequence := range s.listDefaultSequences(column) {
				add(defaultCatalogOID, s.allocateOID("default", c.oid, column.Field), classCatalogOID, sequence.oid)
			}
		}
		if c.view == nil {
			continue
		}
		for _, other := range s.classes {
			// A routine that the view calls may use any table.
			if other.table != nil || other.sequence != nil || slices.Contains(c.view.InputViewOIDs, other.oid) {
				add(classCatalogOID, c.oid, classCatalogOID, other.oid)
			}
		}
	}
	return rows
}

func (s *snapshot) listDefaultSequences(column catalog.Column) (sequences []*class) {
	if !hasDefault(column) {
		return nil
	}
	for _, argument := range parser.ListSequenceArguments(getResult(parser.ParseTree("SELECT " + column.Default))) {
		if sequence := s.findClass(parser.SplitQualifiedName(argument.GetSval().Sval)); sequence != nil {
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}

// findExactType returns the type that typmod stands for in a dump.
func (s *snapshot) findExactType(typmod value.Value) (value.Type, bool) {
	if index := firstExactTypmod - typmod.GetInt(); s.dump != nil && index >= 0 && index < int64(len(s.dump.exactTypes)) {
		return s.dump.exactTypes[index], true
	}
	return value.Type{}, false
}
