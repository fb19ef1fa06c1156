package keytree

import (
	"bytes"
	"crypto/aes"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The paths are sparse, so that they share prefixes of every length.
func drawSortedPaths(random *rand.Rand, count int) []Path {
	paths := make([]Path, count)
	for i := range paths {
		for range random.IntN(4) {
			paths[i][random.IntN(PathLength)] = []byte{1, 0x80, 0xFF}[random.IntN(3)]
		}
	}
	slices.SortFunc(paths, func(a, b Path) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(paths)
}

func TestDestroyedRangesLeaveNoAncestorAndKeepOtherKeys(t *testing.T) {
	for seed := range uint64(20) {
		random, original := rand.New(rand.NewPCG(seed, 0)), New()
		paths, tree := drawSortedPaths(random, 40), original
		isDestroyed := make([]bool, len(paths))
		for range 4 {
			ranges := make([]Range, 1+random.IntN(4))
			for index := range ranges {
				start := random.IntN(len(paths))
				end := min(start+random.IntN(4), len(paths)-1)
				ranges[index] = Range{paths[start], paths[end]}
				for i := start; i < end; i++ {
					isDestroyed[i] = true
				}
			}
			tree, _ = tree.DestroyRanges(ranges)
			_, isChanged := tree.DestroyRanges(ranges)
			require.False(t, isChanged)
		}
		isSeen := map[Key]bool{}
		for i, path := range paths {
			expected, _ := original.DeriveKey(path)
			require.False(t, isSeen[expected])
			isSeen[expected] = true
			key, exists := tree.DeriveKey(path)
			require.Equal(t, !isDestroyed[i], exists, "seed %d, path %x", seed, path)
			if exists {
				require.Equal(t, expected, key)
				continue
			}
			ancestor := bytes.Clone(original)
			for depth := range pathBits {
				require.False(t, bytes.Contains(tree, ancestor))
				descend(ancestor, make([]byte, aes.BlockSize), path.getBit(depth))
			}
			require.False(t, bytes.Contains(tree, expected[:]))
		}
	}
}

func TestDestroyingManyRangesCopiesTheTreeOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawRanges := func(count int) []Range {
		ranges := make([]Range, count)
		for i := range ranges {
			binary.BigEndian.PutUint64(ranges[i].Start[:], random.Uint64())
			ranges[i].End = ranges[i].Start
			ranges[i].End[PathLength-1] = 1
		}
		return ranges
	}
	large, _ := New().DestroyRanges(drawRanges(1000))
	ranges := drawRanges(20)
	measureAllocatedBytes := func(tree Tree) int {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		tree.DestroyRanges(ranges)
		runtime.ReadMemStats(&after)
		return int(after.TotalAlloc - before.TotalAlloc)
	}
	require.Less(t, measureAllocatedBytes(large), measureAllocatedBytes(New())+2*len(large))
}

func BenchmarkDeriveKey(b *testing.B) {
	for tree := New(); b.Loop(); {
		tree.DeriveKey(Path{1, 2, 3})
	}
}
