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

// DestroyRange returns t without the keys from start up to but excluding end. isChanged is false if t had none of them.
func (t Tree) DestroyRange(start, end Path) (_ Tree, isChanged bool) {
	if bytes.Compare(start[:], end[:]) >= 0 {
		return t, false
	}
	return t.destroySubrange(0, &start, &end)
}

// destroySubrange handles a subtree at depth. A bound is nil unless its path leads through that subtree.
func (t Tree) destroySubrange(depth int, start, end *Path) (_ Tree, isChanged bool) {
	if len(t) == 0 || depth == pathBits && end != nil {
		return t, false
	} else if depth == pathBits || start == nil && end == nil {
		return nil, true
	}
	children := t.splitTree()
	for bit := range children {
		if start != nil && bit < start.getBit(depth) || end != nil && bit > end.getBit(depth) {
			continue
		}
		selectBound := func(bound *Path) *Path {
			if bound != nil && bound.getBit(depth) == bit {
				return bound
			}
			return nil
		}
		if child, isChildChanged := children[bit].destroySubrange(depth+1, selectBound(start), selectBound(end)); isChildChanged {
			children[bit], isChanged = child, true
		}
	}
	if !isChanged {
		return t, false
	} else if len(children[0])+len(children[1]) == 0 {
		return nil, true
	}
	return slices.Concat(binary.AppendUvarint(nil, uint64(len(children[0]))), children[0], children[1]), true
}
