package rowcipher

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
)

// InspectSecrets returns, for each secret that DeriveCipher needs for r, the candidates that inspector finds. isDestroyed means
// that a file records the destruction of one.
func InspectSecrets(inspector *repository.Inspector, backupID string, r archive.Row) (candidates [][]repository.Secret, isDestroyed bool, err error) {
	addSecrets := func(secrets []repository.Secret, isSecretDestroyed bool, readErr error) {
		candidates, isDestroyed, err = append(candidates, secrets), isDestroyed || isSecretDestroyed, readErr
	}
	if r.Position != (txn.Position{}) {
		var binding ChangeBinding
		binding, err = DecodeChangeBinding(r.Encrypted.Binding)
		owners := binding.listOwners(r.Position)
		for i := 0; i < len(owners) && err == nil; i++ {
			addSecrets(inspector.ListChangeSecrets(backupID, owners[i].Subject, owners[i].Position))
		}
		return candidates, isDestroyed, err
	}
	binding, err := DecodeBinding(r.Encrypted.Binding)
	targets := binding.ListSecretTargets(backupID)
	for i := 0; i < len(targets) && err == nil; i++ {
		addSecrets(inspector.ListSecrets(targets[i]))
	}
	return candidates, isDestroyed, err
}
