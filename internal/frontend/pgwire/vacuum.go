package pgwire

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// runVacuum checks the names in VACUUM or ANALYZE, and does nothing else: storage reclaims space by
// itself, and plans use no statistics.
func (c *connection) runVacuum(node *pg_query.VacuumStmt) (string, error) {
	if node.IsVacuumcmd && c.transaction.isBlock() {
		return "", sqlerr.New(sqlerr.ActiveSQLTransaction, "VACUUM cannot run inside a transaction block")
	}
	for _, relation := range node.Rels {
		query := formatColumnQuery(relation.GetVacuumRelation().Relation, relation.GetVacuumRelation().VaCols)
		if _, err := c.prepareGeneratedStatement(query, nil); err != nil {
			return "", err
		}
	}
	if node.IsVacuumcmd {
		return "VACUUM", nil
	}
	return "ANALYZE", nil
}
