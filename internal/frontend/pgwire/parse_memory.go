package pgwire

import (
	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// maxUnreservedParseBytes exempts a text whose parse ends within about 100 ms.
const maxUnreservedParseBytes = 8 << 20

// parseQuery is parser.Parse within the node's budget. The memory for parsing and compiling text stays reserved until
// releaseParseMemory.
func (c *connection) parseQuery(text string) ([]*parser.Statement, error) {
	c.releaseParseMemory()
	if len(text) <= maxUntrackedQueryLength {
		return parser.Parse(text)
	}
	if byteCount := parser.EstimateParseMemory(text); byteCount > maxUnreservedParseBytes {
		reservation := []memory.Object{{Key: c, ByteCount: byteCount}}
		if err := c.server.statementAccount.AcquireObjects(reservation); err != nil {
			return nil, err
		}
		c.statementMemory.parseReservation = reservation
	}
	return parser.Parse(text)
}

func (c *connection) releaseParseMemory() {
	if m := &c.statementMemory; m.parseReservation != nil {
		c.server.statementAccount.ReleaseObjects(m.parseReservation)
		m.parseReservation = nil
	}
}

// chargeSimpleStatements replaces the reservation of a simple query with its long statements, which the open block retains.
func (c *connection) chargeSimpleStatements() error {
	c.releaseParseMemory()
	for _, s := range c.statementMemory.simpleStatements {
		if err := c.chargeStatement(s, "", len(s.Parsed.Text)); err != nil {
			return err
		}
		c.statementMemory.noteStatementChange(s, nil)
	}
	return nil
}
