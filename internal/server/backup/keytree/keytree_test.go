package keytree

import (
	"bytes"
	"crypto/aes"
	"math/rand/v2"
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
		for range 8 {
			start := random.IntN(len(paths))
			end := min(start+random.IntN(4), len(paths)-1)
			tree, _ = tree.DestroyRange(paths[start], paths[end])
			_, isChanged := tree.DestroyRange(paths[start], paths[end])
			require.False(t, isChanged)
			for i := start; i < end; i++ {
				isDestroyed[i] = true
			}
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

func BenchmarkDeriveKey(b *testing.B) {
	for tree := New(); b.Loop(); {
		tree.DeriveKey(Path{1, 2, 3})
	}
}
