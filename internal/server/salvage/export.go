package salvage

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/principal"
)

// exporter writes the result of a replay.
type exporter struct {
	*replayer
	// era is that of global and catalog.
	era           txn.Era
	newestCatalog *catalog.Catalog
	global        *globallog.Snapshot
	catalog       *catalog.Catalog
	rowList       *outputFile
	columns       map[*catalog.Column]*columnSummary
}

// columnSummary describes the exported values of a column, in all homes.
type columnSummary struct {
	hasNull, hasInteger bool
	minimum, maximum    int64
}

func (r *replayer) writeExport(ctx context.Context, era txn.Era) (err error) {
	e := &exporter{replayer: r, era: era, global: r.eras[era], columns: map[*catalog.Column]*columnSummary{}}
	var stage *catalog.Stage
	if e.catalog, stage, err = r.loadSchema(era); err != nil {
		return err
	}
	if e.newestCatalog, _, err = r.loadSchema(r.newestStart.Era); err != nil {
		return err
	}
	if stage != nil {
		r.report.addProblem("A schema change was in progress. The schema is that from before it, but the rows may have the writes of its transaction.")
	}
	e.rowList = r.createFile(rowListFileName)
	e.rowList.writeTexts("home", "table", "key", "column", "problem")
	for home := range r.topology.GetHomes().All() {
		r.describeHome(home)
	}
	r.report.homes = append(r.report.homes, fmt.Sprintf("global\t%s\t%v", formatTime(r.newestStart.Time), r.newestStart.GetLastPosition()))
	for home := range r.topology.GetHomes().With(txn.Global).All() {
		if err == nil {
			err = e.writeHome(ctx, home)
		}
	}
	if err = errors.Join(err, e.rowList.closeFile()); err != nil {
		return err
	}
	postData, err := e.formatPostData()
	return errors.Join(err, r.writeFile(schemaFileName, e.formatSchema()), r.writeFile(postDataFileName, postData), e.writeRecordList(), e.writeDeferredCalls())
}

// scanRows is sourceSet.scanMerged for any home.
func (e *exporter) scanRows(span txn.Span, visit func(mergedRow) error) error {
	if span.Start.GetHome() != txn.Global {
		return e.sources.scanMerged(span, visit)
	}
	return e.global.Scan(span, 0, func(key txn.Key, stored row.Row) (bool, error) {
		err := visit(mergedRow{key: key, row: stored})
		return err == nil, err
	})
}

func (e *exporter) writeHome(ctx context.Context, home txn.Home) error {
	// As in a dump, the two settings allow NULL in a NOT NULL personal column.
	script := "\\set ON_ERROR_STOP on\n\\encoding UTF8\nSET check_function_bodies = off;\nSET row_security = off;\n"
	if home == e.region {
		// \copy would send the personal values before a gateway abroad refuses them.
		name := parser.QuoteString(e.topology.GetHomeName(home))
		script += fmt.Sprintf("DO $$ BEGIN IF domicile.current_region() <> %[1]s THEN RAISE EXCEPTION 'run this script at a gateway of region %%', %[1]s; END IF; END $$;\n", name)
	}
	var loadCommands string
	for _, t := range e.listTablesParentsFirst() {
		if t.Kind == catalog.HomedByColumn && home == txn.Global || t.Kind != catalog.HomedByColumn && home != t.Home {
			continue
		}
		commands, err := e.writeTable(ctx, home, t)
		if err != nil {
			return fmt.Errorf("export table %s of home %s: %w", formatTableName(t), e.topology.GetHomeName(home), err)
		}
		if loadCommands += commands; commands != "" {
			script += formatIdentityCheck(t)
		}
	}
	return e.writeFile(filepath.Join(e.topology.GetHomeName(home), loadFileName), script+loadCommands+"RESET check_function_bodies;\nRESET row_security;\n")
}

