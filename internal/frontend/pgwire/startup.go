package pgwire

import (
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const (
	// defaultStartupTimeout is the initial value of Server.StartupTimeout.
	defaultStartupTimeout = 30 * time.Second
	// protocolOptionPrefix marks the startup parameters that request protocol extensions.
	protocolOptionPrefix = "_pq_."
)

// negotiateStartup returns nil once the session is ready for a query.
func (c *connection) negotiateStartup() error {
	c.input.isStartup = true
	c.backend.SetMaxBodyLen(maxStartupMessageSize)
	if c.socket.SetDeadline(time.Now().Add(c.server.StartupTimeout)) != nil {
		return errDisconnected
	}
	// A client may ask for GSS encryption and for SSL before it starts.
	for range 3 {
		message, err := c.backend.ReceiveStartupMessage()
		if err = c.convertReceiveError(err); err != nil {
			return err
		}
		switch m := message.(type) {
		case *pgproto3.CancelRequest:
			c.server.cancelCall(m)
			return errDisconnected
		case *pgproto3.StartupMessage:
			if err := c.openSession(m); isConnectionError(err) {
				return err
			} else if err != nil {
				return &fatalError{sqlerr.Convert(err)}
			}
			c.output.appendMessage(&pgproto3.AuthenticationOk{})
			c.settings.reportChanges(&c.output)
			c.output.appendMessage(&c.cancelKey)
			c.sendReadyForQuery()
			c.input.isStartup = false
			c.backend.SetMaxBodyLen(maxMessageSize)
			return c.socket.SetDeadline(time.Time{})
		}
		if _, isSSL := message.(*pgproto3.SSLRequest); isSSL && c.server.Credentials != nil && !c.isEncrypted() {
			if err := c.startTLS(); err != nil {
				return err
			}
		} else {
			c.output.buffer = append(c.output.buffer, 'N')
			c.output.flushBuffer()
		}
	}
	return newFatalError(sqlerr.ProtocolViolation, "too many encryption requests")
}

func (c *connection) openSession(startup *pgproto3.StartupMessage) error {
	user := startup.Parameters["user"]
	if user == "" {
		return sqlerr.New(sqlerr.ProtocolViolation, "the startup message has no user name")
	}
	if c.server.CheckReady != nil {
		if err := c.server.CheckReady(); err != nil {
			return err
		}
	}
	assignments, err := parseOptions(startup.Parameters["options"])
	if err != nil {
		return err
	}
	var unknownOptions []string
	for _, name := range slices.Sorted(maps.Keys(startup.Parameters)) {
		switch {
		case name == "user" || name == "database" || name == "options":
		case name == "replication":
			if err := c.setReplicationMode(startup.Parameters[name]); err != nil {
				return err
			}
		case strings.HasPrefix(name, protocolOptionPrefix):
			unknownOptions = append(unknownOptions, name)
		default:
			assignments = append(assignments, assignment{name, startup.Parameters[name]})
		}
	}
	if startup.ProtocolVersion != pgproto3.ProtocolVersion30 || unknownOptions != nil {
		// Despite the field's name, clients expect the major version in it too.
		c.output.appendMessage(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: unknownOptions})
	}

	if err := c.logIn(user); err != nil {
		return err
	}
	c.settings.effective.Access, c.settings.effective.Task = c, c.task
	c.settings.effective.Statistics, c.sessionStatistics.Contention = c, &c.server.Statements.Contention
	c.session = c.server.gateway.OpenSession(&c.settings.effective)
	for _, each := range assignments {
		if err := c.assignSetting(each, false); err != nil {
			return err
		}
	}
	c.settings.commitChanges()
	c.settings.initial = c.settings.current
	if c.server.IsHomeUnreachable != nil && c.server.IsHomeUnreachable() {
		c.settings.setStandby("on")
	}
	return c.server.registerSession(c)
}

// parseOptions parses the startup parameter "options": a list of "-c name=value" or "--name=value".
func parseOptions(options string) ([]assignment, error) {
	var assignments []assignment
	for words := splitOptionWords(options); len(words) > 0; words = words[1:] {
		var setting string
		switch word := words[0]; {
		case word == "-c" && len(words) > 1:
			words = words[1:]
			setting = words[0]
		case strings.HasPrefix(word, "-c") || strings.HasPrefix(word, "--"):
			setting = word[2:]
		}
		name, text, hasValue := strings.Cut(setting, "=")
		if !hasValue {
			return nil, sqlerr.New(sqlerr.SyntaxError, "invalid startup option %q: expected -c name=value", words[0])
		}
		assignments = append(assignments, assignment{strings.ReplaceAll(name, "-", "_"), text})
	}
	return assignments, nil
}

// splitOptionWords splits at white space. A backslash escapes the next character.
func splitOptionWords(options string) []string {
	var words []string
	var word []rune
	isEscaped := false
	for _, character := range options {
		switch {
		case isEscaped || (character != '\\' && !unicode.IsSpace(character)):
			word, isEscaped = append(word, character), false
		case character == '\\':
			isEscaped = true
		case word != nil:
			words, word = append(words, string(word)), nil
		}
	}
	if word != nil {
		words = append(words, string(word))
	}
	return words
}
