package backup

import (
	"context"
	"os"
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

// addLateLinks is Agent.addLateLinks for the cluster d.
func (b testBackup) addLateLinks(ctx context.Context, d *testDatabase, r *repository.Repository) error {
	require.NoError(b.t, r.Refresh())
	c, seal, err := loadCatalog(b.Backup)
	require.NoError(b.t, err)
	links := lateLinks{backupCatalog: c, backupTime: seal.Time}
	links.compareCatalogs(d.loadCatalog())
	useLiveRows := func(_ context.Context, use func(*catalog.Catalog, func(txn.Key) (row.Row, error)) error) error {
		return use(d.loadCatalog(), func(key txn.Key) (row.Row, error) { return d.store.Get(key, 0) })
	}
	_, err = reencryptBackup(b.Backup, r, 0, links, useLiveRows, func(rewrite func(context.Context) error) error { return rewrite(ctx) })
	return err
}

func TestReencryptionBindsTheOwnersOfBothSources(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, schemaWithoutCardOwner, peopleRows, "INSERT INTO cards VALUES ('eu', 14, NULL, 'a'), ('eu', 15, NULL, 'a')")
	original := d.writeBackup()
	// Card 11 takes its values to person 2, and card 13 takes only that of its charge.
	d.executeScripts("UPDATE cards SET person_id = 2 WHERE id IN (11, 14)", "UPDATE cards SET person_id = 2, token = 'b' WHERE id = 13",
		"DELETE FROM charges WHERE card_id = 12; DELETE FROM cards WHERE id = 12", declareCardOwner)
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
	d.executeScripts("UPDATE cards SET person_id = 2, token = 'b' WHERE id = 14", declareCardOwner)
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
