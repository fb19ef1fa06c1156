package sql

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The gateway's checks keep a value that is personal from becoming a shared one. They do not apply to what was shared already in
// the cluster of a dump. A dump of PostgreSQL gives no such assurance, and sets an empty search_path.

// findDumpSearchPath returns search_path if the session has the settings with which a dump starts, and "" otherwise.
func (t *Transaction) findDumpSearchPath() string {
	if getSetting := t.environment.GetSetting; getSetting != nil && getSetting("check_function_bodies") == "off" && getSetting("row_security") == "off" {
		return getSetting("search_path")
	}
	return ""
}

// unmarkedDumpSearchPath is that of the dumps before cluster version 5.
const unmarkedDumpSearchPath = catalog.PublicSchema

// isLoadingOwnDump reports whether the session loads a dump of Domicile, or a salvage export.
func (t *Transaction) isLoadingOwnDump() bool {
	searchPath := t.findDumpSearchPath()
	return searchPath == unmarkedDumpSearchPath || strings.Contains(searchPath, catalog.DumpMarker)
}

// mayDisclose reports whether the role of call could avoid the check for repeated values with domicile.disclose.
func (call *Call) mayDisclose() bool {
	role, err := call.Prepared.catalog.ResolvePrincipal(call.role)
	return err == nil && call.Prepared.catalog.HasPrivilegesOf(role, catalog.DiscloseRole)
}

// isLoadingUnmarkedDump reports whether calls load a dump that does not say which columns were personal.
func (t *Transaction) isLoadingUnmarkedDump(calls []*Call) bool {
	return t.findDumpSearchPath() == unmarkedDumpSearchPath && !slices.ContainsFunc(calls, func(call *Call) bool { return !call.mayDisclose() })
}

// findRestoringCalls returns the elements of calls that insert rows of a dump into tables whose personal columns are unchanged.
func (t *Transaction) findRestoringCalls(calls []*Call) map[*Call]bool {
	searchPath := t.findDumpSearchPath()
	if !strings.Contains(searchPath, catalog.DumpMarker) {
		return nil
	}
	restoring, isMarked := map[*Call]bool{}, map[*compiledStatement]bool{}
	for _, call := range calls {
		source := call.Prepared.source
		if _, isKnown := isMarked[source]; !isKnown {
			isMarked[source] = strings.HasPrefix(source.command, "INSERT") && !slices.ContainsFunc(source.dependencies.tables, func(table *catalog.Table) bool {
				return table.HasPersonalColumn() && !strings.Contains(searchPath, table.FormatDumpMarker())
			})
		}
		if isMarked[source] && len(call.personalArguments) > 0 && call.mayDisclose() {
			restoring[call] = true
		}
	}
	return restoring
}
