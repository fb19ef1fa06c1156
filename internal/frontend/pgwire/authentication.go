package pgwire

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"github.com/domicile-db/domicile/internal/base/password"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/principal"
)

const (
	scramMechanism     = "SCRAM-SHA-256"
	scramPlusMechanism = "SCRAM-SHA-256-PLUS"
	// maxStartupMessageSize bounds each message of a client that has not logged in.
	maxStartupMessageSize = 10_000
	// alpnProtocol is the only protocol that libpq accepts, if the server negotiates one.
	alpnProtocol = "postgresql"
	// maxRecordSize is PostgreSQL's bound. The asynchronous API of libpq may read only that much of a TLS record, and then waits for
	// the socket although OpenSSL has the rest.
	maxRecordSize = 8192
)

// startTLS answers an SSLRequest with the handshake. It discards what the client sent in
// clear after its request, which must not pass for encrypted input.
func (c *connection) startTLS() error {
	c.output.buffer = append(c.output.buffer, 'S')
	c.output.flushBuffer()
	config := c.server.Credentials.NewServerConfig()
	config.NextProtos = []string{alpnProtocol}
	session := tls.Server(c.socket, config)
	if session.Handshake() != nil {
		return errDisconnected
	}
	c.input.unparsed = nil
	c.socket, c.input.reader, c.output.writer, c.backend = session, session, recordLimiter{session}, pgproto3.NewBackend(&c.input, nil)
	c.backend.SetMaxBodyLen(maxStartupMessageSize)
	return nil
}

// recordLimiter writes TLS records of at most maxRecordSize bytes.
type recordLimiter struct{ session *tls.Conn }

func (l recordLimiter) Write(data []byte) (writtenCount int, _ error) {
	for record := range slices.Chunk(data, maxRecordSize) {
		count, err := l.session.Write(record)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

func (c *connection) isEncrypted() bool {
	_, isEncrypted := c.socket.(*tls.Conn)
	return isEncrypted
}

// logIn authenticates user if the server has Credentials, and sets the session's user.
func (c *connection) logIn(user string) error {
	credentials := c.server.Credentials
	if credentials != nil && !c.isEncrypted() {
		return sqlerr.New(sqlerr.InvalidAuthorization, "this node accepts only TLS connections").WithHint("Connect with sslmode=verify-full.")
	}
	if len(user) > catalog.MaxRoleNameLength {
		return sqlerr.New(sqlerr.InvalidAuthorization, "the user name has %d bytes, the limit is %d", len(user), catalog.MaxRoleNameLength)
	}
	roles := catalog.NewEmpty()
	if credentials != nil || user != catalog.AdminRole {
		var err error
		if roles, err = c.loadRoles(); err != nil {
			return err
		}
	}
	role := roles.FindRole(user)
	if credentials != nil {
		if err := c.exchangeSCRAM(user, c.findVerifier(role)); err != nil {
			return err
		}
	}
	if role != nil && !role.CanLogin {
		return sqlerr.New(sqlerr.InvalidAuthorization, `role "%s" is not permitted to log in`, user)
	}
	login := principal.Principal{User: user, IsUnregistered: role == nil}
	if role != nil {
		login.UserID = role.ID
	}
	c.settings.loadDefaults(login, role == nil || role.IsSuperuser)
	return nil
}

// loadRoles parks the task while it awaits a read index, because a login that blocks delays the other logins.
func (c *connection) loadRoles() (roles *catalog.Catalog, err error) {
	c.task.RunBlocking(func() { roles, err = c.server.LoadCatalog() })
	return roles, err
}

// findVerifier returns "" if role is nil or has no password.
func (c *connection) findVerifier(role *catalog.Role) string {
	switch {
	case role == nil:
		return ""
	case role.Name == catalog.AdminRole:
		return cmp.Or(role.Verifier, c.server.Credentials.AdminVerifier)
	}
	return role.Verifier
}

// exchangeSCRAM runs the same exchange whether or not verifier is valid, with a salt that is the same
// at every node, so that a failure does not reveal which roles exist.
func (c *connection) exchangeSCRAM(user, verifier string) error {
	stored, hasPassword := password.ParseVerifier(verifier)
	if !hasPassword {
		hash := hmac.New(sha256.New, []byte(c.server.Credentials.AdminVerifier))
		hash.Write([]byte(user))
		stored.KeyFactors = scram.KeyFactors{Salt: string(hash.Sum(nil)[:password.SaltSize]), Iters: password.IterationCount}
	}
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return stored, nil })
	if err != nil {
		return err
	}
	mechanisms := []string{scramMechanism}
	binding, err := scram.NewTLSServerEndpointBinding(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{c.server.Credentials.Server.Leaf}})
	if err == nil {
		mechanisms = []string{scramPlusMechanism, scramMechanism}
	}
	failure := sqlerr.New(sqlerr.InvalidPassword, `password authentication failed for user "%s"`, user)

	first, err := requestResponse[*pgproto3.SASLInitialResponse](c, pgproto3.AuthTypeSASL, &pgproto3.AuthenticationSASL{AuthMechanisms: mechanisms})
	if err != nil {
		return err
	}
	conversation := server.NewConversationWithChannelBinding(binding)
	if first.AuthMechanism == scramPlusMechanism {
		conversation = server.NewConversationWithChannelBindingRequired(binding)
	} else if first.AuthMechanism != scramMechanism {
		return sqlerr.New(sqlerr.ProtocolViolation, "the client selected an authentication mechanism that was not offered")
	}
	challenge, err := conversation.Step(string(first.Data))
	if err != nil {
		return failure
	}
	proof, err := requestResponse[*pgproto3.SASLResponse](c, pgproto3.AuthTypeSASLContinue, &pgproto3.AuthenticationSASLContinue{Data: []byte(challenge)})
	if err != nil {
		return err
	}
	signature, err := conversation.Step(string(proof.Data))
	if err != nil || !conversation.Valid() || !hasPassword {
		// The user name is left out, since a client may have put a password there.
		c.server.logger.Warn("password authentication failed", "address", c.socket.RemoteAddr().String())
		return failure
	}
	c.output.appendMessage(&pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
	return nil
}

// requestResponse sends request, and returns the client's response, which must have type T.
func requestResponse[T pgproto3.FrontendMessage](c *connection, authType uint32, request pgproto3.BackendMessage) (response T, err error) {
	c.output.appendMessage(request)
	c.output.flushBuffer()
	if err := c.backend.SetAuthType(authType); err != nil {
		return response, err
	}
	message, err := c.receiveMessage()
	if err != nil {
		return response, err
	}
	response, isExpected := message.(T)
	if !isExpected {
		return response, sqlerr.New(sqlerr.ProtocolViolation, "expected a SASL response, found %T", message)
	}
	return response, nil
}
