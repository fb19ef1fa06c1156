package knownissues

import (
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

func reorderColumnsDuringCopy(c *cluster) string {
	s, migrator := c.openSession("eu"), c.openSession("eu")
	return describeError(retryOperation(func() (failure error) {
		s.runSQL("DROP TABLE IF EXISTS copied_transfers; CREATE TABLE copied_transfers (payer int, payee int)")
		s.Frontend().Send(&pgproto3.Query{String: "COPY copied_transfers FROM STDIN"})
		for {
			require.NoError(c.t, s.Frontend().Flush())
			message, err := s.ReceiveMessage(c.t.Context())
			require.NoError(c.t, err)
			switch message := message.(type) {
			case *pgproto3.CopyInResponse:
				migrator.runSQL("DROP TABLE copied_transfers; CREATE TABLE copied_transfers (payee int, payer int)")
				s.Frontend().Send(&pgproto3.CopyData{Data: []byte("1\t2\n")})
				s.Frontend().Send(&pgproto3.CopyDone{})
			case *pgproto3.ErrorResponse:
				failure = pgconn.ErrorResponseToPgError(message)
			case *pgproto3.ReadyForQuery:
				return failure
			}
		}
	}, "40001"))
}
