package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

func TestOnlyAnErasureOfTheDrillBeforeItsUpgradeBecomesAQuestion(t *testing.T) {
	const restoredAt = 50
	require.Nil(t, buildLegacyQuestion(encodeErasureRow(restoredAt, "7"), restoredAt))
	question := buildLegacyQuestion(encodeErasureRow(restoredAt+1, "7"), restoredAt)
	decoded := erasure.DecodeRow(question)
	require.True(t, decoded.AwaitsTakeOver())
	require.Equal(t, holder.Unconfirmed, decoded.Requests[0].Answer)
	require.Equal(t, "7", decoded.Requests[0].KeyText)
	require.Nil(t, buildLegacyQuestion(question, restoredAt))
}

func TestLaterErasureAnswersAQuestionWithoutAHolder(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, peopleSchema, peopleRows)
	b := d.writeBackup()
	subject := holder.Subject{Table: holder.Table(d.loadCatalog().FindTable("", "people").GetIdentity()), Key: string(txn.Key{}.AppendInt(1))}
	question := repository.Commit{ID: "question", Position: txn.Position{Era: 1}, Request: holder.Request{Subject: subject, Answer: holder.Unconfirmed}}
	for _, undecidedCount := range []int{1, 0} {
		outcomes, err := b.openRepository().RecordErasures(sameTable{}, []repository.Commit{question})
		require.NoError(t, err)
		require.Len(t, outcomes[0].Undecided, undecidedCount)
		b.eraseSubject(d, "people", 1)
	}
}
