package gateway

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A statement is authorized by the catalog of its snapshot, and a record again at its position. So what acts without a record, or
// starts on a snapshot of the client's choice, is also checked against the catalog that the region has acknowledged.

// loadLaterCatalog returns that catalog if it is later than that of era, and otherwise nil. It fails with 42501 if the
// session's role does not exist there.
func (s *session) loadLaterCatalog(era *eraState) (*catalog.Catalog, error) {
	current, err := s.loadWriteEra(false)
	if err != nil || !era.getCatalogPosition().Less(current.getCatalogPosition()) {
		return nil, err
	}
	if _, err = current.catalog.ResolvePrincipal(s.settings.Role); err != nil {
		s.observe(current.getCatalogPosition())
		return nil, err
	}
	return current.catalog, nil
}

// authorizeEffect precedes a function call that changes something outside the session. needsPrivilege is false if every role may
// make the call.
func (f *functionRunner) authorizeEffect(needsPrivilege bool) error {
	if f.source.isDryRun { // its era is that of loadWriteEra
		return nil
	}
	current, err := f.loadLaterCatalog(f.source.era)
	if current == nil || !needsPrivilege || !current.HasRevokedSince(f.source.era.catalog, f.settings.Role) {
		return err
	} else if f.interactive != nil {
		return newConflictError()
	}
	return newRevokedError()
}

// authorizeImport returns 42501 if a transaction in era would have privileges that the session has lost.
func (s *session) authorizeImport(era *eraState) error {
	current, err := s.loadLaterCatalog(era)
	if current != nil && current.HasRevokedSince(era.catalog, s.settings.Role) {
		return newRevokedError()
	}
	return err
}

func newRevokedError() error {
	return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied: the role has lost a privilege since the snapshot of this transaction").
		WithHint("Use a newer snapshot.")
}
