package filecipher

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
)

// Key is the secret of one virtual node. Formatting and text encodings show only its ID.
type Key [32]byte

// KeyID names a key without revealing it.
type KeyID [16]byte

// GenerateKey returns a random key.
func GenerateKey() Key {
	var key Key
	_, _ = rand.Read(key[:]) // It never returns an error.
	return key
}

// GetID returns a hash of the key.
func (k Key) GetID() KeyID {
	hash := sha256.Sum256(append([]byte("domicile file key ID\x00"), k[:]...))
	return KeyID(hash[:len(KeyID{})])
}

func (k Key) String() string { return "key " + k.GetID().String() }

// Format implements fmt.Formatter, so that no verb prints the bytes.
func (k Key) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, k.String()) }

// MarshalText keeps the bytes out of JSON and of structured logs.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

func (id KeyID) String() string { return hex.EncodeToString(id[:]) }
