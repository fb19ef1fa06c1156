package message

// Kinds with which an executor copies buckets from another replica set, and gets the first checkpoint of an added one.
const (
	BucketPageRequest Kind = 111
	BucketPageReply   Kind = 112
	BucketReport      Kind = 109
	// These two exist from cluster version 5.
	DeadRowRequest   Kind = 105
	DeadRowReply     Kind = 106
	BootstrapRequest Kind = 113
	BootstrapReply   Kind = 116
)
