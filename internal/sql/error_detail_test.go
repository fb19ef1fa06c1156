package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestErrorDetailNeedsSelectPrivilege(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE payouts (id int PRIMARY KEY, account text, batch int NOT NULL CHECK (batch > 0), UNIQUE (account, batch));
		CREATE TABLE receipts (id int PRIMARY KEY, account text, batch int, FOREIGN KEY (account, batch) REFERENCES payouts (account, batch));
		CREATE USER writer; CREATE USER reader; GRANT UPDATE, DELETE ON payouts, receipts TO writer; GRANT ALL ON payouts, receipts TO reader`)
	d.mustExecute("INSERT INTO payouts VALUES (1, 'secret', 1), (2, 'secret', 2); INSERT INTO receipts VALUES (1, 'secret', 1)")
	for text, code := range map[string]string{
		"UPDATE payouts SET batch = NULL": "23502",
		"UPDATE payouts SET batch = 0":    "23514",
		"UPDATE payouts SET batch = 1":    "23505",
		"UPDATE receipts SET batch = 3":   "23503",
		"DELETE FROM payouts":             "23503",
		`DO $$ DECLARE d text; BEGIN DELETE FROM payouts;
			EXCEPTION WHEN others THEN GET STACKED DIAGNOSTICS d = PG_EXCEPTION_DETAIL; RAISE '%', d; END $$`: "P0001",
	} {
		d.role = "reader"
		assert.Contains(t, d.executeScript(text), "secret")
		d.role = "writer"
		assert.Contains(t, d.replayAsVersion2(text), "secret")
		outcome := d.executeScript(text)
		assert.Contains(t, outcome, code)
		assert.NotContains(t, outcome, "secret")
	}
}
