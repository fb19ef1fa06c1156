package rowcipher

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
)

// ChangeBinding is the Binding of a change of a continuous backup.
type ChangeBinding struct {
	// Fields numbers the fields whose values the change has. The row's other values are those of its previous version.
	Fields []int
	// Subjects starts with that of the row's own table.
	Subjects []holder.Subject
}

// DecodeChangeBinding decodes the archive.EncryptedValues.Binding of a change.
func DecodeChangeBinding(encoded []byte) (ChangeBinding, error) {
	r := codec.NewReader(encoded)
	b := ChangeBinding{Fields: codec.GetList(&r, func(r *codec.Reader) int { return int(r.GetUint()) }), Subjects: codec.GetList(&r, holder.DecodeSubject)}
	if len(b.Subjects) == 0 {
		r.Fail()
	}
	return b, r.Finish()
}

// deriveChangeCipher returns nil if one of the subjects was erased after the change r.
func deriveChangeCipher(keyring *repository.ChangeKeyring, r *archive.Row, subjects []holder.Subject) *filecipher.Cipher {
	secrets := make([]repository.Secret, len(subjects))
	for i, subject := range subjects {
		var exists bool
		if secrets[i], exists = keyring.DeriveSecret(subject, r.Position); !exists {
			return nil
		}
	}
	return DeriveCipher(secrets)
}

// EncryptChange replaces the Values of r by their ciphertext. It leaves none if a subject of binding was erased after r.
func EncryptChange(keyring *repository.ChangeKeyring, r *archive.Row, binding ChangeBinding) {
	var w codec.Writer
	codec.PutList(&w, binding.Fields, func(field int, w *codec.Writer) { w.PutUint(uint64(field)) })
	codec.PutList(&w, binding.Subjects, holder.Subject.Encode)
	r.Encrypted = archive.EncryptedValues{Binding: w}
	if cipher := deriveChangeCipher(keyring, r, binding.Subjects); cipher != nil {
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
	cipher := deriveChangeCipher(keyring, r, binding.Subjects)
	if cipher == nil || len(r.Encrypted.Ciphertext) == 0 {
		return true, nil
	}
	if r.Values, err = cipher.AppendPlaintext(nil, r.Encrypted.Ciphertext, r.Key); err != nil {
		return false, fmt.Errorf("the key store has another secret than the one that encrypted a change of relation %d: %w", r.Key.GetRelation(), err)
	}
	return false, nil
}
