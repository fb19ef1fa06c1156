package sql

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

// hasName reports whether a row of tableName has a personal name.
func (d *testDatabase) hasName(tableName string) bool {
	return checkCanary("", []byte(d.mustExecute("SELECT name FROM "+tableName))) != nil
}

func TestTablesAreRelatedIfOneMayHaveReplacedTheOther(t *testing.T) {
	for _, testCase := range []struct {
		script, erasedTable string
		isRelated           bool
	}{
		{"ALTER TABLE riders RENAME TO old; CREATE TABLE riders" + holderColumns, "riders", true},
		{"DROP TABLE riders; CREATE TABLE riders (id text PRIMARY KEY, name personal.text); ALTER TABLE riders RENAME TO users", "users", true},
		{"CREATE TABLE users (id int PRIMARY KEY REFERENCES riders, name personal.text); DROP TABLE riders CASCADE", "users", true},
		{"CREATE TABLE users" + holderColumns, "users", false},
		{"DROP TABLE riders; CREATE TABLE users" + holderColumns, "users", false},
	} {
		d := newTestDatabase(t)
		d.mustExecute("CREATE TABLE riders" + holderColumns)
		d.registerBackup("first", "id")
		var expected []holder.Subject
		if testCase.isRelated {
			expected = append(expected, d.readTarget("riders", 1).GetSubject())
		}
		d.mustExecute(testCase.script)
		d.mustExecute(fmt.Sprintf("CALL domicile.erase('%s', 'eu', '1')", testCase.erasedTable))
		assert.ElementsMatch(t, expected, d.takeRequests()[0].Related, testCase.script)
	}
}

func TestTableThatOnlyChangesHaveIsRelatedBeforeItIsArchived(t *testing.T) {
	for _, testCase := range []struct {
		version                      clusterversion.Version
		state                        int64
		isBackupAfterSwap, isRelated bool
	}{
		{5, catalog.ContinuousBackupState, false, true},
		{5, catalog.ContinuousBackupState, true, false},
		{5, 0, false, false},
		{4, catalog.ContinuousBackupState, false, false},
	} {
		d := newTestDatabaseAt(t, testCase.version)
		d.registerBackupInState("week", "id", testCase.state)
		d.mustExecute("CREATE TABLE riders" + holderColumns)
		d.mustExecute("INSERT INTO riders VALUES (1, 'canary-old')")
		d.mustExecute("ALTER TABLE riders RENAME TO old; CREATE TABLE riders" + holderColumns)
		if testCase.isBackupAfterSwap {
			d.registerBackupInState("week", "id", testCase.state)
		}
		var expected []holder.Subject
		if testCase.isRelated {
			expected = append(expected, d.readTarget("old", 1).GetSubject())
		}
		assert.ElementsMatch(t, expected, d.requestErasure("riders", "").Related, testCase)
		assert.True(t, d.hasName("old"), testCase)
		d.requestErasure("riders", "both")
		assert.Equal(t, !testCase.isRelated, d.hasName("old"), testCase)
	}
}

func TestTableOfAnotherHistoryIsRelatedByPredecessorOrName(t *testing.T) {
	for script, expectedCount := range map[string]int{
		"DROP TABLE riders; CREATE TABLE riders" + holderColumns + "; ALTER TABLE riders RENAME TO members":          2,
		"CREATE TABLE members (id int PRIMARY KEY REFERENCES riders, name personal.text); DROP TABLE riders CASCADE": 2,
		"CREATE TABLE users" + holderColumns + "; ALTER TABLE users RENAME TO members":                               2,
		"CREATE TABLE members" + holderColumns:                                                                       1,
	} {
		d := newTestDatabase(t)
		d.mustExecute("CREATE TABLE riders" + holderColumns)
		restored := d.store.Clone()
		d.mustExecute(script)
		newerTables := d.loadCatalog().ListBackupTables()
		d.store = restored
		d.mustExecute("ALTER TABLE riders RENAME TO users")
		assert.Len(t, erasure.ListRelatedSubjects(d.loadCatalog(), d.requestErasure("users", ""), [][]catalog.BackupTable{newerTables}), expectedCount, script)
	}
}

// newSwappedDatabase returns a database with key 1 in riders, and in old, which was riders in a backup.
func newSwappedDatabase(t *testing.T) *testDatabase {
	d := newHolderDatabase(t)
	d.registerBackup("first", "id")
	d.mustExecute("ALTER TABLE riders RENAME TO old; CREATE TABLE riders" + holderColumns)
	d.mustExecute("INSERT INTO riders VALUES (1, 'canary-new')")
	return d
}

