package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDisclosuresListsEveryTestOfAPersonalValue(t *testing.T) {
	const listing = "SELECT routine, branches FROM domicile.disclosures"
	for _, body := range []string{
		"INSERT INTO riders VALUES ('eu', 1, candidate) ON CONFLICT (home, phone) DO NOTHING",
		"UPDATE riders SET is_equal = nullif(phone, candidate) IS NULL",
		"UPDATE riders SET is_equal = EXISTS (SELECT FROM riders a JOIN riders b USING (phone))",
	} {
		d := newTestDatabase(t)
		d.mustExecute(`CREATE TABLE riders (home region, id int, phone personal.text, is_equal boolean, PRIMARY KEY (home, id), UNIQUE (home, phone));
			CREATE PROCEDURE set_phone(candidate personal.text) LANGUAGE sql AS 'UPDATE riders SET phone = lower(candidate)';
			CREATE PROCEDURE match_phone(candidate personal.text) LANGUAGE sql AS $$` + body + "$$")
		assert.Equal(t, "routine:text | branches:bool\n> match_phone | t\nSELECT 1", d.mustExecute(listing), body)
		assert.Contains(t, d.replayAsVersion2(listing), "SELECT 0", body)
	}
}
