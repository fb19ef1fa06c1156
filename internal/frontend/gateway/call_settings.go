package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// applyCallSettings precedes each run of call, and restore follows it.
func (c *requestContext) applyCallSettings(call *Call) (restore func()) {
	timer, restoreSettings := call.Timer, c.substituteSettings(call)
	if timer == nil {
		return restoreSettings
	}
	timer.Start()
	return func() {
		timer.Stop()
		restoreSettings()
	}
}

// substituteSettings puts call.Settings in effect for one run of call, until restore is called. The request's
// deadline does not count the time of a call that has no timeout.
func (c *requestContext) substituteSettings(call *Call) (restore func()) {
	own := call.Settings
	if c.hasChangedTimeout && own == nil && call.Statement.Parsed.Kind != parser.DDL && !call.Statement.Parsed.IsCopyRow {
		own = &Settings{StatementTimeout: c.settings.StatementTimeout}
		c.extendTimeout(own.StatementTimeout)
	}
	if call.inheritedAccess != nil {
		access := c.settings.Access
		c.settings.Access = call.inheritedAccess
		return func() { c.settings.Access = access }
	} else if own == nil {
		return func() {}
	}
	start, deadline, access, lockTimeout := c.gateway.Now(), c.deadline, c.settings.Access, c.settings.LockTimeout
	if own.StatementTimeout == 0 {
		c.deadline = time.Time{}
	} else {
		c.deadline = start.Add(c.limitTimeout(own.StatementTimeout))
	}
	if own.Access != nil {
		c.settings.Access, c.settings.LockTimeout = own.Access, own.LockTimeout
	}
	return func() {
		isExempt := c.deadline.IsZero()
		if c.deadline = deadline; isExempt && !deadline.IsZero() {
			c.deadline = deadline.Add(c.gateway.measureSince(start))
		}
		if own.Access != nil {
			c.settings.Access, c.settings.LockTimeout = access, lockTimeout
		}
	}
}

// extendTimeout makes timeout, which is 0 for none, that of the whole request if it is longer.
func (c *requestContext) extendTimeout(timeout time.Duration) {
	if timeout == 0 {
		c.deadline = time.Time{}
	} else if !c.deadline.IsZero() && timeout > c.timeout {
		c.deadline, c.timeout = c.deadline.Add(timeout-c.timeout), timeout
	}
}

func isTimeoutError(err error) bool {
	return sqlerr.HasCode(err, sqlerr.QueryCanceled) || sqlerr.HasCode(err, sqlerr.LockNotAvailable) && !catalog.IsLockedError(err)
}
