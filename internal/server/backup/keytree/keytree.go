// Package keytree derives a key for each Path from one seed, and can destroy the keys of any range of paths while it keeps all
// others. So a key needs no storage until it is destroyed.
//
// It is the puncturable pseudorandom function of Goldreich, Goldwasser and Micali: a binary tree in which the seed of a node
// yields those of its children. Destroying a range replaces the seeds above it by those beside it.
package keytree

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"sort"
)

const (
	// PathLength is the number of bytes in a Path.
	PathLength = 30
	pathBits   = 8 * PathLength
)

// Path selects a leaf, starting with its most significant bit.
type Path [PathLength]byte

func (p *Path) getBit(depth int) int { return int(p[depth/8] >> (7 - depth%8) & 1) }

// Key is the seed of a leaf.
type Key [aes.BlockSize]byte

// Tree is immutable. It is empty if all its keys are destroyed, and a seed if none is. Otherwise it is longer than a seed: the
// length of its left subtree as a uvarint, followed by both subtrees.
type Tree []byte

// New returns a random Tree.
func New() Tree {
	seed := make(Tree, aes.BlockSize)
	_, _ = rand.Read(seed) // it never fails
	return seed
}

// permutations holds a public, fixed-key AES for each child. XOR with its input makes each one-way (Matyas, Meyer and Oseas).
var permutations = func() (blocks [2]cipher.Block) {
	for bit := range blocks {
		blocks[bit], _ = aes.NewCipher(bytes.Repeat([]byte{byte(bit)}, aes.BlockSize)) // the length is valid
	}
	return blocks
}()

// descend replaces seed by that of its child bit. It overwrites buffer.
func descend(seed, buffer []byte, bit int) {
	permutations[bit].Encrypt(buffer, seed)
	subtle.XORBytes(seed, seed, buffer)
}

// splitTree returns the subtrees of t. Those of a malformed t are empty.
func (t Tree) splitTree() (children [2]Tree) {
	if len(t) == aes.BlockSize {
		for bit := range children {
			children[bit] = bytes.Clone(t)
			descend(children[bit], make([]byte, aes.BlockSize), bit)
		}
	} else if leftLength, offset := binary.Uvarint(t); offset > 0 && leftLength <= uint64(len(t)-offset) {
		children[0], children[1] = t[offset:][:leftLength], t[offset:][leftLength:]
	}
	return children
}

// DeriveKey returns false if the key of path is destroyed.
func (t Tree) DeriveKey(path Path) (_ Key, exists bool) {
	depth := 0
	for ; len(t) > aes.BlockSize && depth < pathBits; depth++ {
		t = t.splitTree()[path.getBit(depth)]
	}
	if len(t) != aes.BlockSize {
		return Key{}, false
	}
	var seed, buffer Key
	for copy(seed[:], t); depth < pathBits; depth++ {
		descend(seed[:], buffer[:], path.getBit(depth))
	}
	return seed, true
}

// Range is the paths from Start up to but excluding End.
type Range struct{ Start, End Path }

func comparePaths(a, b *Path) int { return bytes.Compare(a[:], b[:]) }

// Contains reports whether path is in r.
func (r *Range) Contains(path *Path) bool {
	return comparePaths(&r.Start, path) <= 0 && comparePaths(path, &r.End) < 0
}

// listBounds returns the ascending paths at which the union of ranges alternately starts and ends.
func listBounds(ranges []Range) (bounds []Path) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return comparePaths(&a.Start, &b.Start) }) {
		switch last := len(bounds) - 1; {
		case comparePaths(&r.Start, &r.End) >= 0:
		case last < 0 || comparePaths(&bounds[last], &r.Start) < 0:
			bounds = append(bounds, r.Start, r.End)
		case comparePaths(&bounds[last], &r.End) < 0:
			bounds[last] = r.End
		}
	}
	return bounds
}

// DestroyRanges returns t without the keys of ranges. isChanged is false if t had none of them. It copies t once.
func (t Tree) DestroyRanges(ranges []Range) (_ Tree, isChanged bool) {
	var b treeBuilder
	if _, isChanged = b.addSubtree(t, 0, listBounds(ranges), false); !isChanged {
		return t, false
	}
	slices.Reverse(b.pieces)
	return slices.Concat(b.pieces...), true
}

// treeBuilder collects the encoding of a tree from its end, since the length of a left subtree precedes that.
type treeBuilder struct{ pieces []Tree }

// addSubtree adds what remains of t, a subtree at depth, and returns its length. bounds holds the results of listBounds that lie in
// t, and isInRange says whether a range has started before them.
func (b *treeBuilder) addSubtree(t Tree, depth int, bounds []Path, isInRange bool) (length int, isChanged bool) {
	if depth == pathBits && len(bounds) > 0 {
		bounds, isInRange = nil, !isInRange
	}
	if len(t) == 0 || len(bounds) == 0 && isInRange {
		return 0, len(t) > 0
	}
	if pieceCount := len(b.pieces); len(bounds) > 0 {
		children, leftCount := t.splitTree(), sort.Search(len(bounds), func(i int) bool { return bounds[i].getBit(depth) == 1 })
		rightLength, isRightChanged := b.addSubtree(children[1], depth+1, bounds[leftCount:], isInRange != (leftCount%2 == 1))
		leftLength, isLeftChanged := b.addSubtree(children[0], depth+1, bounds[:leftCount], isInRange)
		if leftLength+rightLength == 0 {
			return 0, true
		} else if isLeftChanged || isRightChanged {
			prefix := binary.AppendUvarint(nil, uint64(leftLength))
			b.pieces = append(b.pieces, prefix)
			return len(prefix) + leftLength + rightLength, true
		}
		b.pieces = b.pieces[:pieceCount]
	}
	b.pieces = append(b.pieces, t)
	return len(t), false
}
