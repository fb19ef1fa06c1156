package catalog

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// DumpMarker is a schema in the search_path that a dump of Domicile sets, and the prefix of each Table.FormatDumpMarker. None of
// them exists. That setting is the only one of a dump that the server chooses, and pg_restore gives it to each of its sessions.
const DumpMarker = "domicile_dump"

// FormatDumpMarker returns the schema by which a dump states that t had exactly its current personal columns.
func (t *Table) FormatDumpMarker() string {
	names := []string{t.Schema, t.Name}
	for _, column := range t.Columns {
		if column.Type.IsPersonal {
			names = append(names, column.Name)
		}
	}
	return fmt.Sprintf("%s_%016x", DumpMarker, xxhash.Sum64String(fmt.Sprintf("%q", names)))
}