// listTablesParentsFirst orders the tables so that each follows the parents of its subject links.
func (e *exporter) listTablesParentsFirst() []*catalog.Table {
	return e.listTablesAbove(e.catalog.ListTables())
}

// listTablesAbove returns tables and those that their subject links reach, each after its parents.
func (e *exporter) listTablesAbove(tables []*catalog.Table) (ordered []*catalog.Table) {
	isVisited := map[txn.RelationID]bool{}
	var visitTable func(*catalog.Table)
	visitTable = func(t *catalog.Table) {
		if !isVisited[t.ID] {
			isVisited[t.ID] = true
			for _, key := range t.ForeignKeys {
				if isLinkToParent(t, &key) {
					visitTable(e.catalog.GetTable(key.Parent))
				}
			}
			ordered = append(ordered, t)
		}
	}
	for _, t := range tables {
		visitTable(t)
	}
	return ordered
}

// listSubjectLinks returns the foreign keys of t that satisfy precedesRows.
func (e *exporter) listSubjectLinks(t *catalog.Table) []catalog.ForeignKey {
	return slices.DeleteFunc(slices.Clone(t.ForeignKeys), func(key catalog.ForeignKey) bool { return !e.precedesRows(t, &key) })
}

// precedesRows reports whether key, of t, is a subject link that is part of CREATE TABLE. Rows may violate one that is NOT VALID, so that
// follows them. So do all links of a table that has several, if it might have two data subjects without such a one.
func (e *exporter) precedesRows(t *catalog.Table, key *catalog.ForeignKey) bool {
	return isLinkToParent(t, key) && !key.IsNotValid && (!hasSeveralLinks(t) || !e.reachesInvalidLink(t))
}

func isLinkToParent(t *catalog.Table, key *catalog.ForeignKey) bool {
	return key.IsSubjectLink && key.Parent != t.ID
}

// reachesInvalidLink reports whether t or a table above it has a subject link that is NOT VALID.
func (e *exporter) reachesInvalidLink(t *catalog.Table) bool {
	return slices.ContainsFunc(e.listTablesAbove([]*catalog.Table{t}), func(above *catalog.Table) bool {
		return slices.ContainsFunc(above.ForeignKeys, func(key catalog.ForeignKey) bool { return isLinkToParent(above, &key) && key.IsNotValid })
	})
}

func hasSeveralLinks(t *catalog.Table) bool {
	return len(slices.DeleteFunc(slices.Clone(t.ForeignKeys), func(key catalog.ForeignKey) bool { return !key.IsSubjectLink })) > 1
}

func (e *exporter) writeRecordList() error {
	file := e.createFile(recordListFileName)
	file.writeTexts("time", "id", "homes", "outcome")
	slices.SortFunc(e.report.records, slices.Compare)
	for _, fields := range e.report.records {
		file.writeTexts(fields...)
	}
	if count := len(e.report.records); count > 0 {
		e.report.addProblem("%s lists %d logged transactions that are not wholly applied, or whose outcome no file proves.", recordListFileName, count)
	}
	return file.closeFile()
}

func (e *exporter) writeDeferredCalls() (err error) {
	file, callCount := e.createFile(deferredCallsFileName), 0
	file.writeTexts("home", "role", "time_zone", "call")
	for home := range e.topology.GetHomes().All() {
		for awaited := range e.topology.GetHomes().With(txn.Global).All() {
			err = errors.Join(err, e.scanRows(sql.NewCallQueueSpan(home, awaited), func(queued mergedRow) error {
				call := sql.DecodeDeferredCall(queued.row)
				file.writeTexts(e.topology.GetHomeName(home), principal.Decode(call.Role).GetCurrentUser(), call.TimeZone, call.FormatInvocation())
				callCount++
				return nil
			}))
		}
	}
	if callCount > 0 {
		e.report.addProblem("%s lists %d deferred calls that have not run. The load does not repeat them.", deferredCallsFileName, callCount)
	}
	return errors.Join(err, file.closeFile())
}
