package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReferenceToADroppedColumnResolvesToNull(t *testing.T) {
	d := newTestDatabaseAt(t, 4)
	runCase(d, "CREATE TABLE cards (home region, id bigint, token personal.text, holder personal.text, PRIMARY KEY (home, id))")
	runCase(d, "INSERT INTO cards VALUES ('eu', 1, 'canary-token', 'canary-holder')")
	references := d.startTransaction("SELECT domicile.ref(token), domicile.ref(holder) FROM cards", ReadOnly).results[0].Rows[0]
	query := fmt.Sprintf("SELECT domicile.resolve('%s'), domicile.resolve('%s')", references[0].GetText(), references[1].GetText())
	runCase(d, "ALTER TABLE cards DROP COLUMN token")
	require.Contains(t, runCase(d, query), "> canary-token | canary-holder", "cluster version 4 keeps its result")
	require.Contains(t, runCase(d, "\\finalize\n"+query), "> NULL | canary-holder")
}
