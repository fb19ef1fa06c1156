package changefeed

import (
	"regexp"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The values of Command.Name.
const (
	IdentifySystem   = "IDENTIFY_SYSTEM"
	CreateSlot       = "CREATE_REPLICATION_SLOT"
	DropSlot         = "DROP_REPLICATION_SLOT"
	StartReplication = "START_REPLICATION"
)

// PluginName is the only output plugin.
const PluginName = "pgoutput"

var (
	tokenPattern        = regexp.MustCompile(`"(?:[^"]|"")*"|'(?:[^']|'')*'|[^\s(),;"']+|["']`)
	unsupportedCommands = []string{"BASE_BACKUP", "TIMELINE_HISTORY", "READ_REPLICATION_SLOT", "ALTER_REPLICATION_SLOT"}
)

// Command is a command of the replication protocol.
type Command struct {
	// Name is "" for a statement of SQL.
	Name string
	Options
	// IsTemporary, UsesSnapshot and ExportsSnapshot are for CreateSlot, and Waits for DropSlot.
	IsTemporary, UsesSnapshot, ExportsSnapshot, Waits bool
}

// splitTokens returns the words, identifiers and strings of text, without punctuation. Unquoted ones are in lower case.
func splitTokens(text string) []string {
	tokens := tokenPattern.FindAllString(text, -1)
	for i, token := range tokens {
		if quote := token[:1]; len(token) > 1 && (quote == `"` || quote == "'") {
			tokens[i] = strings.ReplaceAll(token[1:len(token)-1], quote+quote, quote)
		} else {
			tokens[i] = strings.ToLower(token)
		}
	}
	return tokens
}

// ParseCommand parses the text of a Query on a replication connection.
func ParseCommand(text string) (command Command, err error) {
	command.Name = strings.ToUpper(tokenPattern.FindString(text))
	if slices.Contains(unsupportedCommands, command.Name) {
		return command, sqlerr.NewUnsupported("the replication command %s", command.Name)
	} else if !slices.Contains([]string{IdentifySystem, CreateSlot, DropSlot, StartReplication}, command.Name) {
		return Command{}, nil
	}
	switch tokens := splitTokens(text)[1:]; {
	case command.Name == IdentifySystem && len(tokens) == 0:
	case command.Name == DropSlot && (len(tokens) == 1 || len(tokens) == 2 && tokens[1] == "wait"):
		command.SlotName, command.Waits = tokens[0], len(tokens) == 2
	case command.Name == CreateSlot && len(tokens) > 1:
		command.SlotName, err = tokens[0], command.parseCreation(tokens[1:])
	case command.Name == StartReplication && len(tokens) > 3 && tokens[0] == "slot" && tokens[2] == "logical":
		command.SlotName = tokens[1]
		err = command.parseStart(tokens[3], tokens[4:])
	case command.Name == StartReplication && !slices.Contains(tokens, "logical"):
		err = sqlerr.NewUnsupported("physical replication")
	default:
		err = sqlerr.New(sqlerr.SyntaxError, "syntax error in %s", command.Name)
	}
	return command, err
}

// CheckPlugin returns 0A000 unless name is PluginName.
func CheckPlugin(name string) error {
	if name != PluginName {
		return sqlerr.NewUnsupported(`the output plugin "%s"`, name).WithHint("Use pgoutput.")
	}
	return nil
}

// parseCreation parses the tokens that follow the slot's name.
func (c *Command) parseCreation(tokens []string) error {
	if c.IsTemporary = tokens[0] == "temporary"; c.IsTemporary {
		tokens = tokens[1:]
	}
	if len(tokens) > 0 && tokens[0] == "physical" {
		return sqlerr.NewUnsupported("a physical replication slot")
	} else if len(tokens) < 2 || tokens[0] != "logical" {
		return sqlerr.New(sqlerr.SyntaxError, "syntax error in %s", CreateSlot)
	} else if err := CheckPlugin(tokens[1]); err != nil {
		return err
	}
	c.ExportsSnapshot = !slices.Contains(tokens[2:], "noexport_snapshot") && !slices.Contains(tokens[2:], "nothing")
	for _, token := range tokens[2:] {
		if token == "use" || token == "use_snapshot" {
			c.UsesSnapshot, c.ExportsSnapshot = true, false
		} else if !slices.Contains([]string{"export_snapshot", "noexport_snapshot", "snapshot", "export", "nothing"}, token) {
			return sqlerr.NewUnsupported(`the option "%s" of %s`, token, CreateSlot)
		}
	}
	return nil
}

func (o *Options) parseStart(lsnText string, tokens []string) (err error) {
	if o.StartLSN, err = value.ParseLSN(lsnText); err != nil || len(tokens)%2 != 0 {
		return sqlerr.New(sqlerr.SyntaxError, "%s needs an LSN, and a value for each option", StartReplication)
	}
	for option := range slices.Chunk(tokens, 2) {
		name, text := option[0], option[1]
		isTrue, isFalse := slices.Contains([]string{"true", "on", "1"}, text), slices.Contains([]string{"false", "off", "0"}, text)
		switch {
		case name == "publication_names":
			o.PublicationNames = splitTokens(text)
		case name == "binary" && (isTrue || isFalse):
			o.IsBinary = isTrue
		case name == "proto_version" && slices.Contains([]string{"1", "2", "3"}, text):
		// A slot has only committed transactions, without logical messages or origins, so these options change nothing.
		case name == "streaming" || name == "messages" || name == "origin" || name == "two_phase" && isFalse:
		default:
			return sqlerr.NewUnsupported(`the value "%s" of the pgoutput option "%s"`, text, name)
		}
	}
	return nil
}
