package transport

import (
	"encoding/hex"
	"fmt"
)

// ClusterID distinguishes clusters, including those that were started from the same cluster file. Its text is hexadecimal.
type ClusterID [16]byte

func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ClusterID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ClusterID) UnmarshalText(text []byte) error {
	if expected := hex.EncodedLen(len(id)); len(text) != expected {
		return fmt.Errorf("a cluster ID has %d characters, expected %d", len(text), expected)
	}
	_, err := hex.Decode(id[:], text)
	return err
}
