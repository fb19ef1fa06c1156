package backup

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const declareCardOwner = "ALTER TABLE cards RENAME CONSTRAINT cards_not_data_subject TO cards_data_subject"

var schemaWithoutCardOwner = strings.Replace(peopleSchema, "cards_data_subject", "cards_not_data_subject", 1)

func (d *testDatabase) awaitCaptures(context.Context) []*declarationCapture { return d.captures }

// useLiveRows implements ownerSource. Every row outside untouchedTable counts as written by the last transaction.
func (d *testDatabase) useLiveRows(_ context.Context, use func(liveRows) error) error {
	return use(liveRows{d.loadCatalog(), func(key txn.Key) (row.Row, txn.Time, error) {
		stored, err := d.store.Get(key, 0)
		if t := d.loadCatalog().GetTable(key.GetRelation()); t != nil && t.Name == d.untouchedTable {
			return stored, 0, err
		}
		return stored, d.getTime(), err
	}})
}

// captureDeclaration runs script, which declares a subject key, and captures it.
func (d *testDatabase) captureDeclaration(script string) {
	previous := d.loadCatalog()
	d.executeScripts(script)
	capture, agent := newDeclarationCapture(previous, d.loadCatalog()), Agent{Config: Config{DataDirectory: d.t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	var err error
	capture.rows, err = agent.openTemporaryStore()
	require.NoError(d.t, err)
	d.t.Cleanup(capture.rows.close)
	require.NoError(d.t, capture.copyRows(d.t.Context(), 0, func(_ context.Context, span txn.Span, visit func(txn.Key, row.Row)) error {
		return d.store.Scan(span, 0, func(key txn.Key, stored row.Row) (bool, error) {
			visit(key, stored)
			return true, nil
		})
	}))
	d.captures = append(d.captures, capture)
}

// addLateLinks is Agent.addLateLinks for the cluster d.
func (b testBackup) addLateLinks(ctx context.Context, d *testDatabase, r *repository.Repository) error {
	require.NoError(b.t, r.Refresh())
	c, seal, err := loadCatalog(b.Backup)
	require.NoError(b.t, err)
	links := lateLinks{backupCatalog: c, backupTime: seal.Time}
	links.compareCatalogs(d.loadCatalog())
	_, err = reencryptBackup(b.Backup, r, 0, links, d, func(rewrite func(context.Context) error) error { return rewrite(ctx) })
	return err
}

func TestReencryptionBindsTheOwnersOfBothSources(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, schemaWithoutCardOwner, peopleRows, "INSERT INTO cards VALUES ('eu', 14, NULL, 'a'), ('eu', 15, NULL, 'a')")
	original := d.writeBackup()
	// Card 11 takes its values to person 2, and card 13 takes only that of its charge.
	d.executeScripts("UPDATE cards SET person_id = 2 WHERE id IN (11, 14)", "UPDATE cards SET person_id = 2, token = 'b' WHERE id = 13",
		"DELETE FROM charges WHERE card_id = 12; DELETE FROM cards WHERE id = 12")
	d.captureDeclaration(declareCardOwner)
	d.executeScripts("DELETE FROM charges; DELETE FROM cards")
	require.NoError(t, original.addLateLinks(t.Context(), d, original.openRepository()))
	original.requireRestored(append(listValues("1", "2", "3"), "cards-14", "cards-15")...)
	for id, expected := range map[int64][]string{
		1: append(listValues("2", "3"), "cards-14", "cards-15"),
		2: {"people-1", "people-3", "cards-13", "cards-15"},
	} {
		b := original.copyDirectory()
		b.eraseSubject(d, "people", id)
		b.requireRestored(expected...)
	}
}

func TestReencryptionRefusesARowThatNeitherSourceDecides(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, schemaWithoutCardOwner, peopleRows, "INSERT INTO cards VALUES ('eu', 14, NULL, 'a')")
	b := d.writeBackup()
	paths := b.listPaths("test/*")
	d.executeScripts("UPDATE cards SET person_id = 2, token = 'b' WHERE id = 14")
	d.captureDeclaration(declareCardOwner)
	require.ErrorContains(t, b.addLateLinks(t.Context(), d, b.openRepository()), `table "cards"`)
	require.Equal(t, paths, b.listPaths("test/*"))

	// An erased row needs no owner.
	b.eraseSubject(d, "cards", 14)
	require.NoError(t, b.addLateLinks(t.Context(), d, b.openRepository()))
	b.requireRestored(listValues("1", "2", "3")...)
}

