package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/principal"
)

// The roles that every catalog has.
const (
	// AdminRole is the first superuser.
	AdminRole = "domicile"
	// ReadPersonalRole lets its members use the values of personal columns, and domicile.resolve.
	ReadPersonalRole = "domicile_read_personal"
	// DiscloseRole lets its members call domicile.disclose.
	DiscloseRole = "domicile_disclose"
	// EraseRole lets its members call domicile.erase.
	EraseRole = "domicile_erase"
	// ReadAllStatsRole lets its members see the statements of all roles.
	ReadAllStatsRole = "pg_read_all_stats"
	// MonitorRole is a member of ReadAllStatsRole.
	MonitorRole = "pg_monitor"
	// SignalBackendRole lets its members cancel and terminate the sessions of all roles but superusers.
	SignalBackendRole = "pg_signal_backend"
)

const (
	// PublicGrantee stands for every role in Grants.
	PublicGrantee = "public"
	// MaxRoleNameLength is PostgreSQL's limit on identifiers, in bytes.
	MaxRoleNameLength = 63
	// MaxRoleCount bounds the roles, since every DDL statement copies them. Three of them are IsSinceVersion4.
	MaxRoleCount = 4096 + 3
)

// Role is a user or a group.
type Role struct {
	Name string
	// ID distinguishes the role from dropped ones of the same name. It is "" for a predefined role.
	ID          string `json:",omitzero"`
	IsSuperuser bool   `json:",omitzero"`
	CanLogin    bool   `json:",omitzero"`
	// CanReplicate is REPLICATION: the role may use replication slots.
	CanReplicate bool `json:",omitzero"`
	// IgnoresMemberships is NOINHERIT: the role gets the privileges of MemberOf only through SET ROLE.
	IgnoresMemberships bool `json:",omitzero"`
	// Verifier checks the password, or is "". No view may show it.
	Verifier string `json:",omitzero"`
	// MemberOf lists the roles that were granted to this one, sorted.
	MemberOf []string `json:",omitempty"`
}

func newPredefinedRoles() map[string]*Role {
	return map[string]*Role{
		AdminRole:        {Name: AdminRole, IsSuperuser: true, CanLogin: true},
		ReadPersonalRole: {Name: ReadPersonalRole}, DiscloseRole: {Name: DiscloseRole}, EraseRole: {Name: EraseRole},
		ReadAllStatsRole: {Name: ReadAllStatsRole}, SignalBackendRole: {Name: SignalBackendRole}, MonitorRole: {Name: MonitorRole, MemberOf: []string{ReadAllStatsRole}},
	}
}

// IsPredefined reports whether r is one of the roles that every catalog has.
func (r *Role) IsPredefined() bool { return newPredefinedRoles()[r.Name] != nil }

// IsSinceVersion4 reports whether r is a predefined role that earlier programs do not see. No other name has its prefix.
func (r *Role) IsSinceVersion4() bool { return strings.HasPrefix(r.Name, "pg_") }

// Clone returns a copy of r that may be edited.
func (r *Role) Clone() *Role {
	clone := *r
	clone.MemberOf = slices.Clone(r.MemberOf)
	return &clone
}

func newRoleKey(name string) txn.Key { return newKey(roleElement).AppendString(name) }

// PutRole adds or replaces a role.
func (ch *Change) PutRole(role *Role) { ch.roles[role.Name] = role }

// DropRole removes a role. The caller removes its grants and its members.
func (ch *Change) DropRole(name string) { ch.roles[name] = nil }

// FindRole returns the named role, or nil. No two catalogs share the result, so it can identify a
// privilege check that has passed.
func (c *Catalog) FindRole(name string) *Role { return c.roles[name] }

// ListRoles returns all roles, sorted by name.
func (c *Catalog) ListRoles() []*Role {
	return slices.SortedFunc(maps.Values(c.roles), func(a, b *Role) int { return cmp.Compare(a.Name, b.Name) })
}

// ListVisibleRoles is ListRoles for a program.
func (c *Catalog) ListVisibleRoles(isBeforeVersion4 bool) []*Role {
	return slices.DeleteFunc(c.ListRoles(), func(r *Role) bool { return isBeforeVersion4 && r.IsSinceVersion4() })
}

// applyRoleEdits returns a copy of every role in base, with edits applied.
func applyRoleEdits(base, edits map[string]*Role) map[string]*Role {
	all := maps.Clone(base)
	maps.Copy(all, edits)
	return applyEdits(base, all, func(*Role) {})
}

// listMemberships returns the names of role and of the roles that it is a member of, transitively. With
// isInherited it stops at roles that ignore their memberships.
func (c *Catalog) listMemberships(role *Role, isInherited bool) []string {
	names, isListed := []string{role.Name}, map[string]bool{role.Name: true}
	for i := 0; i < len(names); i++ {
		member := c.roles[names[i]]
		if member == nil || isInherited && member.IgnoresMemberships {
			continue
		}
		for _, name := range member.MemberOf {
			if !isListed[name] {
				names, isListed[name] = append(names, name), true
			}
		}
	}
	return names
}

// IsMember reports whether member is the role named group, or belongs to it directly or indirectly.
func (c *Catalog) IsMember(member *Role, group string) bool {
	return slices.Contains(c.listMemberships(member, false), group)
}

// HasPrivilegesOf reports whether member is a superuser, or has the privileges of the role named group without SET ROLE.
func (c *Catalog) HasPrivilegesOf(member *Role, group string) bool {
	return member.IsSuperuser || slices.Contains(c.listMemberships(member, true), group)
}

// ResolvePrincipal returns the role whose privileges apply to an encoded principal.Principal. It fails
// with 42501 if a role was dropped, or the membership that SET ROLE relied on was revoked.
func (c *Catalog) ResolvePrincipal(encoded string) (*Role, error) {
	if role := c.roles[encoded]; role != nil {
		return role, nil
	}
	p := principal.Decode(encoded)
	user := c.roles[p.User]
	if p.IsDefiner || user == nil && (p.IsUnregistered || encoded == "") {
		user = c.roles[AdminRole]
	}
	switch role := c.roles[p.Role]; {
	case user == nil || p.UserID != "" && p.UserID != user.ID || p.Role != "" && (role == nil || p.HasRoleID && p.RoleID != role.ID):
		return nil, sqlerr.New(sqlerr.InsufficientPrivilege, `permission denied: role "%s" or its user was dropped`, p.GetCurrentUser())
	case role == nil:
		return user, nil
	case user.IsSuperuser || c.IsMember(user, p.Role):
		return role, nil
	}
	return nil, sqlerr.New(sqlerr.InsufficientPrivilege, `permission denied to set role "%s"`, p.Role)
}
