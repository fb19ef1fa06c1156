// Package filecipher encrypts the personal values in a node's files with XChaCha20-Poly1305. Destroying the key
// then removes the values from a disk that no process can reach.
package filecipher

import (
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"
)

const nonceSize = chacha20poly1305.NonceSizeX

// Overhead is the number of bytes by which a ciphertext exceeds its plaintext: the nonce and the tag.
const Overhead = nonceSize + chacha20poly1305.Overhead

// ErrAuthentication means that a ciphertext is damaged, or belongs to another key or to other associated data.
var ErrAuthentication = errors.New("the ciphertext fails authentication")

// Cipher encrypts and decrypts under one key. It is safe for concurrent use.
type Cipher struct {
	aead  cipher.AEAD
	keyID KeyID
}

// New returns the cipher of key.
func New(key Key) *Cipher {
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		panic(err) // The type Key fixes the length.
	}
	return &Cipher{aead: aead, keyID: key.GetID()}
}

// GetKeyID returns the ID of the cipher's key.
func (c *Cipher) GetKeyID() KeyID { return c.keyID }

// AppendCiphertext appends a random nonce, the encrypted plaintext and the tag to destination, which must not
// overlap plaintext. The nonce has 192 bits, so the number of calls under one key needs no limit.
func (c *Cipher) AppendCiphertext(destination, plaintext, associatedData []byte) []byte {
	start := len(destination)
	destination = slices.Grow(destination, len(plaintext)+Overhead)[:start+nonceSize]
	nonce := destination[start:]
	_, _ = rand.Read(nonce) // It never returns an error.
	return c.aead.Seal(destination, nonce, plaintext, associatedData)
}

// AppendPlaintext reverses AppendCiphertext. destination must not overlap ciphertext.
func (c *Cipher) AppendPlaintext(destination, ciphertext, associatedData []byte) ([]byte, error) {
	if len(ciphertext) < Overhead {
		return nil, ErrAuthentication
	}
	plaintext, err := c.aead.Open(destination, ciphertext[:nonceSize], ciphertext[nonceSize:], associatedData)
	if err != nil {
		return nil, ErrAuthentication
	}
	return plaintext, nil
}

// DecryptUnverified returns what the key yields from a ciphertext that may be damaged or incomplete. Arbitrary
// bytes take the place of the tag. It serves only to search for values that should be gone.
func (k Key) DecryptUnverified(ciphertext []byte) []byte {
	if len(ciphertext) < nonceSize {
		return nil
	}
	stream, err := chacha20.NewUnauthenticatedCipher(k[:], ciphertext[:nonceSize])
	if err != nil {
		panic(err) // Both lengths are fixed.
	}
	plaintext := make([]byte, len(ciphertext)-nonceSize)
	stream.SetCounter(1) // Block 0 is the key of Poly1305.
	stream.XORKeyStream(plaintext, ciphertext[nonceSize:])
	return plaintext
}

// WrongKeyError reports a file that needs another key. The file is not corrupt, and must be kept.
type WrongKeyError struct {
	Path  string
	KeyID KeyID
}

func (e *WrongKeyError) Error() string {
	return fmt.Sprintf("%s is encrypted with key %v, which this node does not use", e.Path, e.KeyID)
}

// CheckKey returns a *WrongKeyError unless cipher, which may be nil, has keyID, the key of the file at path.
func CheckKey(cipher *Cipher, path string, keyID KeyID) error {
	if cipher == nil || cipher.keyID != keyID {
		return &WrongKeyError{Path: path, KeyID: keyID}
	}
	return nil
}