func TestReencryptionFollowsTheLinksOfATableThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, schemaWithoutCardOwner, peopleRows)
	b := d.writeBackup()
	d.executeScripts("CREATE TABLE wallets (home region, id bigint, person_id bigint, PRIMARY KEY (home, id))", "INSERT INTO wallets VALUES ('eu', 21, 3), ('eu', 22, 2), ('eu', 23, 1)",
		"ALTER TABLE cards ADD wallet_id bigint", "UPDATE cards SET wallet_id = id + 10",
		"ALTER TABLE cards ADD CONSTRAINT wallet_data_subject FOREIGN KEY (home, wallet_id) REFERENCES wallets")
	require.NoError(t, b.addLateLinks(t.Context(), d, b.openRepository()))
	d.executeScripts("ALTER TABLE wallets ADD CONSTRAINT wallets_data_subject FOREIGN KEY (home, person_id) REFERENCES people")
	require.NoError(t, b.addLateLinks(t.Context(), d, b.openRepository()))
	b.eraseSubject(d, "wallets", 22)
	b.eraseSubject(d, "people", 3)
	b.requireRestored("people-1", "people-2", "cards-13", "charges-13")
}

func TestReencryptionSurvivesAKillAtEachStepAndDestroysCopiesOfTheOldSegments(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, schemaWithoutCardOwner, peopleRows)
	recorder := &stepRecorder{Context: t.Context(), source: d.writeBackup()}
	require.NoError(t, os.CopyFS(recorder.source.getPath("copy"), os.DirFS(recorder.source.getPath("test"))))
	d.executeScripts(declareCardOwner)
	require.NoError(t, recorder.source.addLateLinks(recorder, d, recorder.openRepository()))
	require.Greater(t, len(recorder.copies), 10)

	for _, b := range recorder.copies {
		b.requireRestored(listValues("1", "2", "3")...)
		require.NoError(t, b.addLateLinks(t.Context(), d, b.openRepository()))
		b.eraseSubject(d, "people", 1)
		b.requireRestored(listValues("2", "3")...)
		require.Equal(t, listValues("2", "3"), b.scanCanaries(listValues("1", "2", "3")...))
		require.Len(t, b.listPaths("test/rewrite-*"), 3)
	}
}

func TestReencryptionWithoutACaptureDistrustsTheColumnOfARowThatChangedAfterTheDeclaration(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"UPDATE cards SET token = 'b' WHERE id = 11", "DELETE FROM charges WHERE card_id = 11", "DROP TABLE charges, cards"} {
		d := newTestDatabase(t, schemaWithoutCardOwner, peopleRows)
		b := d.writeBackup()
		d.executeScripts("UPDATE cards SET person_id = 2 WHERE id = 11")
		d.executeScripts(declareCardOwner)
		d.executeScripts(change)
		require.ErrorContains(t, b.addLateLinks(t.Context(), d, b.openRepository()), "delete the backup", change)
	}
}

func TestErasureAsksAboutAnOwnerWhoseHolderTheBackupDidNotRecord(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, "CREATE TABLE riders (home region, id bigint, PRIMARY KEY (home, id))",
		"CREATE TABLE cards (home region, id bigint, rider_id bigint, token personal.text, PRIMARY KEY (home, id))",
		"INSERT INTO riders VALUES ('eu', 1), ('eu', 2); INSERT INTO cards VALUES ('eu', 11, 1, 'a'), ('eu', 12, 2, 'a')")
	b := d.writeBackup()
	d.executeScripts("DELETE FROM cards WHERE id = 11; DELETE FROM riders WHERE id = 1", "INSERT INTO riders VALUES ('eu', 1)")
	d.captureDeclaration("ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, rider_id) REFERENCES riders")
	require.NoError(t, b.addLateLinks(t.Context(), d, b.openRepository()))
	require.Len(t, b.recordErasure(d, "riders", 1).Undecided, 1)
	b.eraseSubject(d, "riders", 2)
	b.requireRestored("cards-11")
}

