package filecipher

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCiphertextOpensOnlyUnchangedAndWithItsKey(t *testing.T) {
	cipher, plaintext, associatedData := New(GenerateKey()), []byte("ada@example.com"), []byte("header")
	ciphertext := cipher.AppendCiphertext([]byte("ab"), plaintext, associatedData)[2:]
	require.Len(t, ciphertext, len(plaintext)+Overhead)
	require.False(t, bytes.Contains(ciphertext, plaintext))
	require.NotEqual(t, ciphertext, cipher.AppendCiphertext(nil, plaintext, associatedData))

	decrypted, err := cipher.AppendPlaintext(nil, ciphertext, associatedData)
	require.NoError(t, err)
	require.Equal(t, plaintext, decrypted)

	_, err = New(GenerateKey()).AppendPlaintext(nil, ciphertext, associatedData)
	require.ErrorIs(t, err, ErrAuthentication)
	_, err = cipher.AppendPlaintext(nil, ciphertext, nil)
	require.ErrorIs(t, err, ErrAuthentication)
	for index := range ciphertext {
		damaged := bytes.Clone(ciphertext)
		damaged[index] ^= 1
		_, err = cipher.AppendPlaintext(nil, damaged, associatedData)
		require.ErrorIs(t, err, ErrAuthentication)
		_, err = cipher.AppendPlaintext(nil, ciphertext[:index], associatedData)
		require.ErrorIs(t, err, ErrAuthentication)
	}
}

func TestKeyPrintsOnlyItsID(t *testing.T) {
	key := GenerateKey()
	expected := "key " + key.GetID().String()
	for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%x", "%d", "%q"} {
		require.Equal(t, expected, fmt.Sprintf(verb, key))
		require.Equal(t, expected, fmt.Sprintf(verb, &key))
	}
	encoded, err := json.Marshal(key)
	require.NoError(t, err)
	require.Equal(t, `"`+expected+`"`, string(encoded))
}
