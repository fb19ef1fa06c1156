package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

func TestParseCommand(t *testing.T) {
	for text, expected := range map[string]Command{
		``: {},
		`CREATE_REPLICATION_SLOT a LOGICAL pgoutput USE_SNAPSHOT`: {Name: CreateSlot, Options: Options{SlotName: "a"}, UsesSnapshot: true},
		`SELECT 1`:                       {},
		` identify_system ; `:            {Name: IdentifySystem},
		`DROP_REPLICATION_SLOT "a" WAIT`: {Name: DropSlot, Options: Options{SlotName: "a"}, Waits: true},
		`CREATE_REPLICATION_SLOT "a"  LOGICAL pgoutput `:                              {Name: CreateSlot, Options: Options{SlotName: "a"}, ExportsSnapshot: true},
		`CREATE_REPLICATION_SLOT A TEMPORARY LOGICAL "pgoutput" (SNAPSHOT 'nothing')`: {Name: CreateSlot, Options: Options{SlotName: "a"}, IsTemporary: true},
		`START_REPLICATION SLOT a LOGICAL 1/f ("proto_version" '1', "publication_names" '"It''s",Second', binary 'on', messages 'true')`: {
			Name: StartReplication, Options: Options{SlotName: "a", StartLSN: 1<<32 | 15, PublicationNames: []string{"It's", "second"}, IsBinary: true},
		},
	} {
		actual, err := ParseCommand(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for text, code := range map[string]sqlerr.Code{
		`IDENTIFY_SYSTEM now`:                                   sqlerr.SyntaxError,
		`CREATE_REPLICATION_SLOT a`:                             sqlerr.SyntaxError,
		`CREATE_REPLICATION_SLOT a TEMPORARY`:                   sqlerr.SyntaxError,
		`CREATE_REPLICATION_SLOT a LOGICAL pgoutput TWO_PHASE`:  sqlerr.FeatureNotSupported,
		`START_REPLICATION 0/0`:                                 sqlerr.FeatureNotSupported,
		`START_REPLICATION SLOT a LOGICAL 0/100000000`:          sqlerr.SyntaxError,
		`START_REPLICATION SLOT a LOGICAL 0/0 (proto_version)`:  sqlerr.SyntaxError,
		`START_REPLICATION SLOT a LOGICAL 0/0 (two_phase 'on')`: sqlerr.FeatureNotSupported,
		`BASE_BACKUP`: sqlerr.FeatureNotSupported,
	} {
		_, err := ParseCommand(text)
		require.True(t, sqlerr.HasCode(err, code), "%s: %v", text, err)
	}
}
