// Package difftest holds differential tests. They send the same statements to stock PostgreSQL and to a Domicile
// cluster of real processes, and require equal rows, column names, type OIDs, command tags, SQLSTATEs and raised messages.
//
// The statements are generated from a seed. A longer search with other seeds is:
//
//	go test ./internal/test/difftest -run TestDomicile -seed 7 -scale 20
//
// The generators avoid results that PostgreSQL leaves undefined: row order without a total ORDER BY, the choice among
// equal values with different text, float rounding in sums, and which of several errors is raised.
// TestGeneratorsAreDeterministic checks this by comparing two PostgreSQL sessions that use different query plans.
//
// Two known differences are excluded. If a later statement of a multi-statement query does not compile, Domicile
// returns no results of the earlier ones. In the binary format of a record it labels every integer field as bigint.
package difftest