func TestAnswerSelectsTheLiveValues(t *testing.T) {
	d := newSwappedDatabase(t)
	initial, current, former := d.store.Clone(), d.readTarget("riders", 1), d.readTarget("old", 1)
	for answer, expected := range map[string][]holder.Target{
		"": {current}, "current": {current}, "both": {current, former}, "former": {}, "backups:first": {}, "holders:": {},
		"holders:" + former.Holder.String(): {former}, fmt.Sprintf("holders:%s, %s", former.Holder, current.Holder): {current, former},
	} {
		d.store = initial.Clone()
		assert.ElementsMatch(t, expected, d.requestErasure("riders", answer).Erased, answer)
		assert.Equal(t, !slices.Contains(expected, current), d.hasName("riders"), answer)
		assert.Equal(t, !slices.Contains(expected, former), d.hasName("old"), answer)
	}
	for _, answer := range []string{"", "repeated", "holders", "both:", "holders:x", "backups:second", "holders:" + d.readTarget("cards", 7).Holder.String()} {
		assert.Contains(t, d.executeScript("CALL domicile.erase_reused_key('riders', 'eu', 1, '"+answer+"')"), "ERROR 22023", answer)
	}
}

func TestPendingRowKeepsEachCallOfItsTransaction(t *testing.T) {
	d := newSwappedDatabase(t)
	d.mustExecute("CALL domicile.erase_reused_key('riders', 'eu', 1, 'former'); CALL domicile.erase('riders', 'eu', 1)")
	requests := d.takeRequests()
	require.Len(t, requests, 2)
	require.Equal(t, []holder.Answer{holder.Former, holder.NoAnswer}, []holder.Answer{requests[0].Answer, requests[1].Answer})
}

func TestErasureAsksAboutATableThatAChildHasReplaced(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE riders" + holderColumns + "; CREATE TABLE profiles" + holderColumns + "; CREATE TABLE cards" + holderColumns)
	d.registerBackup("first", "id")
	profile := d.readTarget("profiles", 1).GetSubject()
	d.mustExecute("DROP TABLE profiles; CREATE TABLE profiles (id int PRIMARY KEY REFERENCES riders, name personal.text)")
	require.Equal(t, []holder.Subject{profile}, d.requestErasure("riders", "").Related)

	d.mustExecute("DROP TABLE cards; CREATE TABLE cards (id int PRIMARY KEY, rider_id int CONSTRAINT c_data_subject REFERENCES riders, name personal.text)")
	require.Contains(t, d.executeScript("CALL domicile.erase('riders', 'eu', 1)"), "ERROR 55000")
	require.Contains(t, d.executeScript("CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')"), "ERROR 55000")
	require.Equal(t, []holder.Subject{profile}, d.requestErasure("riders", "current").Related)
}

func TestRepetitionErasesTheSameHolderAndAsksAboutAnother(t *testing.T) {
	const insertAnother = "INSERT INTO riders VALUES (1, 'canary-new')"
	for _, testCase := range []struct {
		transactions []string
		isSpared     bool
		expected     []holder.Answer
	}{
		{[]string{"UPDATE riders SET name = 'canary-new'"}, false, []holder.Answer{holder.Repeated}},
		{[]string{deleteRider, insertAnother}, false, []holder.Answer{holder.Unconfirmed}},
		{[]string{"DROP TABLE riders, trips, cards; CREATE TABLE riders" + holderColumns, insertAnother}, false, []holder.Answer{holder.Unconfirmed}},
		{[]string{deleteRider, "INSERT INTO riders VALUES (2, 'canary-new')"}, false, nil},
		{nil, true, nil},
	} {
		d := newHolderDatabase(t)
		restored := d.store.Clone()
		request := d.requestErasure("riders", "")
		repetition := erasure.Repetition{Request: request, Selected: request.Erased}
		if d.store = restored; testCase.isSpared {
			repetition.Selected, repetition.Spared = nil, request.Erased
		}
		for _, script := range testCase.transactions {
			d.mustExecute(script)
		}
		require.Equal(t, "CALL", d.executeInternal(NewErasureRepetition(0, []erasure.Repetition{repetition})))
		var answers []holder.Answer
		for _, repeated := range d.takeRequests() {
			answers = append(answers, repeated.Answer)
			assert.Equal(t, d.readTarget("riders", 1), repeated.Last)
		}
		assert.Equal(t, testCase.expected, answers, testCase)
		assert.Equal(t, !slices.Contains(answers, holder.Repeated), d.hasName("riders"), testCase)
	}
}

