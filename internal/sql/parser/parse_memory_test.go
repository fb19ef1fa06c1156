package parser

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestParseMemoryCountsOnlyTheTokensThatAreParsed(t *testing.T) {
	const tokenCount = 2000
	for template, isParsed := range map[string]bool{
		"SELECT LIST": true, "-- it's\nSELECT LIST 'a'": true, `/* it's */ SELECT "it's", $1, -LIST 'a', $1`: true,
		`SELECT E'\'', $a$'$a$, LIST 'a'`: true, `SELECT '\', LIST 'a'`: true, "DO $$ LIST $$": true, "CREATE FUNCTION f() as\n'LIST'": true,
		"SELECT 'it''s LIST'": false, `SELECT E'\' LIST'`: false, "SELECT $a$ $$ LIST $a$": false, "SELECT /* LIST */": false,
	} {
		byteCount := EstimateParseMemory(strings.Replace(template, "LIST", strings.Repeat("1,", tokenCount/2), 1))
		assert.Equal(t, isParsed, byteCount > tokenCount*parseBytesPerToken, template)
	}
}
