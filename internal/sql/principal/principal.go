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
	// IsUnregistered means that a node without authentication admitted User although no role had that
	// name. Such a user is a superuser until one has.
	IsUnregistered bool
	// IsDefiner means that a SECURITY DEFINER routine has set Role, of which User need not be a member.
	IsDefiner bool
}

// Encode returns the input of Decode.
func (p Principal) Encode() string {
	switch {
	case p.IsDefiner:
		return p.User + separator + p.Role + separator + definerMarker
	case p.IsUnregistered:
		return p.User + separator + p.Role + separator + unregisteredMarker
	case p.UserID != "":
		return p.User + separator + p.Role + separator + separator + p.UserID
	case p.Role != "":
		return p.User + separator + p.Role
	}
	return p.User
}

// Decode is the inverse of Encode.
func Decode(encoded string) Principal {
	user, rest, _ := strings.Cut(encoded, separator)
	role, rest, _ := strings.Cut(rest, separator)
	marker, userID, _ := strings.Cut(rest, separator)
	return Principal{User: user, UserID: userID, Role: role, IsUnregistered: marker == unregisteredMarker, IsDefiner: marker == definerMarker}
}

// GetCurrentUser returns the role whose privileges apply.
func (p Principal) GetCurrentUser() string { return cmp.Or(p.Role, p.User) }