// A node that is slow rewrites a backup only after some of the schema changes. The result must not depend on which.
func TestReencryptionFindsTheOwnerOfAReplacedSubjectKeyInEverySchedule(t *testing.T) {
	t.Parallel()
	const declareOwner = "ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, rider_id) REFERENCES "
	scripts := []string{declareOwner + "riders", "DELETE FROM cards", "ALTER TABLE cards RENAME CONSTRAINT cards_data_subject TO cards_not_data_subject", declareOwner + "users"}
	for skippedMask := range 1 << (len(scripts) - 1) {
		const columns = " (home region, id bigint, name personal.text, PRIMARY KEY (home, id))"
		d := newTestDatabase(t, "CREATE TABLE riders"+columns, "CREATE TABLE cards"+columns,
			"INSERT INTO riders VALUES ('eu', 1, 'a'), ('eu', 2, 'a'); INSERT INTO cards VALUES ('eu', 11, 'a'), ('eu', 12, 'a')")
		b := d.writeBackup()
		d.executeScripts("CREATE TABLE users"+columns, "ALTER TABLE cards ADD rider_id bigint", "UPDATE cards SET rider_id = id - 10")
		for i, script := range scripts {
			if strings.HasPrefix(script, declareOwner) {
				d.captureDeclaration(script)
			} else {
				d.executeScripts(script)
			}
			if skippedMask&(1<<i) != 0 {
				continue
			}
			require.NoError(t, b.addLateLinks(t.Context(), d, b.openRepository()), "skippedMask %b", skippedMask)
			manifest, err := b.ReadManifest()
			require.NoError(t, err)
			capturer := declarationCapturer{captures: d.captures}
			capturer.dropCaptures(0, d.loadCatalog(), func(declared catalog.Declaration) bool { return !slices.Contains(manifest.AddedLinks, declared) })
			d.captures = capturer.captures
		}
		require.Empty(t, d.captures)
		b.eraseSubject(d, "riders", 1)
		b.requireRestored("riders-2", "cards-12")
	}
}

const (
	declareAccountOwner = "ALTER TABLE accounts ADD CONSTRAINT accounts_data_subject FOREIGN KEY (home, rider_id) REFERENCES riders"
	declareCardAccount  = "ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, account_id) REFERENCES accounts"
)

// backUpAccounts gives rider N account N, and that card 10 + N. It declares no subject key. scripts precede the backup.
func backUpAccounts(t *testing.T, scripts ...string) (*testDatabase, testBackup) {
	d := newTestDatabase(t, "CREATE TABLE riders (home region, id bigint, name personal.text, PRIMARY KEY (home, id))",
		"CREATE TABLE accounts (home region, id bigint, rider_id bigint, PRIMARY KEY (home, id))",
		"CREATE TABLE cards (home region, id bigint, account_id bigint, token personal.text, PRIMARY KEY (home, id))",
		"INSERT INTO riders VALUES ('eu', 1, 'a'), ('eu', 2, 'a'); INSERT INTO accounts VALUES ('eu', 1, 1), ('eu', 2, 2)",
		"INSERT INTO cards VALUES ('eu', 11, 1, 'a'), ('eu', 12, 2, 'a')")
	d.executeScripts(scripts...)
	b := d.writeBackup()
	require.NoError(t, d.loadCatalog().RaiseClusterVersion(d.store, 5))
	return d, b
}

func TestReencryptionFollowsALinkFromAnOwnerThatAnEarlierOneHasAdded(t *testing.T) {
	t.Parallel()
	for _, history := range []struct {
		accountID, script, laterScript string
		isKnown                        bool
	}{
		{"1", "UPDATE accounts SET rider_id = 1 WHERE id = 1", "", true},
		{"3", "INSERT INTO accounts VALUES ('eu', 3, 1)", "", true},
		{"3", "INSERT INTO accounts VALUES ('eu', 3, 1)", "UPDATE accounts SET rider_id = 2 WHERE id = 3", false},
		// The account may have got its rider before or after the value was replaced.
		{"1", "UPDATE accounts SET rider_id = 2 WHERE id = 1", "", false},
	} {
		d, b := backUpAccounts(t)
		d.executeScripts(history.script, "UPDATE cards SET account_id = "+history.accountID+" WHERE id = 12")
		d.captureDeclaration(declareCardAccount)
		require.NoError(t, b.addLateLinks(t.Context(), d, b.openRepository()))
		d.captures, d.untouchedTable = nil, "accounts"
		d.executeScripts("UPDATE cards SET token = 'b' WHERE id = 12")
		if history.laterScript != "" {
			d.untouchedTable = ""
			d.executeScripts(history.laterScript)
		}
		d.captureDeclaration(declareAccountOwner)
		if err := b.addLateLinks(t.Context(), d, b.openRepository()); history.isKnown {
			require.NoError(t, err, history.script)
			b.eraseSubject(d, "riders", 1)
			b.requireRestored("riders-2")
		} else {
			require.ErrorContains(t, err, "delete the backup")
		}
	}
}

