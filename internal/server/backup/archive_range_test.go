package backup

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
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

// createBusyChain returns a chain whose increment n has one change, and ends at time 10 n.
func createBusyChain(t *testing.T, incrementCount int) (_ archive.Chain, formatPath func(number int) string) {
	chain, path := createChain(t)
	for time := txn.Time(10); time <= txn.Time(10*incrementCount); time += 10 {
		appendIncrement(t, chain, txn.Seal{Era: 1, Time: time}, newChange(0, txn.Seal{Era: 1, Time: time - 5}))
	}
	return chain, func(number int) string {
		return filepath.Join(path, "changes-0", "000000000", fmt.Sprintf("%012d", number))
	}
}

func TestSearchForTheNewestTimeEndsAtADamagedIncrement(t *testing.T) {
	const incrementCount = 8
	chain, formatPath := createBusyChain(t, incrementCount)
	end := txn.Seal{Era: 1, Time: 10 * incrementCount}
	// The binary search reads these.
	for _, number := range []int{5, 7, 8} {
		intact, err := os.ReadFile(formatPath(number))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(formatPath(number), intact[:len(intact)-1], 0o600))
		first, err := findChainBoundary(chain, txn.NoDeadline, end)
		require.NoError(t, err)
		require.Equal(t, txn.Seal{Era: 1, Time: txn.Time(10 * (number - 1))}, first.Seal)
		require.Contains(t, first.Damage, formatPath(number))
		_, err = findChainBoundary(chain, end.Time, end)
		require.ErrorContains(t, err, formatPath(number))
		first, err = findChainBoundary(chain, txn.NoDeadline, first.Seal)
		require.NoError(t, err)
		require.Empty(t, first.Damage)
		require.NoError(t, os.WriteFile(formatPath(number), intact, 0o600))
	}
}

func TestDamageToAnyByteOfTheLastIncrementLeavesTheEarlierTimes(t *testing.T) {
	chain, formatPath := createBusyChain(t, 3)
	intact, err := os.ReadFile(formatPath(3))
	require.NoError(t, err)
	misplaced, err := os.ReadFile(formatPath(1))
	require.NoError(t, err)
	contents := [][]byte{make([]byte, len(intact)), misplaced}
	for offset := range intact {
		contents = append(contents, slices.Clone(intact))
		contents[len(contents)-1][offset] ^= 0x40
	}
	for _, content := range contents {
		require.NoError(t, os.WriteFile(formatPath(3), content, 0o600))
		end, err := readChainEnd(chain, 0)
		require.NoError(t, err)
		require.Equal(t, txn.Seal{Era: 1, Time: 20}, end.Seal)
		require.Contains(t, end.Damage, formatPath(3))
		first, err := findChainBoundary(chain, 20, end.Seal)
		require.NoError(t, err)
		require.Equal(t, end.Seal, first.Seal)
	}
}

func TestUnreadableIncrementIsNotTakenForDamage(t *testing.T) {
	chain, formatPath := createBusyChain(t, 3)
	require.NoError(t, os.Remove(formatPath(3)))
	require.NoError(t, os.Symlink(filepath.Base(formatPath(3)), formatPath(3)))
	_, err := readChainEnd(chain, 0)
	require.ErrorIs(t, err, syscall.ELOOP)
	_, err = findChainBoundary(chain, 20, txn.Seal{Era: 1, Time: 30})
	require.ErrorIs(t, err, syscall.ELOOP)
}

// A read of any skipped increment fails.
func TestSearchSkipsTheEmptyIncrementsAboveTheSeal(t *testing.T) {
	for _, hasLaterChange := range []bool{false, true} {
		chain, formatPath := createBusyChain(t, 1)
		for time := txn.Time(20); time <= 320; time += 10 {
			appendIncrement(t, chain, txn.Seal{Era: 1, Time: time})
		}
		var expected *Boundary
		if change := newChange(txn.Global, txn.Seal{Era: 2, Time: 7}); hasLaterChange {
			appendIncrement(t, chain, txn.Seal{Era: 2, Time: 330}, change)
			expected = new(newBoundary(&change))
		}
		for number := 18; number < 32; number++ {
			require.NoError(t, os.Remove(formatPath(number)))
			require.NoError(t, os.Symlink(filepath.Base(formatPath(number)), formatPath(number)))
		}
		first, err := findChainBoundary(chain, txn.NoDeadline, txn.Seal{Era: 1, Time: 10})
		require.NoError(t, err)
		require.Equal(t, expected, first)
	}
}

func TestDamageCountsOnlyInTheChainThatEndsFirst(t *testing.T) {
	damaged := ArchiveEnd{Seal: txn.Seal{Era: 1, Time: 20}, Damage: "file"}
	for time, expected := range map[txn.Time]string{10: "", 20: "", 30: "file"} {
		intact := ArchiveEnd{Seal: txn.Seal{Era: 1, Time: time}}
		require.Equal(t, expected, damaged.Merge(intact).Damage)
		require.Equal(t, expected, intact.Merge(damaged).Damage)
	}
}

func TestOnlyTheHighestVersionOfASegmentRemains(t *testing.T) {
	chain, path := createChain(t)
	change := newChange(0, txn.Seal{Era: 1, Time: 1})
	appendIncrement(t, chain, txn.Seal{Era: 1, Time: 1}, change)
	increment, err := chain.ReadLast()
	require.NoError(t, err)
	segmentPath := filepath.Join(path, increment.Segment.Name)
	require.NoError(t, os.WriteFile(segmentPath+"LOSER", nil, 0o600))
	for version, changes := range [][]archive.Row{{change, change}, {change, change, change}} {
		require.NoError(t, chain.ReplaceChanges(increment, version, changes))
		require.ErrorIs(t, chain.ReplaceChanges(increment, version, changes), fs.ErrExist)
		require.NoError(t, chain.DeleteObsoleteSegments(1))
	}
	// A stalled writer recreates a deleted version.
	require.NoError(t, chain.ReplaceChanges(increment, 0, []archive.Row{change}))
	changes, err := chain.ReadChanges(increment)
	require.NoError(t, err)
	require.Len(t, changes, 3)
	require.NoError(t, chain.DeleteObsoleteSegments(1))
	paths, err := filepath.Glob(segmentPath + "*")
	require.NoError(t, err)
	require.Equal(t, []string{segmentPath + "_2"}, paths)

	require.NoError(t, os.Remove(paths[0]))
	_, err = chain.ReadChanges(increment)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
