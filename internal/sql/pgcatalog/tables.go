package pgcatalog

import (
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// defineTables returns the tables of pg_catalog. Text stands in for the types aclitem and pg_node_tree.
func defineTables() []*Relation {
	return append(defineFeatureTables(),
		defineRelation("pg_namespace", 2615, listNamespaceRows, `oid:oid nspname:name nspowner:oid=10 nspacl:_text`),
		defineRelation("pg_class", 1259, listClassRows, `oid:oid relname:name relnamespace,reltype,reloftype:oid relowner:oid=10
			relam,relfilenode,reltablespace:oid relpages:int4 reltuples:float4=-1 relallvisible:int4 reltoastrelid:oid relhasindex,relisshared:bool
			relpersistence:char=p relkind:char relnatts,relchecks:int2 relhasrules,relhastriggers,relhassubclass,relrowsecurity,relforcerowsecurity:bool
			relispopulated:bool=t relreplident:char=n relispartition:bool relrewrite:oid +relfrozenxid,relminmxid:oid relacl,reloptions:_text relpartbound:text`),
		defineRelation("pg_attribute", 1249, listAttributeRows, `attrelid:oid attname:name atttypid:oid attstattarget:int4=-1 attlen,attnum:int2
			attndims:int4 attcacheoff:int4=-1 atttypmod:int4 attbyval:bool attalign:char=i attstorage,attcompression:char
			attnotnull,atthasdef,atthasmissing:bool attidentity,attgenerated:char attisdropped:bool attislocal:bool=t attinhcount:int4
			attcollation:oid attacl,attoptions,attfdwoptions:_text +attmissingval:text`),
		defineRelation("pg_attrdef", 2604, listDefaultRows, `oid,adrelid:oid adnum:int2 adbin:text`),
		defineRelation("pg_index", 2610, listIndexRows, `indexrelid,indrelid:oid indnatts,indnkeyatts:int2
			indisunique,indnullsnotdistinct,indisprimary,indisexclusion:bool indimmediate:bool=t indisclustered:bool indisvalid:bool=t indcheckxmin:bool
			indisready,indislive:bool=t indisreplident:bool indkey:int2vector indcollation,indclass:oidvector indoption:int2vector indexprs,indpred:text`),
		defineRelation("pg_constraint", 2606, listConstraintRows, `oid:oid conname:name connamespace:oid contype:char
			condeferrable,condeferred,convalidated:bool conrelid,contypid,conindid,conparentid,confrelid:oid confupdtype,confdeltype,confmatchtype:char
			conislocal:bool=t coninhcount:int4 connoinherit:bool conkey,confkey:_int2 conpfeqop,conppeqop,conffeqop:_oid confdelsetcols:_int2
			conexclop:_oid conbin:text`),
		defineRelation("pg_sequence", 2224, listSequenceRows, `seqrelid,seqtypid:oid seqstart,seqincrement,seqmax,seqmin:int8 seqcache:int8=1 seqcycle:bool`),
		defineRelation("pg_depend", 2608, listDependencyRows, `classid:oid=1259 objid:oid objsubid:int4 refclassid:oid=1259 refobjid:oid
			refobjsubid:int4 deptype:char`),
		defineRelation("pg_type", 1247, listTypeRows, `oid:oid typname:name typnamespace:oid=11 typowner:oid=10 typlen:int2 typbyval:bool
			typtype,typcategory:char typispreferred:bool typisdefined:bool=t typdelim:char=, typrelid:oid typsubscript:regproc typelem,typarray:oid
			typinput,typoutput,typreceive,typsend,typmodin,typmodout,typanalyze:regproc typalign:char=i typstorage:char typnotnull:bool typbasetype:oid
			typtypmod:int4=-1 typndims:int4 typcollation:oid typdefaultbin,typdefault:text typacl:_text`),
		defineRelation("pg_opclass", 2616, listOperatorClassRows, `oid:oid opcmethod:oid=403 opcname:name opcnamespace:oid=11 opcowner:oid=10
			opcfamily,opcintype:oid opcdefault:bool=t opckeytype:oid`),
		defineRelation("pg_proc", 1255, listRoutineRows, `oid:oid proname:name pronamespace:oid proowner:oid=10 prolang:oid procost:float4=100
			prorows:float4 provariadic:oid prosupport:regproc prokind:char prosecdef,proleakproof,proisstrict,proretset:bool provolatile:char=v
			proparallel:char=u pronargs,pronargdefaults:int2 prorettype:oid proargtypes:oidvector proallargtypes:_oid proargmodes:_char proargnames:_text
			proargdefaults:text protrftypes:_oid prosrc,probin,prosqlbody:text proconfig,proacl:_text`),
		defineRelation("pg_auth_members", 1261, listMembershipRows, `roleid,member:oid grantor:oid=10 admin_option:bool`),
		defineRelation("pg_database", 1262, listDatabaseRows, `oid:oid datname:name datdba:oid=10
			encoding:int4=6 datlocprovider:char=c datistemplate:bool datallowconn:bool=t datconnlimit:int4=-1 +datfrozenxid,datminmxid:oid dattablespace:oid=1663
			datcollate,datctype:text=C daticulocale,datcollversion:text datacl:_text`),
		defineRelation("pg_tablespace", 1213, listFixedRows(fields{"oid": defaultSpaceOID, "spcname": "pg_default"}),
			`oid:oid spcname:name spcowner:oid=10 spcacl,spcoptions:_text`),
		defineRelation("pg_am", 2601, listFixedRows(fields{"oid": heapOID, "amname": "heap", "amtype": "t"}, fields{"oid": btreeOID, "amname": "btree"}),
			`oid:oid amname:name amhandler:regproc amtype:char=i`),
		defineRelation("pg_language", 2612, listFixedRows(
			fields{"oid": sqlLanguageOID, "lanname": catalog.LanguageSQL}, fields{"oid": plpgsqlLanguageOID, "lanname": catalog.LanguagePLpgSQL, "lanispl": true},
		), `oid:oid lanname:name lanowner:oid=10 lanispl:bool lanpltrusted:bool=t lanplcallfoid,laninline,lanvalidator:oid lanacl:_text`),
		defineRelation("pg_collation", 3456, listFixedRows(
			fields{"oid": defaultCollationOID, "collname": "default", "collprovider": "d"}, fields{"oid": 950, "collname": "C"}, fields{"oid": 951, "collname": "POSIX"},
		), `oid:oid collname:name collnamespace:oid=11 collowner:oid=10 collprovider:char=c collisdeterministic:bool=t collencoding:int4=-1
			collcollate,collctype,colliculocale,collversion:text`),
	)
}

// defineFeatureTables returns the tables of further features. Clients also join those that Domicile lacks, which are empty.
func defineFeatureTables() []*Relation {
	return []*Relation{
		defineRelation("pg_description", 2609, listDescriptionRows, `objoid,classoid:oid objsubid:int4 description:text`),
		defineRelation("pg_shdescription", 2396, nil, `objoid,classoid:oid description:text`),
		defineRelation("pg_enum", 3501, listEnumRows, `oid,enumtypid:oid enumsortorder:float4 enumlabel:name`),
		defineRelation("pg_range", 3541, nil, `rngtypid,rngsubtype,rngmultitypid,rngcollation,rngsubopc:oid rngcanonical,rngsubdiff:regproc`),
		defineRelation("pg_inherits", 2611, nil, `inhrelid,inhparent:oid inhseqno:int4 inhdetachpending:bool`),
		defineRelation("pg_partitioned_table", 3350, nil, `partrelid:oid partstrat:char partnatts:int2 partdefid:oid partattrs:int2vector
			partclass,partcollation:oidvector partexprs:text`),
		defineRelation("pg_policy", 3256, nil, `oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:_oid polqual,polwithcheck:text`),
		defineRelation("pg_trigger", triggerCatalogOID, listTriggerRows, `oid,tgrelid,tgparentid:oid tgname:name tgfoid:oid tgtype:int2 tgenabled:char tgisinternal:bool
			tgconstrrelid,tgconstrindid,tgconstraint:oid tgdeferrable,tginitdeferred:bool tgnargs:int2 tgattr:int2vector tgargs:bytea tgqual:text
			tgoldtable,tgnewtable:name`),
		defineRelation("pg_rewrite", 2618, nil, `oid:oid rulename:name ev_class:oid ev_type,ev_enabled:char is_instead:bool ev_qual,ev_action:text`),
		defineRelation("pg_statistic_ext", 3381, nil, `oid,stxrelid:oid stxname:name stxnamespace,stxowner:oid stxstattarget:int4 stxkeys:int2vector
			stxkind:_char stxexprs:text`),
		defineRelation("pg_publication", 6104, listPublicationRows, `oid:oid pubname:name pubowner:oid puballtables,pubinsert,pubupdate,pubdelete,pubtruncate,pubviaroot:bool`),
		defineRelation("pg_publication_namespace", 6237, nil, `oid,pnpubid,pnnspid:oid`),
		defineRelation("pg_publication_rel", 6106, listPublicationMemberRows, `oid,prpubid,prrelid:oid prqual:text prattrs:int2vector`),
		defineRelation("pg_extension", 3079, listExtensionRows, `oid:oid extname:name extowner,extnamespace:oid extrelocatable:bool extversion:text extconfig:_oid
			extcondition:_text`),
		defineRelation("pg_foreign_table", 3118, nil, `ftrelid,ftserver:oid ftoptions:_text`),
		defineRelation("pg_db_role_setting", 2964, nil, `setdatabase,setrole:oid setconfig:_text`),
		defineRelation("pg_default_acl", 826, nil, `oid,defaclrole,defaclnamespace:oid defaclobjtype:char defaclacl:_text`),
	}
}

func listFixedRows(rows ...fields) func(*snapshot) []fields {
	return func(*snapshot) []fields { return rows }
}

func listDatabaseRows(s *snapshot) []fields {
	return []fields{{"oid": databaseOID, "datname": databaseName, "datctype": s.findFixedSetting("lc_ctype")}}
}

func (s *snapshot) listSchemas() []string { return slices.Sorted(maps.Keys(s.schemaOIDs)) }

func listNamespaceRows(s *snapshot) (rows []fields) {
	for _, name := range s.listSchemas() {
		rows = append(rows, fields{"oid": s.schemaOIDs[name], "nspname": name})
	}
	return rows
}

func listClassRows(s *snapshot) (rows []fields) {
	checkCounts := map[*class]int{}
	for _, k := range s.constraints {
		if k.kind == checkKind {
			checkCounts[k.owner]++
		}
	}
	for _, c := range s.classes {
		row := fields{
			"oid": c.oid, "relname": c.name, "relnamespace": s.schemaOIDs[c.schema], "relkind": c.kind, "relnatts": len(c.columns),
			"relam": map[string]int{tableKind: heapOID, indexKind: btreeOID}[c.kind], "relchecks": checkCounts[c],
		}
		if t := c.table; t != nil {
			// psql lists foreign keys only for a table with triggers, which is how PostgreSQL enforces them.
			row["relhastriggers"] = len(t.Triggers)+len(t.ForeignKeys) > 0 || len(s.catalog.ListChildren(t.ID)) > 0
			row["relhasindex"], row["relreplident"], row["relacl"] = c.hasIndex(), "d", formatGrants(t.Grants)
			row["relnatts"] = len(c.columns) + len(t.DroppedAttributeNumbers)
		} else if c.kind == indexKind {
			row["reltuples"] = 0
		}
		rows = append(rows, row)
	}
	return rows
}

func (c *class) hasIndex() bool {
	return c.table != nil && (c.table.HasPrimaryKey() || len(c.table.Indexes) > 0)
}

// formatGrants returns the text format of the aclitem of each grantee.
func formatGrants(grants catalog.Grants) (items []string) {
	for _, grantee := range slices.Sorted(maps.Keys(grants)) {
		item := builtin.QuoteIdentifier(grantee) + "="
		if grantee == catalog.PublicGrantee {
			item = "="
		}
		for i, privilege := range []catalog.Privileges{catalog.Insert, catalog.Select, catalog.Update, catalog.Delete, catalog.Execute} {
			if grants[grantee]&privilege != 0 {
				item += "arwdX"[i : i+1]
			}
		}
		items = append(items, item+"/"+catalog.AdminRole)
	}
	return items
}

func listAttributeRows(s *snapshot) (rows []fields) {
	for _, c := range s.classes {
		for i, column := range c.columns {
			typ := column.Type
			row := fields{
				"attrelid": c.oid, "attname": column.Name, "atttypid": typ.OID(), "attlen": typ.GetSize(), "attnum": c.getAttributeNumber(i), "atttypmod": typ.GetTypmod(),
				"attbyval": isPassedByValue(typ), "attstorage": getStorage(typ), "attnotnull": column.IsNotNull, "atthasdef": hasDefault(column),
				"attidentity": column.Identity, "attcollation": getCollation(typ),
			}
			if rows = append(rows, row); typ.Kind > value.Array {
				row["attndims"] = 1
			}
		}
	}
	return rows
}

func listDefaultRows(s *snapshot) (rows []fields) {
	for _, c := range s.classes {
		for i, column := range c.columns {
			if hasDefault(column) {
				rows = append(rows, fields{"oid": s.allocateOID("default", c.oid, column.Field), "adrelid": c.oid, "adnum": c.getAttributeNumber(i), "adbin": s.formatDefault(column)})
			}
		}
	}
	return rows
}

func listIndexRows(s *snapshot) (rows []fields) {
	for _, index := range s.listClasses(indexKind) {
		var collations, operatorClasses []uint32
		var options []int
		var expressions []string
		for position, key := range index.keys {
			typ := index.columns[position].Type
			collations, operatorClasses = append(collations, getCollation(typ)), append(operatorClasses, getOperatorClassOID(key.OperatorClass, typ))
			if options = append(options, encodeSortOptions(key)); key.Expression != "" {
				expressions = append(expressions, index.formatIndexKey(position))
			}
		}
		var predicate any
		if index.predicate != "" {
			predicate = parenthesize(index.predicate)
		}
		keyCount := len(index.keyNumbers)
		rows = append(rows, fields{
			"indexrelid": index.oid, "indrelid": index.owner.oid, "indnatts": len(index.columns), "indnkeyatts": keyCount, "indisunique": index.isUnique,
			"indisprimary": index.isPrimary, "indkey": slices.Concat(index.keyNumbers, index.includedNumbers), "indcollation": collations, "indclass": operatorClasses,
			"indoption": options, "indexprs": selectIf(expressions != nil, strings.Join(expressions, ", ")), "indpred": predicate,
		})
	}
	return rows
}

func listConstraintRows(s *snapshot) (rows []fields) {
	for _, k := range s.constraints {
		row := fields{
			"oid": k.oid, "conname": k.name, "connamespace": s.schemaOIDs[k.owner.schema], "contype": k.kind, "convalidated": !k.isNotValid,
			"conrelid": k.owner.oid, "connoinherit": k.kind != checkKind, "conkey": k.keyNumbers, "conbin": selectIf(k.kind == checkKind, "("+k.expression+")"),
			"confupdtype": " ", "confdeltype": " ", "confmatchtype": " ",
		}
		if k.index != nil {
			row["conindid"] = k.index.oid
		}
		if key := k.foreignKey; key != nil {
			row["confrelid"], row["confkey"], row["confmatchtype"] = k.index.owner.oid, listAttributeNumbers(k.index.owner.table, key.ParentColumns), "s"
			row["condeferrable"], row["condeferred"], row["confdelsetcols"] = key.IsDeferrable, key.IsInitiallyDeferred, k.listNulledNumbers()
			row["confupdtype"], row["confdeltype"] = referentialActions[getUpdateAction(key)].code, referentialActions[key.OnDelete].code
		}
		rows = append(rows, row)
	}
	return rows
}

func listSequenceRows(s *snapshot) (rows []fields) {
	for _, c := range s.listClasses(sequenceKind) {
		rows = append(rows, fields{
			"seqrelid": c.oid, "seqtypid": value.NewType(c.sequence.Kind).OID(), "seqstart": c.sequence.Start, "seqincrement": c.sequence.Increment,
			"seqmax": c.sequence.Max, "seqmin": c.sequence.Min,
		})
	}
	return rows
}

// listDependencyRows lists only the columns that own sequences.
func listDependencyRows(s *snapshot) (rows []fields) {
	for _, c := range s.listClasses(sequenceKind) {
		table := s.catalog.GetTable(c.sequence.OwnerTable)
		if table == nil {
			continue
		}
		owner := getObject[class](s, GetTableOID(table))
		for i, column := range owner.columns {
			if column.Field != c.sequence.OwnerField {
				continue
			}
			row := fields{"objid": c.oid, "refobjid": owner.oid, "refobjsubid": owner.getAttributeNumber(i), "deptype": "a"}
			if rows = append(rows, row); column.Identity != "" {
				row["deptype"] = "i"
			}
		}
	}
	return rows
}

var parameterModeCodes = [...]string{catalog.In: "i", catalog.Out: "o", catalog.InOut: "b", catalog.TableColumn: "t"}

func listRoutineRows(s *snapshot) (rows []fields) {
	if !s.version.IsBeforeVersion4 {
		rows = listBuiltinRoutineRows()
	}
	for _, r := range s.routines {
		var inputTypes, allTypes []uint32
		var modes, names []string
		for _, parameter := range r.Parameters {
			allTypes, modes, names = append(allTypes, parameter.Type.OID()), append(modes, parameterModeCodes[parameter.Mode]), append(names, parameter.Name)
			if parameter.Mode.IsInput() {
				inputTypes = append(inputTypes, parameter.Type.OID())
			}
		}
		hasOutputs := len(r.ListOutputs()) > 0
		row := fields{
			"oid": r.oid, "proname": r.Name, "pronamespace": s.schemaOIDs[r.Schema], "prolang": sqlLanguageOID, "prokind": "f", "proisstrict": r.IsStrict,
			"proretset": r.ReturnsSet, "pronargs": len(inputTypes), "prorettype": r.ReturnType.OID(), "proargtypes": inputTypes, "prosrc": r.Body,
			"proallargtypes": selectIf(hasOutputs, allTypes), "proargmodes": selectIf(hasOutputs, modes), "proacl": formatGrants(r.Grants),
			"proargnames": selectIf(slices.ContainsFunc(names, func(name string) bool { return name != "" }), names),
		}
		if !s.version.IsVersion1 {
			row["provolatile"], row["prosecdef"] = parser.ParseVolatility(r.Source), r.IsSecurityDefiner
		}
		if len(r.GetGrants()) == 0 && s.version.ClusterVersion >= 5 {
			row["proacl"] = formatFullACL("f", nil) // NULL would mean that PUBLIC may execute it
		}
		if s.version.ClusterVersion >= 5 {
			searchPath := FormatSearchPath(r.Routine)
			row["proconfig"] = selectIf(searchPath != "", []string{"search_path=" + searchPath})
		}
		if r.IsTrigger {
			row["prorettype"] = triggerTypeOID
		}
		if r.Language == catalog.LanguagePLpgSQL {
			row["prolang"] = plpgsqlLanguageOID
		}
		if rows = append(rows, row); r.IsProcedure {
			row["prokind"] = "p"
		}
	}
	return rows
}

func listMembershipRows(s *snapshot) (rows []fields) {
	for _, role := range s.catalog.ListVisibleRoles(s.version.IsBeforeVersion4) {
		for _, group := range role.MemberOf {
			rows = append(rows, fields{"roleid": s.roleOIDs[group], "member": s.roleOIDs[role.Name]})
		}
	}
	return rows
}
