package backup

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/tools/audit"
)

// writeBackup returns a backup of d in the current format.
func (d *testDatabase) writeBackup() testBackup {
	b := d.writePlaintextBackup()
	require.NoError(d.t, b.newConversion(legacyHistory{}).run(d.t.Context()))
	return b
}

func TestErasureOfEitherSubjectDestroysAValue(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, peopleSchema, peopleRows)
	b := d.writeBackup()
	b.eraseSubject(d, "people", 1)
	b.eraseSubject(d, "cards", 12)
	b.eraseSubject(d, "charges", 13)
	expected := []string{"people-2", "people-3", "cards-13"}
	b.requireRestored(expected...)
	require.Equal(t, expected, b.scanCanaries(listValues("1", "2", "3")...))
}

func TestRestoreAndAuditFailWithoutASecretThatNoErasureHasDestroyed(t *testing.T) {
	t.Parallel()
	original := newTestDatabase(t, peopleSchema, peopleRows).writeBackup()
	shardPaths := original.listPaths("_repository-lineage/keys/*/*")
	require.NotEmpty(t, shardPaths)
	for _, shardPath := range shardPaths {
		b := original.copyDirectory()
		for _, path := range b.listPaths("_*" + strings.TrimPrefix(shardPath, original.getPath("_repository-lineage"))) {
			b.requireRestored(listValues("1", "2", "3")...)
			require.NoError(t, os.Remove(path))
		}
		_, err := b.tryRestore()
		require.ErrorIs(t, err, repository.ErrSecretMissing)
		_, err = audit.Scan([]string{b.directoryPath}, []string{"absent"})
		require.ErrorIs(t, err, audit.ErrMissingKey)
	}
}

func TestRestoreOmitsAnUnpurgedErasureThatAnAuditStillFinds(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, peopleSchema, peopleRows)
	b := d.writeBackup()
	require.True(t, b.recordErasure(d, "people", 1).IsRecorded)
	b.requireRestored(listValues("2", "3")...)
	require.Equal(t, listValues("1"), b.scanCanaries(listValues("1")...))

	unpurged := b.copyDirectory()
	b.eraseSubject(d, "people", 1)
	require.Empty(t, b.scanCanaries(listValues("1")...))
	// A stalled writer leaves such files.
	for _, path := range unpurged.listPaths("_mirror-lineage/keys/*/*") {
		require.NoError(t, os.Rename(path, b.getPath(strings.TrimPrefix(path, unpurged.directoryPath))+"~temporary"))
	}
	require.Equal(t, listValues("1"), b.scanCanaries(listValues("1")...))
}
