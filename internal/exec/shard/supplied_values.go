package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/storage"
)

// SupplyValues gives the newest version of each key in supplied the personal values that it refers to and lacks, and puts it in
// the next checkpoint. An erased value cannot return, because the newest version has lost its reference. The keys are in the region's home.
func (e *Engine) SupplyValues(supplied []storage.KeyVersion) (err error) {
	e.PauseHomes(func() {
		for i := 0; i < len(supplied) && err == nil; i++ {
			err = e.homes[e.region].rows.supplyValues(&supplied[i])
		}
	})
	return err
}

func (s *versionStore) supplyValues(supplied *storage.KeyVersion) error {
	hash := s.log.ComputeHash(supplied.Key)
	newest, err := s.load(supplied.Key, hash)
	if err != nil {
		return err
	}
	version := newest.GetVersion()
	if version.Personal.HasDiscarded() {
		return nil
	}
	values := slices.Concat(version.Personal.RemoveLost(), supplied.Personal, version.Personal).SelectReferenced(version.Row)
	if len(values.ListMissing(version.Row)) < len(version.Personal.ListMissing(version.Row)) {
		version.Personal = values
		s.write(supplied.Key, hash, &version)
	}
	return nil
}