func TestErasureOfADrillExpiresOnlyAfterTheTakeOver(t *testing.T) {
	d := newHolderDatabase(t)
	require.NoError(t, d.store.Put(erasure.DrillKey, row.Row{}.AppendInt(1)))
	d.mustExecute("CALL domicile.erase('riders', 'eu', 1)")
	purgeAndExpire := func() {
		require.Equal(t, "CALL", d.executeInternal(NewPurgeReport(d.listKeys(erasure.NewPendingSpan(0)))))
		require.Equal(t, "CALL", d.executeInternal(NewExpiredRowDeletion(d.listKeys(erasure.NewPurgedSpan(0)), testNow.Add(2*erasure.PurgedRetention))))
	}
	purgeAndExpire()
	require.Equal(t, "CALL", d.executeInternal(NewErasureReopening(d.listKeys(erasure.NewPurgedSpan(0)))))
	reopened := d.store.Clone()
	require.Equal(t, d.readTarget("riders", 1), d.takeRequests()[0].Last)
	d.store = reopened
	purgeAndExpire()
	require.Empty(t, append(d.listKeys(erasure.NewPendingSpan(0)), d.listKeys(erasure.NewPurgedSpan(0))...))
}

func TestPurgeReportOfADrillDoesNotMoveAReopenedErasure(t *testing.T) {
	d := newHolderDatabase(t)
	require.NoError(t, d.store.Put(erasure.DrillKey, row.Row{}.AppendInt(1)))
	d.mustExecute("CALL domicile.erase('riders', 'eu', 1)")
	keys := d.listKeys(erasure.NewPendingSpan(0))
	require.Equal(t, "CALL", d.executeInternal(NewErasureReopening(keys)))
	require.Equal(t, "CALL", d.executeInternal(NewPurgeReport(keys)))
	require.Len(t, d.listKeys(erasure.NewPendingSpan(0)), 1)
	require.Empty(t, d.listKeys(erasure.NewPurgedSpan(0)))
}

func TestCardKeepsItsKeyOnceTheClusterHasHadABackup(t *testing.T) {
	d := newHolderDatabase(t)
	d.mustExecute("UPDATE cards SET id = 8 WHERE id = 7")
	require.NoError(t, d.store.Put(catalog.LineageKey, row.Row{}.AppendString("lineage")))
	require.Contains(t, d.executeScript("UPDATE cards SET id = 9 WHERE id = 8"), "0A000")
	d.mustExecute("INSERT INTO cards SELECT 9, rider_id, token FROM cards WHERE id = 8; DELETE FROM cards WHERE id = 8")
}

func TestRepetitionAsksIfTheClusterLacksASubjectKeyOfTheErasure(t *testing.T) {
	d := newHolderDatabase(t)
	restored := d.store.Clone()
	request := d.requestErasure("riders", "")
	d.store = restored
	d.mustExecute("ALTER TABLE cards RENAME CONSTRAINT c_data_subject TO c_not_data_subject")
	require.Equal(t, "CALL", d.executeInternal(NewErasureRepetition(0, []erasure.Repetition{{Request: request, Selected: request.Erased}})))
	repeated := d.takeRequests()[0]
	require.Equal(t, holder.Unconfirmed, repeated.Answer)
	require.Equal(t, []holder.Table{d.readTarget("cards", 7).Table}, repeated.ReachedTables)
	require.False(t, d.hasName("riders"))
}

func TestRepetitionOfALostErasureSparesTheValuesThatFollowIt(t *testing.T) {
	d := newHolderDatabase(t)
	recovered := d.store.Clone()
	request := d.requestErasure("riders", "")
	d.store = recovered
	call := NewErasureRepetition(0, []erasure.Repetition{{Request: request, Selected: request.Erased, Lost: erasure.LostErasure{RowKey: "lost", RepeatedAt: 1}}})
	require.True(t, d.hasName("riders"))
	require.Equal(t, "CALL", d.executeInternal(call))
	require.False(t, d.hasName("riders"))
	d.mustExecute("UPDATE riders SET name = 'canary-new'")
	require.Equal(t, "CALL", d.executeInternal(call))
	require.True(t, d.hasName("riders"))
}

// A backup binds such a row to no owner, so no erasure of one would reach the value there.
func TestRowWithoutAnOwnerCannotTakeItsValueToOne(t *testing.T) {
	d := newHolderDatabase(t)
	d.mustExecute("INSERT INTO cards (id, token) VALUES (20, 'canary-ownerless')")
	require.Contains(t, d.executeScript("UPDATE cards SET rider_id = 1 WHERE id = 20"), "42501")
	d.mustExecute("UPDATE cards SET rider_id = 1, token = 'canary-new' WHERE id = 20")
}
