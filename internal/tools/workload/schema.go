// Package workload implements the reference ride-hailing workload: its schema, its data loader,
// an open-loop load generator and the checks of its invariants.
package workload

import _ "embed" // Provides go:embed.

// RidesSQL holds the schema and the routines of the reference workload.
//
//go:embed rides.sql
var RidesSQL string

// PostgresShimSQL defines Domicile's types, schemas and procedures in stock PostgreSQL, so that RidesSQL loads there.
//
//go:embed postgres_shim.sql
var PostgresShimSQL string