func TestReencryptionOfAContinuousBackupDividesAPartlyReplacedRow(t *testing.T) {
	t.Parallel()
	d, b := backUpAccounts(t, "ALTER TABLE accounts ADD iban personal.text; ALTER TABLE cards ADD label personal.text", "UPDATE cards SET label = 'a' WHERE id = 11")
	require.NoError(t, d.loadCatalog().RaiseClusterVersion(d.store, 6))
	rewriteAsContinuous := func(declaration string) {
		d.captures, d.untouchedTable = nil, "accounts"
		d.captureDeclaration(declaration)
		r := b.openRepository()
		require.NoError(t, r.Refresh())
		c, seal, err := loadCatalog(b.Backup)
		require.NoError(t, err)
		links := lateLinks{backupCatalog: c, backupTime: seal.Time}
		links.compareCatalogs(d.loadCatalog())
		manifest, err := b.ReadManifest()
		require.NoError(t, err)
		rewrite := newReencryption(b.Backup, r, 0, links, manifest, d)
		rewrite.writer.ledgerEntry.IsContinuous = true
		require.NoError(t, rewrite.run(t.Context()))
		require.NoError(t, destroyReplacedSegments(b.Backup, r, c, rewrite.writer.Manifest))
	}
	// Both values of the card are "cards-11". It keeps its label.
	d.executeScripts("UPDATE cards SET account_id = 2, token = 'b' WHERE id = 11")
	rewriteAsContinuous(declareCardAccount)
	b.requireRestored("riders-1", "riders-2", "cards-11", "cards-11", "cards-12")
	b.eraseSubject(d, "accounts", 1)
	b.requireRestored("riders-1", "riders-2", "cards-11", "cards-12")
	require.Equal(t, []string{"cards-11"}, b.scanCanaries("cards-11"))

	rewriteAsContinuous(declareAccountOwner)
	manifest, err := b.ReadManifest()
	require.NoError(t, err)
	erasedPartCount := 0
	for _, segment := range manifest.Segments {
		rows, err := b.ReadSegment(segment)
		require.NoError(t, err)
		for _, found := range rows {
			erasedPartCount += len(found.FurtherParts)
		}
	}
	require.Equal(t, 1, erasedPartCount, "a restore must still know that an erasure explains the missing token")
	b.eraseSubject(d, "riders", 1)
	b.requireRestored("riders-2", "cards-11", "cards-12")
	b.eraseSubject(d, "riders", 2)
	b.requireRestored()
	require.Empty(t, b.scanCanaries("cards-11"))
}

func TestReencryptionIgnoresTheBackedUpRowOfAnEarlierHolderOfAnAddedOwner(t *testing.T) {
	t.Parallel()
	d, b := backUpAccounts(t, "ALTER TABLE accounts ADD iban personal.text")
	d.executeScripts("DELETE FROM accounts WHERE id = 1; DELETE FROM cards WHERE id = 11", "INSERT INTO accounts VALUES ('eu', 1, 2); UPDATE cards SET account_id = 1")
	d.captureDeclaration(declareCardAccount)
	require.NoError(t, b.addLateLinks(t.Context(), d, b.openRepository()))
	d.captures, d.untouchedTable = nil, "accounts"
	d.executeScripts("UPDATE cards SET token = 'b'")
	d.captureDeclaration(declareAccountOwner)
	require.NoError(t, b.addLateLinks(t.Context(), d, b.openRepository()))
	b.eraseSubject(d, "riders", 1)
	b.requireRestored("riders-2", "cards-12")
}

func TestReencryptionNeedsNoCaptureOfALinkThatReachedNoValue(t *testing.T) {
	t.Parallel()
	d, b := backUpAccounts(t)
	d.executeScripts(declareAccountOwner, "UPDATE cards SET token = 'b' WHERE id = 11")
	d.captureDeclaration(declareCardAccount)
	require.NoError(t, b.addLateLinks(t.Context(), d, b.openRepository()))
	b.eraseSubject(d, "riders", 1)
	b.requireRestored("riders-2", "cards-12")
}
