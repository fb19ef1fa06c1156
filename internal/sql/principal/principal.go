// Package principal encodes on whose behalf a transaction runs. Programs and deferred calls store the
// encoding, which for a session of the first superuser is just the name of its user.
package principal

import (
	"cmp"
	"strings"
)

const (
	// separator occurs in no name.
	separator          = "\x00"
	unregisteredMarker = "u"
	definerMarker      = "d"
)

// Principal is the identity of a session. The zero value stands for the server itself.
type Principal struct {
	// User is session_user.
	User string
	// UserID is the ID of User's role at login, or "". It differs for a later role of the same name.
	UserID string
	// Role is the argument of SET ROLE, or "".
	Role string
	// RoleID is the ID of Role at SET ROLE, if HasRoleID is set. A principal of a program before version 4 has none.
	RoleID    string
	HasRoleID bool
	// IsUnregistered means that a node without authentication admitted User although no role had that
	// name. Such a user is a superuser until one has.
	IsUnregistered bool
	// IsDefiner means that a SECURITY DEFINER routine has set Role, of which User need not be a member.
	IsDefiner bool
}

// Encode returns the input of Decode.
func (p Principal) Encode() string {
	fields := []string{p.User, p.Role, "", p.UserID}
	if p.IsDefiner {
		fields[2] = definerMarker
	} else if p.IsUnregistered {
		fields[2] = unregisteredMarker
	}
	if p.HasRoleID {
		return strings.Join(append(fields, p.RoleID), separator)
	}
	return strings.TrimRight(strings.Join(fields, separator), separator)
}

// Decode is the inverse of Encode.
func Decode(encoded string) Principal {
	user, rest, _ := strings.Cut(encoded, separator)
	role, rest, _ := strings.Cut(rest, separator)
	marker, rest, _ := strings.Cut(rest, separator)
	userID, roleID, hasRoleID := strings.Cut(rest, separator)
	return Principal{
		User: user, UserID: userID, Role: role, RoleID: roleID, HasRoleID: hasRoleID,
		IsUnregistered: marker == unregisteredMarker, IsDefiner: marker == definerMarker,
	}
}

// GetCurrentUser returns the role whose privileges apply.
func (p Principal) GetCurrentUser() string { return cmp.Or(p.Role, p.User) }
