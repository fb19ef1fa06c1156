package gateway

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// functionSession implements sequence.Session.
type functionSession struct{ *session }

func (s functionSession) CheckWritable() error {
	if s.settings.IsReadOnly {
		return newReadOnlyError()
	}
	return nil
}

func (s functionSession) CheckDeadline() error { return s.checkDeadline() }

func (s functionSession) ReadGlobalRow(key txn.Key) (row.Row, error) {
	era, err := s.loadCurrentEra()
	if err != nil {
		return nil, err
	}
	return era.global.Get(key, 0)
}

func (s functionSession) RunSideEffect(home txn.Home, call sql.InternalCall) ([]value.Value, error) {
	return s.runSideEffect(home, call)
}
