package purge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

func TestScrubEmptiesOnlyDeadValuesOfTransactions(t *testing.T) {
	transactionID, commandID := txn.ID{Origin: 1, Serial: 1}, txn.ID{Serial: 2}
	live, dead := txn.Reference{Owner: transactionID, Slot: 1}, txn.Reference{Owner: transactionID, Slot: 2}
	// The first bytes of a command may be a well-formed value.
	command := append([]byte(personal.Values{}.Append(txn.Reference{Slot: 3}, []byte("page"))), 0xFF)
	sections := map[txn.ID][]byte{
		transactionID: personal.Values{}.Append(live, []byte("live")).Append(dead, []byte("dead")),
		commandID:     command,
	}
	scrubber := LogScrubber{
		ScrubSections: func(_ txn.Seal, scrub func(*txn.Header, []byte) []byte) error {
			for id, section := range sections {
				sections[id] = scrub(&txn.Header{ID: id, Position: txn.Position{Time: 1}}, section)
			}
			return nil
		},
		GetZoneMap: newInitialMapGetter(placement.NewUniformTopology([]string{"eu"}, 1, 1)),
	}
	_, err := scrubber.RemoveDeadValues(txn.Seal{Time: 1}, func(_ txn.NodeID, seal txn.Seal, dead ReferenceSet) SealRange {
		delete(dead, live)
		return SealRange{Through: seal}
	})
	require.NoError(t, err)
	require.Equal(t, []byte(personal.Values{}.Append(live, []byte("live")).Append(dead, nil)), sections[transactionID])
	require.Equal(t, command, sections[commandID])
}
