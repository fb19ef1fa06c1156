package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func testPersonalTypesOfPrepare(t *testing.T, cluster *devtest.Cluster) {
	eu := connect(t, cluster, "eu")
	eu.query(`CREATE TABLE visitors (home region, id int, name personal.text, note text, PRIMARY KEY (home, id));
		CREATE FUNCTION set_note(n text) RETURNS void LANGUAGE sql AS 'UPDATE visitors SET note = n'`)
	eu.requireCode("42501", "PREPARE to_column (int, personal.text) AS UPDATE visitors SET note = $2 WHERE id = $1")
	eu.requireCode("42501", "PREPARE to_parameter (personal.text) AS SELECT set_note($1)")
	eu.query("PREPARE add_visitor (int, personal.text, personal.int8) AS INSERT INTO visitors VALUES ('eu', $1, $2)")
	eu.query("EXECUTE add_visitor (1, 'Ada', 0)")
	eu.requireRows("Ada", "SELECT name FROM visitors")

	// The declaration also holds for the plan that follows a schema change.
	eu.query("ALTER TABLE visitors DROP name")
	eu.query("ALTER TABLE visitors DROP note, ADD name text")
	eu.requireCode("42501", "EXECUTE add_visitor (2, 'Grace', 0)")
}
