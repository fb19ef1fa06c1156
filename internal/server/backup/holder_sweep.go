package backup

import (
	"slices"

	"github.com/domicile-db/domicile/internal/server/backup/repository"
)

// selectUnusedKeys implements maintenance.KeySelector. It selects none while the key store may yet gain the holders of a backup,
// which in a drill is always the case.
func (a *Agent) selectUnusedKeys(keys []string) ([]string, error) {
	view, err := a.loadRepositoryView(0)
	if err != nil || view.isDrill {
		return nil, err
	} else if len(view.own) == 0 {
		return keys, nil
	}
	if err := view.Refresh(); err != nil {
		return nil, err
	} else if slices.ContainsFunc(view.own, func(entry registration) bool { return view.FindBackup(entry.id).Phase < repository.Registered }) {
		return nil, nil
	}
	return view.SelectUnusedKeys(keys)
}
