package ddl

import (
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/password"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/principal"
)

// authorizeStatement admits only superusers, except that every role may set its own password.
func (e *execution) authorizeStatement(node *pg_query.Node) error {
	role, err := e.Catalog.ResolvePrincipal(e.ctx.Role)
	if err != nil {
		return err
	}
	if alter := node.GetAlterRoleStmt(); len(alter.GetOptions()) == 1 && alter.Options[0].GetDefElem().GetDefname() == "password" &&
		e.getRoleName(alter.Role) == role.Name {
		return nil
	}
	return e.Catalog.CheckPrivileges(role, catalog.Requirement{Action: "run " + describeCommand(e.Text)})
}

// describeCommand returns the first keyword of text.
func describeCommand(text string) string {
	keyword, _, _ := strings.Cut(text, " ")
	return strings.ToUpper(keyword)
}

// executeAccessControl runs a statement about roles or privileges, and returns its command tag.
func (e *execution) executeAccessControl(node *pg_query.Node) (string, error) {
	switch statement := node.Node.(type) {
	case *pg_query.Node_CreateRoleStmt:
		return "CREATE ROLE", e.createRole(statement.CreateRoleStmt)
	case *pg_query.Node_AlterRoleStmt:
		return "ALTER ROLE", e.alterRole(statement.AlterRoleStmt)
	case *pg_query.Node_DropRoleStmt:
		return "DROP ROLE", e.dropRoles(statement.DropRoleStmt)
	case *pg_query.Node_GrantRoleStmt:
		return describeCommand(e.Text) + " ROLE", e.grantRoles(statement.GrantRoleStmt)
	}
	return describeCommand(e.Text), e.grantPrivileges(node.GetGrantStmt())
}

func (e *execution) getRoleName(spec *pg_query.RoleSpec) string {
	switch spec.Roletype {
	case pg_query.RoleSpecType_ROLESPEC_CSTRING:
		return spec.Rolename
	case pg_query.RoleSpecType_ROLESPEC_PUBLIC:
		return catalog.PublicGrantee
	case pg_query.RoleSpecType_ROLESPEC_SESSION_USER:
		return principal.Decode(e.ctx.Role).User
	}
	return principal.Decode(e.ctx.Role).GetCurrentUser()
}

func (e *execution) listRoleNames(specs []*pg_query.Node) []string {
	names := make([]string, len(specs))
	for i, spec := range specs {
		names[i] = e.getRoleName(spec.GetRoleSpec())
	}
	return names
}

// resolveRole returns a copy of the named role.
func (e *execution) resolveRole(name string) (*catalog.Role, error) {
	if role := e.Catalog.FindRole(name); role != nil && (!e.ctx.IsBeforeVersion4 || !role.IsSinceVersion4()) {
		return role.Clone(), nil
	}
	return nil, sqlerr.New(sqlerr.UndefinedObject, `role "%s" does not exist`, name)
}

func (e *execution) createRole(statement *pg_query.CreateRoleStmt) error {
	switch name := statement.Role; {
	case e.Catalog.FindRole(name) != nil:
		return sqlerr.New(sqlerr.DuplicateObject, `role "%s" already exists`, name)
	case strings.HasPrefix(name, "pg_") || strings.HasPrefix(name, "domicile_"):
		return sqlerr.New(sqlerr.ReservedName, `role name "%s" is reserved`, name)
	case len(e.Catalog.ListRoles()) >= catalog.MaxRoleCount:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the cluster has reached its limit of %d roles", catalog.MaxRoleCount)
	}
	role := &catalog.Role{Name: statement.Role, CanLogin: statement.StmtType == pg_query.RoleStmtType_ROLESTMT_USER}
	role.ID = strconv.FormatUint(uint64(e.Catalog.Version), 36)
	return e.defineRole(role, statement.Options, true)
}

func (e *execution) alterRole(statement *pg_query.AlterRoleStmt) error {
	role, err := e.resolveRole(e.getRoleName(statement.Role))
	if err != nil {
		return err
	}
	if role.IsPredefined() && role.Name != catalog.AdminRole {
		return sqlerr.New(sqlerr.ReservedName, `role "%s" is predefined and cannot be altered`, role.Name)
	}
	// The action is negative only in ALTER GROUP ... DROP USER.
	return e.defineRole(role, statement.Options, statement.Action >= 0)
}

// defineRole stores role with options applied.
func (e *execution) defineRole(role *catalog.Role, options []*pg_query.Node, addsMembers bool) error {
	var seen, groups, members []string
	for _, node := range options {
		option := node.GetDefElem()
		if slices.Contains(seen, option.Defname) {
			return sqlerr.New(sqlerr.SyntaxError, "conflicting or redundant options")
		}
		seen = append(seen, option.Defname)
		switch option.Defname {
		case "addroleto":
			groups = e.listRoleNames(option.Arg.GetList().GetItems())
		case "rolemembers":
			members = e.listRoleNames(option.Arg.GetList().GetItems())
		default:
			if err := applyRoleAttribute(role, option); err != nil {
				return err
			} else if role.CanReplicate && e.ctx.IsBeforeVersion4 {
				return sqlerr.NewUnsupported("the role option REPLICATION")
			}
		}
	}
	if role.Name == catalog.AdminRole && (!role.IsSuperuser || !role.CanLogin) {
		return sqlerr.New(sqlerr.InsufficientPrivilege, `role "%s" must remain a superuser that can log in`, role.Name)
	}
	e.change.PutRole(role)
	if err := e.saveChange(); err != nil {
		return err
	}
	if err := e.setMemberships([]string{role.Name}, groups, true); err != nil {
		return err
	}
	return e.setMemberships(members, []string{role.Name}, addsMembers)
}

