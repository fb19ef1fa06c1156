// Package rowcipher encrypts the personal values of a backup's rows.
//
// The key of a row is derived from the secret of each target whose erasure reaches it, and from one secret of its table
// in that backup. Destroying any of them destroys the values: that of a rider as well as that of the rider's card.
package rowcipher

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
)

var errSegmentReplaced = errors.New("the backup's owner has re-encrypted a table meanwhile")

// Binding names the secrets that protect a row. It is the decoded form of archive.EncryptedValues.Binding.
type Binding struct {
	// Generation is the archive.Manifest.Generation that wrote the row.
	Generation uint64
	// Targets starts with that of the row's own table. It is empty for a row that belongs to no table.
	Targets []holder.Target
}

// Encode returns archive.EncryptedValues.Binding, which is never empty.
func (b Binding) Encode() []byte {
	var w codec.Writer
	w.PutUint(b.Generation)
	codec.PutList(&w, b.Targets, holder.Target.Encode)
	return w
}

// DecodeBinding decodes archive.EncryptedValues.Binding.
func DecodeBinding(encoded []byte) (Binding, error) {
	r := codec.NewReader(encoded)
	b := Binding{Generation: r.GetUint(), Targets: codec.GetList(&r, holder.DecodeTarget)}
	return b, r.Finish()
}

// ListSecretTargets returns the targets whose secrets DeriveCipher takes. The first is that of the row's segments.
func (b Binding) ListSecretTargets(backupID string) []holder.Target {
	var table holder.Table
	if len(b.Targets) > 0 {
		table = b.Targets[0].Table
	}
	return append([]holder.Target{repository.NewSegmentTarget(backupID, table, b.Generation)}, b.Targets...)
}

// DeriveCipher returns the cipher of a row, given the secret of each of Binding.ListSecretTargets.
func DeriveCipher(secrets []repository.Secret) *filecipher.Cipher {
	mac := hmac.New(sha256.New, secrets[0][:])
	for _, secret := range secrets[1:] {
		mac.Write(secret[:])
	}
	return filecipher.New(filecipher.Key(mac.Sum(nil)))
}

// Cipher encrypts and decrypts the rows of one backup. It is not safe for concurrent use.
type Cipher struct {
	keyring  *repository.Keyring
	backupID string
	// last serves consecutive rows of one subject.
	last rowKey
}

// rowKey is the result of resolving a binding. cipher is nil if one of its targets was erased after the backup.
type rowKey struct {
	encodedBinding []byte
	binding        Binding
	cipher         *filecipher.Cipher
}

// New returns the Cipher of the backup with backupID, to which keyring belongs.
func New(keyring *repository.Keyring, backupID string) *Cipher {
	return &Cipher{keyring: keyring, backupID: backupID}
}

// PrefetchSecrets reads the secrets that rows need for their own partition values concurrently.
func (c *Cipher) PrefetchSecrets(rows []archive.Row) {
	c.keyring.PrefetchShards(func(yield func(string) bool) {
		for i := range rows {
			if (len(rows[i].Values) > 0 || len(rows[i].Encrypted.Ciphertext) > 0) && !yield(string(rows[i].Key.PartitionValue())) {
				return
			}
		}
	})
}

func (c *Cipher) resolveBinding(encoded []byte) (rowKey, error) {
	if len(encoded) > 0 && bytes.Equal(encoded, c.last.encodedBinding) {
		return c.last, nil
	}
	binding, err := DecodeBinding(encoded)
	if err != nil {
		return rowKey{}, err
	}
	var secrets []repository.Secret
	isErased := false
	for i, target := range binding.ListSecretTargets(c.backupID) {
		key, err := c.keyring.GetKey(target)
		if err != nil {
			return rowKey{}, err
		} else if i == 0 && key.IsErased {
			return rowKey{}, errSegmentReplaced
		}
		secrets, isErased = append(secrets, key.Secret), isErased || key.IsErased
	}
	if c.last = (rowKey{encodedBinding: encoded, binding: binding}); !isErased {
		c.last.cipher = DeriveCipher(secrets)
	}
	return c.last, nil
}

// EncryptRow replaces the Values of r by their ciphertext. It leaves none if a target of binding was erased after the backup.
func (c *Cipher) EncryptRow(r *archive.Row, binding Binding) error {
	key, err := c.resolveBinding(binding.Encode())
	if r.Encrypted = (archive.EncryptedValues{}); key.cipher != nil {
		r.Encrypted = archive.EncryptedValues{Binding: key.encodedBinding, Ciphertext: key.cipher.AppendCiphertext(nil, r.Values, r.Key)}
	}
	r.Values = nil
	return err
}

// DecryptParts sets the Values of r to those of its readable parts whose binding satisfies isSelected. isErased means that it has
// omitted a part, or that r has no ciphertext.
func (c *Cipher) DecryptParts(r *archive.Row, isSelected func(Binding) bool) (isErased bool, _ error) {
	parts := r.ListParts()
	r.Values = nil
	for i := range parts {
		binding, isReadable, err := c.DecryptRow(&parts[i])
		if err != nil {
			return false, err
		} else if !isReadable || !isSelected(binding) {
			isErased = true
		} else if r.Values == nil {
			r.Values = parts[i].Values
		} else {
			r.Values = append(r.Values, parts[i].Values...)
		}
	}
	return isErased, nil
}

// DecryptRow ignores the FurtherParts of r. It sets the Values of r, and returns its binding. isReadable is false if r has no ciphertext, or if the ledger has
// a later erasure of one of its targets. A secret that is missing for any other reason is an error.
func (c *Cipher) DecryptRow(r *archive.Row) (_ Binding, isReadable bool, _ error) {
	if len(r.Encrypted.Ciphertext) == 0 {
		return Binding{}, false, nil
	}
	key, err := c.resolveBinding(r.Encrypted.Binding)
	if key.cipher == nil {
		return key.binding, false, err
	}
	if r.Values, err = key.cipher.AppendPlaintext(nil, r.Encrypted.Ciphertext, r.Key); err != nil {
		return Binding{}, false, fmt.Errorf("the key store has another secret than the one that encrypted a row of relation %d: %w", r.Key.GetRelation(), err)
	}
	return key.binding, true, nil
}
