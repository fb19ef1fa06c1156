package clusterid

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/net/transport"
)

func TestSubdirectoryIsAcceptedOnlyWithAnIDOfItsDataDirectory(t *testing.T) {
	directory := t.TempDir()
	logDirectory := filepath.Join(directory, "log")
	stampPath := filepath.Join(logDirectory, StampFileName)
	require.NoError(t, os.Mkdir(logDirectory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(logDirectory, "1.log"), nil, 0o600))
	openAgent := func() *Agent {
		agent, err := Open(Config{
			DataDirectory: directory, Subdirectories: []string{logDirectory}, Logger: slog.New(slog.DiscardHandler),
			ReadFingerprints: func() ([]uint64, error) { return []uint64{1}, nil }, SetIDs: func(_, _ transport.ClusterID) {},
		})
		require.NoError(t, err)
		return agent
	}
	agent := openAgent()
	require.NoError(t, agent.ClaimSubdirectory(logDirectory), "files of a release without stamps")
	require.NoError(t, agent.updateSurvey(func(s *survey) { s.own.ID = transport.ClusterID{1} }))
	require.NoError(t, openAgent().ClaimSubdirectory(logDirectory), "a stamp from before an adoption")
	require.NoError(t, os.Truncate(stampPath, 20))
	require.NoError(t, openAgent().ClaimSubdirectory(logDirectory), "a corrupt stamp")

	require.NoError(t, writeStamp(logDirectory, transport.ClusterID{2}))
	require.ErrorIs(t, openAgent().ClaimSubdirectory(logDirectory), ErrForeignDisk)
	require.NoError(t, os.Remove(stampPath))
	require.ErrorIs(t, openAgent().ClaimSubdirectory(logDirectory), ErrForeignDisk, "unstamped files that arrived after the upgrade")
}
