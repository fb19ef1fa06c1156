package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// In each case a transaction begins and runs ownWrite, another session runs otherWrite and erases rider #, and the
// transaction runs query.
func TestNoResultOfAnOlderTransactionDependsOnAnErasedValue(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu-a").query(`CREATE TABLE riders (id int PRIMARY KEY, visits int, phone personal.text UNIQUE, login personal.text);
		CREATE TABLE cards (id int PRIMARY KEY, rider_id int CONSTRAINT cards_data_subject REFERENCES riders ON DELETE CASCADE, holder personal.text);
		CREATE TABLE trips (rider_id int CONSTRAINT trips_rider REFERENCES riders ON DELETE CASCADE, id int, pickup personal.text, PRIMARY KEY (rider_id, id))`)
	const (
		shareLogin  = "INSERT INTO riders (id, login) VALUES (-#, NULL); UPDATE riders SET login = 'shared' WHERE id IN (-#, #)"
		deriveLogin = "UPDATE riders SET login = upper(phone) WHERE id = #"
		copyPhone   = "INSERT INTO cards SELECT #00, id, phone FROM riders WHERE id = #"
		changePhone = "UPDATE riders SET phone = 'other-#' WHERE id = #"
		findPhone   = "SELECT id FROM riders WHERE phone = 'phone-#'"
		comparison  = "SELECT count(*) FROM riders WHERE id = # AND phone > upper(phone)"
	)
	for index, test := range []struct{ name, setup, ownWrite, otherWrite, query string }{
		{name: "reference of two subjects", setup: shareLogin, query: "SELECT login FROM riders WHERE id IN (-#, #)"},
		{
			name: "rewritten reference of two subjects", setup: shareLogin, query: "SELECT login FROM riders WHERE id = #",
			ownWrite: "UPDATE riders SET visits = 1 WHERE id = #; UPDATE riders SET visits = 1 WHERE id = -#",
		},
		{name: "copy", ownWrite: copyPhone, query: "SELECT holder FROM cards WHERE id = #00"},
		{name: "copy in a cursor", ownWrite: copyPhone + "; DECLARE c CURSOR FOR SELECT lower(holder) FROM cards WHERE id = #00", query: "FETCH c"},
		{name: "branch on a derived value", ownWrite: deriveLogin, query: "SELECT id FROM riders WHERE id = # AND login LIKE 'P%'"},
		{name: "error from a derived value", ownWrite: deriveLogin, query: "SELECT login::int FROM riders WHERE id = #"},
		{name: "memoized branch", ownWrite: comparison, query: comparison},
		{name: "index entry of an overwritten value", otherWrite: changePhone, query: findPhone},
		{name: "index entry of a deleted row", otherWrite: "DELETE FROM riders WHERE id = #", query: findPhone},
		{name: "duplicate of an overwritten value", otherWrite: changePhone, query: "INSERT INTO riders (id, phone) VALUES (0, 'phone-#')"},
		{
			name: "dropped column and key", setup: "INSERT INTO trips VALUES (#, 1, 'street')", query: "SELECT pickup FROM trips",
			otherWrite: "ALTER TABLE trips DROP COLUMN pickup, DROP CONSTRAINT trips_rider",
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			eraser, reader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
			insertID := strings.NewReplacer("#", fmt.Sprint(index+1)).Replace
			eraser.query(insertID("INSERT INTO riders (id, phone) VALUES (#, 'phone-#'), (#000, 'live-#');" + test.setup))
			reader.continueSession(eraser)
			reader.query(insertID("BEGIN; SELECT count(*) FROM riders;" + test.ownWrite))
			if test.otherWrite != "" {
				eraser.query(insertID(test.otherWrite))
			}
			eraser.query(insertID("CALL domicile.erase('riders', 'eu', #)"))
			reader.requireRows(insertID("LIVE-#"), insertID("SELECT upper(phone) FROM riders WHERE id = #000"))
			reader.requireCode("40001", insertID(test.query))
		})
	}
}
