package sql

import (
	"bytes"
	"crypto/sha256"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/principal"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var roleQueryRoutine = defineInternalRoutine("can_set_role", value.Bool, plan.Effects{}, canSetRole, "data")

// NewRoleQuery returns the query whether SET ROLE to name succeeds, which is NULL if no role has that name. It holds only a
// hash of name, which may be any text of the client.
func NewRoleQuery(name string) InternalCall {
	return InternalCall{"SELECT domicile.can_set_role($1)", []value.Value{value.NewBytea(hashRoleName(name))}}
}

func hashRoleName(name string) []byte {
	hash := sha256.Sum256([]byte(name))
	return hash[:]
}

func canSetRole(c *eval.Context, arguments []value.Value) (value.Value, error) {
	for _, role := range c.Catalog.ListVisibleRoles(c.IsBeforeVersion4) {
		if bytes.Equal(hashRoleName(role.Name), arguments[0].GetBytes()) {
			requested := principal.Decode(c.Role)
			requested.Role, requested.RoleID = role.Name, role.ID
			_, err := c.Catalog.ResolvePrincipal(requested.Encode())
			return value.NewBool(err == nil), nil
		}
	}
	return value.Null, nil
}
