package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// applyCallSettings puts call.Settings in effect for one run of call, until restore is called. The request's
// deadline does not count the time of a call that has no timeout.
func (s *session) applyCallSettings(call *Call) (restore func()) {
	own := call.Settings
	if call.inheritedAccess != nil {
		access := s.settings.Access
		s.settings.Access = call.inheritedAccess
		return func() { s.settings.Access = access }
	} else if own == nil {
		return func() {}
	}
	start, deadline, access, lockTimeout := s.gateway.Now(), s.deadline, s.settings.Access, s.settings.LockTimeout
	if own.StatementTimeout == 0 {
		s.deadline = time.Time{}
	} else {
		s.deadline = start.Add(s.limitTimeout(own.StatementTimeout))
	}
	if own.Access != nil {
		s.settings.Access, s.settings.LockTimeout = own.Access, own.LockTimeout
	}
	return func() {
		isExempt := s.deadline.IsZero()
		if s.deadline = deadline; isExempt && !deadline.IsZero() {
			s.deadline = deadline.Add(s.gateway.measureSince(start))
		}
		if own.Access != nil {
			s.settings.Access, s.settings.LockTimeout = access, lockTimeout
		}
	}
}

func isTimeoutError(err error) bool {
	return sqlerr.HasCode(err, sqlerr.QueryCanceled) || sqlerr.HasCode(err, sqlerr.LockNotAvailable) && !catalog.IsLockedError(err)
}
