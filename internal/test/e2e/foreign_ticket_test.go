package e2e

import (
	"testing"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Such an ID is of an earlier cluster, whose commits a restore may have brought here.
func TestTransactionFromBeforeTheFirstStartIsNotReportedAsAborted(t *testing.T) {
	t.Parallel()
	ticket := txnstatus.Ticket{Header: txn.Header{
		ID: txn.ID{Origin: 1, Serial: 1}, Homes: txn.NewHomeSet(0), Expiry: txn.Time(time.Now().Add(-time.Minute).UnixMicro()), Buckets: []txn.Bucket{0},
	}}
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu").requireCode("55000", buildStatusQuery(ticket.String()))
}
