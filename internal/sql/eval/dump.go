package eval

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// IsLoadingDump reports whether the session has the settings with which the output of pg_dump starts, and its role may erase, as the
// rows of a dump may have been. It is false before cluster version 5.
func (c *Context) IsLoadingDump() (bool, error) {
	if c.ClusterVersion < 5 {
		return false, nil
	}
	if role, err := c.Catalog.ResolvePrincipal(c.Role); err != nil || !c.Catalog.HasPrivilegesOf(role, catalog.EraseRole) {
		return false, err
	}
	for _, setting := range []struct{ name, text string }{{"check_function_bodies", "off"}, {"row_security", "off"}} {
		current, err := c.ReadSetting([]value.Value{value.NewText(setting.name)})
		if sqlerr.HasCode(err, sqlerr.FeatureNotSupported) {
			return false, nil // the transaction has no session
		} else if err != nil || current.GetText() != setting.text {
			return false, err
		}
	}
	return true, nil
}
