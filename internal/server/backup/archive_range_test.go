package backup

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

func createChain(t *testing.T) (_ archive.Chain, path string) {
	directory := archive.Directory{Path: t.TempDir(), Region: "eu"}
	require.NoError(t, directory.Create(archive.Header{Name: "main", ID: "id"}))
	b, err := directory.Open("main", "id")
	require.NoError(t, err)
	t.Cleanup(b.Close)
	return b.OpenChain(0, txn.Seal{Era: 1}), filepath.Join(directory.Path, "main")
}

func appendIncrement(t *testing.T, chain archive.Chain, through txn.Seal, changes ...archive.Row) {
	last, err := chain.ReadLast()
	require.NoError(t, err)
	next := chain.NewIncrement(last)
	for _, change := range changes {
		next.AddChange(change)
	}
	next.Through, next.Time = changelog.NewSealCursor(through), through.Time
	require.NoError(t, next.Commit())
	require.ErrorIs(t, chain.NewIncrement(last).Commit(), fs.ErrExist)
}

func newChange(home txn.Home, seal txn.Seal) archive.Row {
	return archive.Row{Key: txn.NewKey(home, txn.FirstUserRelationID).AppendInt(1), Position: txn.Position{Era: seal.Era, Time: seal.Time, TieBreak: 1}}
}

func listChanges(chain archive.Chain, seal txn.Seal) (positions []txn.Position, _ error) {
	err := visitChain(chain, seal, func(changes []archive.Row) error {
		for _, change := range changes {
			positions = append(positions, change.Position)
		}
		return nil
	})
	slices.SortFunc(positions, txn.Position.Compare)
	return positions, err
}

// An era may start before the last times of its predecessor, as after a cut.
func TestBoundaryEndsTheLongestPrefixWithoutALaterChange(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		chain, _ := createChain(t)
		var all []txn.Position
		end, eraStart := txn.Seal{Era: 1}, txn.Time(0)
		for range 10 {
			var changes []archive.Row
			for range random.IntN(4) {
				home := txn.Home(0)
				if end.Time += 1 + txn.Time(random.IntN(3)); random.IntN(3) == 0 {
					eraStart += 1 + txn.Time(random.IntN(int(end.Time-eraStart)))
					home, end = txn.Global, txn.Seal{Era: end.Era + 1, Time: eraStart}
				}
				changes = append(changes, newChange(home, end))
				all = append(all, changes[len(changes)-1].Position)
			}
			end.Time++
			appendIncrement(t, chain, end, changes...)
		}
		for until := range end.Time + 1 {
			expected, seal := all, end
			if index := slices.IndexFunc(all, func(position txn.Position) bool { return position.Time > until }); index >= 0 {
				expected = all[:index]
			}
			first, err := findChainBoundary(chain, until, end)
			require.NoError(t, err)
			if first != nil {
				seal = first.Seal
			}
			actual, err := listChanges(chain, seal)
			require.NoError(t, err)
			require.True(t, slices.Equal(expected, actual), "seed %d, time %d: expected %v, got %v", seed, until, expected, actual)
		}
	}
}

func TestDamagedIncrementLeavesTheEarlierTimes(t *testing.T) {
	for _, pattern := range []string{"000000000003", "000000000003-*"} {
		chain, path := createChain(t)
		for time := txn.Time(10); time <= 50; time += 10 {
			appendIncrement(t, chain, txn.Seal{Era: 1, Time: time}, newChange(0, txn.Seal{Era: 1, Time: time - 5}))
		}
		paths, _ := filepath.Glob(filepath.Join(path, "changes-0", "*", pattern))
		require.NoError(t, os.Remove(paths[0]))
		first, err := findChainBoundary(chain, 20, txn.Seal{Era: 1, Time: 50})
		require.NoError(t, err)
		positions, err := listChanges(chain, first.Seal)
		require.NoError(t, err)
		require.Len(t, positions, 2)
		_, err = listChanges(chain, txn.Seal{Era: 1, Time: 45})
		require.ErrorContains(t, err, paths[0])
	}
}
