package backup

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// plannedPart is one ciphertext of a rewritten row.
type plannedPart struct {
	binding rowcipher.Binding
	// references selects its values. It is nil for all of them.
	references []txn.Reference
}

func encodePlannedParts(parts []plannedPart) []byte {
	var w codec.Writer
	for _, part := range parts {
		w.PutBytes(part.binding.Encode())
		codec.PutList(&w, part.references, txn.Reference.Encode)
	}
	return w
}

func decodePlannedParts(encoded []byte) (parts []plannedPart, _ error) {
	r := codec.NewReader(encoded)
	for len(r.GetRemaining()) > 0 {
		binding, err := rowcipher.DecodeBinding(r.GetBytes())
		if err != nil {
			return nil, err
		}
		parts = append(parts, plannedPart{binding, codec.GetList(&r, txn.DecodeReference)})
	}
	return parts, r.Finish()
}

func selectValues(values personal.Values, isSelected func(txn.Reference) bool) (selected personal.Values) {
	for reference, data := range values.All() {
		if isSelected(reference) {
			selected = selected.Append(reference, data)
		}
	}
	return selected
}

// encryptParts replaces the Values of r by the ciphertexts of parts, and returns the values that those hold. isErased means that an
// erasure has already removed some values of r.
func encryptParts(cipher *rowcipher.Cipher, r *archive.Row, parts []plannedPart, isErased bool) (plaintext personal.Values, _ error) {
	var ciphertexts []archive.EncryptedValues
	for _, part := range parts {
		values := selectValues(r.Values, func(reference txn.Reference) bool {
			return len(part.references) == 0 || slices.Contains(part.references, reference)
		})
		if len(values) == 0 && isErased {
			continue
		}
		encrypted := archive.Row{Key: r.Key, Values: values}
		if err := cipher.EncryptRow(&encrypted, part.binding); err != nil {
			return nil, err
		} else if len(encrypted.Encrypted.Ciphertext) == 0 {
			isErased = true
		} else {
			ciphertexts, plaintext = append(ciphertexts, encrypted.Encrypted), append(plaintext, values...)
		}
	}
	if r.Values, r.Encrypted, r.FurtherParts = nil, (archive.EncryptedValues{}), nil; ciphertexts != nil {
		if r.Encrypted, r.FurtherParts = ciphertexts[0], ciphertexts[1:]; isErased {
			r.FurtherParts = append(r.FurtherParts, archive.EncryptedValues{})
		}
	}
	return plaintext, nil
}

func selectEveryBinding(rowcipher.Binding) bool { return true }