// unsupportedRoleOptions maps the parser's name of an option to its keywords.
var unsupportedRoleOptions = map[string]string{
	"createrole": "CREATEROLE", "createdb": "CREATEDB", "bypassrls": "BYPASSRLS",
	"connectionlimit": "CONNECTION LIMIT", "validUntil": "VALID UNTIL", "adminmembers": "ADMIN", "sysid": "SYSID",
}

func applyRoleAttribute(role *catalog.Role, option *pg_query.DefElem) error {
	switch flag := option.Arg.GetBoolean(); option.Defname {
	case "superuser":
		role.IsSuperuser = flag.GetBoolval()
	case "canlogin":
		role.CanLogin = flag.GetBoolval()
	case "isreplication":
		role.CanReplicate = flag.GetBoolval()
	case "inherit":
		role.IgnoresMemberships = !flag.GetBoolval()
	case "password":
		role.Verifier = option.Arg.GetString_().GetSval()
		if _, isVerifier := password.ParseVerifier(role.Verifier); !isVerifier && role.Verifier != "" {
			return sqlerr.New(sqlerr.InternalError, "the parser did not replace a password by its verifier")
		}
	default:
		// The negative form of each attribute, such as NOCREATEDB, is what every role has.
		if flag == nil || flag.Boolval {
			return sqlerr.NewUnsupported("the role option %s", unsupportedRoleOptions[option.Defname])
		}
	}
	return nil
}

func (e *execution) grantRoles(statement *pg_query.GrantRoleStmt) error {
	if err := refuseClauses(clause{len(statement.Opt) > 0, "an option of a role membership"}, clause{statement.Grantor != nil, "GRANTED BY"}); err != nil {
		return err
	}
	var groups []string
	for _, node := range statement.GrantedRoles {
		if len(node.GetAccessPriv().GetCols()) > 0 {
			return sqlerr.New(sqlerr.InvalidGrantOperation, "column names cannot be included in GRANT/REVOKE ROLE")
		}
		groups = append(groups, node.GetAccessPriv().GetPrivName())
	}
	return e.setMemberships(e.listRoleNames(statement.GranteeRoles), groups, statement.IsGrant)
}

// setMemberships adds each of members to each of groups, or removes it.
func (e *execution) setMemberships(members, groups []string, isMember bool) error {
	for _, member := range members {
		for _, group := range groups {
			if err := e.setMembership(member, group, isMember); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *execution) setMembership(memberName, groupName string, isMember bool) error {
	group, err := e.resolveRole(groupName)
	if err != nil {
		return err
	}
	member, err := e.resolveRole(memberName)
	if err != nil {
		return err
	}
	switch index, isFound := slices.BinarySearch(member.MemberOf, groupName); {
	case isFound == isMember:
		return nil
	case isFound:
		member.MemberOf = slices.Delete(member.MemberOf, index, index+1)
	case e.Catalog.IsMember(group, memberName):
		return sqlerr.New(sqlerr.InvalidGrantOperation, `role "%s" is a member of role "%s"`, groupName, memberName)
	default:
		member.MemberOf = slices.Insert(member.MemberOf, index, groupName)
	}
	e.change.PutRole(member)
	return e.saveChange()
}

func (e *execution) dropRoles(statement *pg_query.DropRoleStmt) error {
	for _, name := range e.listRoleNames(statement.Roles) {
		role, err := e.resolveRole(name)
		switch session := principal.Decode(e.ctx.Role); {
		case err != nil && statement.MissingOk:
			e.addNotice(`role "%s" does not exist, skipping`, name)
			continue
		case err != nil:
			return err
		case name == session.User || name == session.Role:
			return sqlerr.New(sqlerr.ObjectInUse, "current user cannot be dropped")
		case role.IsPredefined():
			return sqlerr.New(sqlerr.DependentObjectsStillExist, `cannot drop role "%s" because it is required by the database system`, name)
		}
		for _, member := range e.Catalog.ListVisibleRoles(e.hidesVersion4Roles()) {
			if err := e.setMembership(member.Name, name, false); err != nil {
				return err
			}
		}
		e.changeGrants(e.Catalog.ListTables(), e.Catalog.ListRoutines(), []string{name}, ^catalog.Privileges(0), false)
		e.change.DropRole(name)
		if err := e.saveChange(); err != nil {
			return err
		}
	}
	return nil
}
