// Package filecipher encrypts the personal values in a node's files with XChaCha20-Poly1305. Destroying the key
// then removes the values from a disk that no process can reach.
package filecipher

import (
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"slices"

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
