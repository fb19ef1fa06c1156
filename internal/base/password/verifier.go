// Package password derives and parses SCRAM-SHA-256 verifiers in PostgreSQL's format. A verifier
// checks a login but cannot perform one, so it is the only form in which a password is stored.
package password

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/xdg-go/scram"
)

const (
	// IterationCount is PostgreSQL's default.
	IterationCount = 4096
	// SaltSize is in bytes.
	SaltSize = 16
	// MaxLength bounds the bytes of a password or a verifier.
	MaxLength = 1024
)

var verifierPattern = regexp.MustCompile(`^SCRAM-SHA-256\$([1-9][0-9]{0,6}):([^$]+)\$([^:]+):(.+)$`)

// NewVerifier returns a verifier of plaintext with a random salt.
func NewVerifier(plaintext string) (string, error) {
	client, err := scram.SHA256.NewClient("", plaintext, "")
	if err != nil {
		// PostgreSQL's clients use the bytes of a password that SASLprep refuses.
		if client, err = scram.SHA256.NewClientUnprepped("", plaintext, ""); err != nil {
			return "", err
		}
	}
	salt := make([]byte, SaltSize)
	_, _ = rand.Read(salt) // It never returns an error.
	credentials, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: string(salt), Iters: IterationCount})
	if err != nil {
		return "", err
	}
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", IterationCount, encode(salt), encode(credentials.StoredKey), encode(credentials.ServerKey)), nil
}

// ParseVerifier returns false if text is not a verifier.
func ParseVerifier(text string) (scram.StoredCredentials, bool) {
	fields := verifierPattern.FindStringSubmatch(text)
	if fields == nil {
		return scram.StoredCredentials{}, false
	}
	iterationCount, _ := strconv.Atoi(fields[1]) // The pattern admits only integers.
	salt, saltErr := base64.StdEncoding.DecodeString(fields[2])
	storedKey, storedKeyErr := base64.StdEncoding.DecodeString(fields[3])
	serverKey, serverKeyErr := base64.StdEncoding.DecodeString(fields[4])
	isValid := errors.Join(saltErr, storedKeyErr, serverKeyErr) == nil && len(storedKey) == sha256.Size && len(serverKey) == sha256.Size
	factors := scram.KeyFactors{Salt: string(salt), Iters: iterationCount}
	return scram.StoredCredentials{KeyFactors: factors, StoredKey: storedKey, ServerKey: serverKey}, isValid
}
