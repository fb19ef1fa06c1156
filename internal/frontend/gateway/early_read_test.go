package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestReadsOverlapTheirIndexOnlyWhileItRarelyLeads(t *testing.T) {
	var lead indexLead
	require.True(t, lead.isRare())
	for _, leadInterval := range []int{2, 10, 1, 10} {
		for i := range 4 * indexLeadWeight {
			lead.addSample(txn.Seal{Time: txn.Time(i % leadInterval)}, txn.Seal{Time: 1})
		}
		require.Equal(t, leadInterval == 10, lead.isRare())
	}
}
