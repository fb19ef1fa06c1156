package eval

import "github.com/domicile-db/domicile/internal/base/txn"

// BucketOwner is a row of domicile.bucket_map: a process of the gateway's region, and the buckets that it stores.
type BucketOwner struct {
	MapVersion uint32
	Zone, Name string
	// SQLAddress is "" if the gateway's cluster file lacks the process.
	SQLAddress string
	// IsLocalZone is set in the gateway's zone.
	IsLocalZone bool
	Buckets     []txn.Bucket
}
