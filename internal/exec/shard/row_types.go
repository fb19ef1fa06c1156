package shard

import (
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// These types occur in a ReadResult and an Outcome. Their readers name them here, since they must not reach a store.
type (
	// KeyVersion is one row of a ReadResult.
	KeyVersion = storage.KeyVersion
	// PersonalValues holds the personal values of a row or of a result.
	PersonalValues = personal.Values
	// PersonalIndex finds a reference in several PersonalValues.
	PersonalIndex = personal.Index
)
