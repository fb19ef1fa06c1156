package rowcipher

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
)

// ChangeBinding is the Binding of a change of a continuous backup.
type ChangeBinding struct {
	// Fields numbers the fields whose values the change has. The row's other values are those of its previous version.
	Fields []int
	// Subjects starts with that of the row's own table.
	Subjects []holder.Subject
	// Owners holds the further subjects that later subject keys have given the values, from cluster version 5.
	Owners []Owner
}

// Owner is a subject to which a value has belonged at Position.
type Owner struct {
	holder.Subject
	Position txn.Position
}

// listOwners returns Subjects and Owners, of a change at position.
func (b ChangeBinding) listOwners(position txn.Position) []Owner {
	owners := make([]Owner, len(b.Subjects), len(b.Subjects)+len(b.Owners))
	for i, subject := range b.Subjects {
		owners[i] = Owner{subject, position}
	}
	return append(owners, b.Owners...)
}

// HasSubject reports whether Subjects or Owners has subject.
func (b ChangeBinding) HasSubject(subject holder.Subject) bool {
	return slices.ContainsFunc(b.listOwners(txn.Position{}), func(owner Owner) bool { return owner.Subject == subject })
}

// HasTable is HasSubject for any subject of table.
func (b ChangeBinding) HasTable(table holder.Table) bool {
	return slices.ContainsFunc(b.listOwners(txn.Position{}), func(owner Owner) bool { return owner.Table == table })
}

func (b ChangeBinding) encode() []byte {
	var w codec.Writer
	codec.PutList(&w, b.Fields, func(field int, w *codec.Writer) { w.PutUint(uint64(field)) })
	codec.PutList(&w, b.Subjects, holder.Subject.Encode)
	for _, owner := range b.Owners {
		owner.Encode(&w)
		owner.Position.Encode(&w)
	}
	return w
}

// DecodeChangeBinding decodes the archive.EncryptedValues.Binding of a change.
func DecodeChangeBinding(encoded []byte) (ChangeBinding, error) {
	r := codec.NewReader(encoded)
	b := ChangeBinding{Fields: codec.GetList(&r, func(r *codec.Reader) int { return int(r.GetUint()) }), Subjects: codec.GetList(&r, holder.DecodeSubject)}
	if len(b.Subjects) == 0 {
		r.Fail()
	}
	for len(r.GetRemaining()) > 0 && r.Err() == nil {
		b.Owners = append(b.Owners, Owner{holder.DecodeSubject(&r), txn.DecodePosition(&r)})
	}
	return b, r.Finish()
}

// deriveChangeCipher returns nil if one of the subjects was erased after the change r.
func deriveChangeCipher(keyring *repository.ChangeKeyring, r *archive.Row, binding ChangeBinding) *filecipher.Cipher {
	owners := binding.listOwners(r.Position)
	secrets := make([]repository.Secret, len(owners))
	for i, owner := range owners {
		var exists bool
		if secrets[i], exists = keyring.DeriveSecret(owner.Subject, owner.Position); !exists {
			return nil
		}
	}
	return DeriveCipher(secrets)
}

// IsChangeErased reports whether a subject of binding was erased after r.
func IsChangeErased(keyring *repository.ChangeKeyring, r *archive.Row, binding ChangeBinding) bool {
	return deriveChangeCipher(keyring, r, binding) == nil
}

// EncryptChange replaces the Values of r by their ciphertext. It leaves none if a subject of binding was erased after r.
func EncryptChange(keyring *repository.ChangeKeyring, r *archive.Row, binding ChangeBinding) {
	r.Encrypted = archive.EncryptedValues{Binding: binding.encode()}
	if cipher := deriveChangeCipher(keyring, r, binding); cipher != nil {
		r.Encrypted.Ciphertext = cipher.AppendCiphertext(nil, r.Values, r.Key)
	}
	r.Values = nil
}

// DecryptChange sets the Values of r, unless one of its subjects was erased after it.
func DecryptChange(keyring *repository.ChangeKeyring, r *archive.Row) (isErased bool, _ error) {
	binding, err := DecodeChangeBinding(r.Encrypted.Binding)
	if err != nil {
		return false, err
	}
	cipher := deriveChangeCipher(keyring, r, binding)
	if cipher == nil || len(r.Encrypted.Ciphertext) == 0 {
		return true, nil
	}
	if r.Values, err = cipher.AppendPlaintext(nil, r.Encrypted.Ciphertext, r.Key); err != nil {
		return false, fmt.Errorf("the key store has another secret than the one that encrypted a change of relation %d: %w", r.Key.GetRelation(), err)
	}
	return false, nil
}
