package builtin

import (
	"encoding/binary"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// listReplicationFunctions returns what change feed connectors call. An LSN and a transaction ID are functions of the transaction's start time.
func listReplicationFunctions() []*Function {
	return slices.Concat(listKindComparisons(value.PgLSN), listKindComparisons(value.XID8), []*Function{
		defineBinary("- pg_wal_lsn_diff", value.PgLSN, value.PgLSN, value.Numeric, subtractLSNs),
		defineNullary("pg_current_wal_lsn pg_current_wal_insert_lsn pg_current_wal_flush_lsn", value.PgLSN, Stable, func(env *Environment) (value.Value, error) {
			return value.NewUnsigned(value.PgLSN, uint64(value.ConvertToLSN(max(env.Now, env.StatementTime)))), nil
		}),
		// No node is a standby.
		defineNullary("pg_last_wal_receive_lsn pg_last_wal_replay_lsn", value.PgLSN, Stable, func(*Environment) (value.Value, error) { return value.Null, nil }),
		defineNullary("pg_current_xact_id", value.XID8, Stable, func(env *Environment) (value.Value, error) {
			return value.NewUnsigned(value.XID8, uint64(env.Now)), nil
		}),
	})
}

func subtractLSNs(_ *Environment, a, b value.Value) (value.Value, error) {
	difference := max(a.GetUnsigned(), b.GetUnsigned()) - min(a.GetUnsigned(), b.GetUnsigned())
	return value.NewNumeric(decimal.NewFromMagnitude(binary.BigEndian.AppendUint64(nil, difference), value.Compare(a, b), 0)), nil
}
