package status

import "github.com/domicile-db/domicile/internal/exec/shard"

// Digest summarizes the writes of one home. The body of /digests maps each home's name to one.
type Digest = shard.Digest
