package backup

import (
	"strings"
	"testing"
)

const (
	deleteCards     = "DELETE FROM cards"
	insertOwnedCard = "INSERT INTO cards VALUES (7, 1, NULL)"
	reassignCards   = "UPDATE cards SET rider_id = 2"
	eraseFirstRider = "CALL domicile.erase('riders', 'eu', 1)"
)

// requireAmbiguousCard fails unless only the answer 'both' for rider 1 erases the backed-up card.
func (d *modelDatabase) requireAmbiguousCard() {
	d.requireRefusal(eraseFirstRider)
	d.requireAllErased(false, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'current')")
	d.requireAllErased(true, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')")
}

// newFilledCardDatabase is newLateLinkDatabase with a value in rider_id, which permits TRUNCATE and DROP TABLE. It runs scripts before the declaration.
func newFilledCardDatabase(t *testing.T, scripts ...string) *modelDatabase {
	d := newModelDatabase(t)
	d.mustExecute("CREATE TABLE riders (id int PRIMARY KEY, name personal.text); CREATE TABLE cards (id int PRIMARY KEY, rider_id int, token personal.text)")
	d.mustExecute("INSERT INTO riders (id) VALUES (1), (2); INSERT INTO cards VALUES (7, 0, 'token')")
	d.createBackup()
	d.requireAllErased(false, append(scripts, "ALTER TABLE cards ADD CONSTRAINT c_data_subject FOREIGN KEY (rider_id) REFERENCES riders")...)
	return d
}

func TestOwnerlessKeyThatOneTransactionReusesAndReleasesIsAmbiguous(t *testing.T) {
	for _, statement := range []string{deleteCards, reassignCards} {
		t.Run(statement, func(t *testing.T) {
			d := newLateLinkDatabase(t)
			d.mustExecute(deleteCards + ";" + insertOwnedCard + ";" + statement)
			d.requireAmbiguousCard()
		})
	}
}

func TestOwnerlessKeyThatAnOlderTransactionReleasesIsAmbiguous(t *testing.T) {
	for _, statement := range []string{deleteCards, reassignCards} {
		t.Run(statement, func(t *testing.T) {
			d := newLateLinkDatabase(t)
			earlySerial := d.serial
			d.serial++
			d.requireAllErased(false, deleteCards, insertOwnedCard)
			lastSerial := d.serial
			d.serial = earlySerial
			d.mustExecute(statement)
			d.serial = lastSerial
			d.requireAmbiguousCard()
		})
	}
}

func TestOwnerlessKeyThatIsReusedAfterATruncationIsAmbiguous(t *testing.T) {
	d := newModelDatabase(t)
	d.mustExecute(createReusedTables)
	d.mustExecute("INSERT INTO riders (id) VALUES (1); INSERT INTO cards VALUES (7, NULL, 'guest')")
	d.createBackup()
	d.requireAllErased(false, "TRUNCATE cards", insertOwnedCard)
	d.requireAmbiguousCard()
}

func TestReusedOwnerlessKeyStaysAmbiguousAfterItsRowOrLinkEnds(t *testing.T) {
	for _, statement := range []string{"DROP TABLE cards", "TRUNCATE cards", "ALTER TABLE cards DROP token; ALTER TABLE cards DROP CONSTRAINT c_data_subject", deleteCards, reassignCards} {
		for _, release := range []string{deleteCards, "TRUNCATE cards"} {
			t.Run(release+";"+statement, func(t *testing.T) {
				d := newFilledCardDatabase(t, release)
				d.requireAllErased(false, insertOwnedCard, statement)
				d.requireAmbiguousCard()
			})
		}
	}
}

func TestReleaseAfterTheOwnersRowNeedsNoAnswer(t *testing.T) {
	for _, statement := range []string{"TRUNCATE cards", deleteCards} {
		t.Run(statement, func(t *testing.T) {
			d := newFilledCardDatabase(t, "UPDATE cards SET rider_id = 1")
			d.requireAllErased(false, statement, "INSERT INTO cards VALUES (7, NULL, NULL)", deleteCards, insertOwnedCard, "TRUNCATE cards", insertOwnedCard)
			d.requireAllErased(true, eraseFirstRider)
		})
	}
}

func TestErasureSparesAnOwnerlessRowThatFollowedItsSubjectsRow(t *testing.T) {
	for _, script := range []string{
		"UPDATE cards SET rider_id = NULL, token = 'guest'",
		deleteCards + "; INSERT INTO cards VALUES (7, NULL, 'guest')",
		"TRUNCATE cards; INSERT INTO cards VALUES (7, NULL, 'guest')",
	} {
		t.Run(script, func(t *testing.T) {
			d := newFilledCardDatabase(t, "UPDATE cards SET rider_id = 1")
			d.requireAllErased(false, strings.Split(script, ";")...)
			d.createBackup()
			d.mustExecute(eraseFirstRider)
			d.requireErased(nil, func(b *modelBackup, _ uint64, _ bool) bool { return b == d.backups[0] })
		})
	}
}

func TestTruncatedRowKeepsItsOwnerAfterTheNextRowLeavesAnother(t *testing.T) {
	d := newFilledCardDatabase(t, "UPDATE cards SET rider_id = 1")
	d.requireAllErased(false, "TRUNCATE cards", "INSERT INTO cards VALUES (7, 2, NULL)", deleteCards)
	d.requireAllErased(true, eraseFirstRider)
}
