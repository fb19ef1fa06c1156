package txn

import "github.com/domicile-db/domicile/internal/base/codec"

// PeekRouting returns ID.Origin of an encoded record, and appends its Buckets to buckets. It skips the other fields of the header.
func PeekRouting(record []byte, buckets []Bucket) (origin NodeID, _ []Bucket, _ error) {
	// These are Expiry, Homes, View and the three parts of Position.
	const skippedCount = 6
	r := codec.NewReader(record)
	origin = DecodeID(&r).Origin
	data, length := r.GetRemaining(), 0
	for count := 0; count < skippedCount && length < len(data); length++ {
		count += int(^data[length] >> 7) // The last byte of a varint has no high bit.
	}
	r.GetRaw(length)
	for range r.GetCount() {
		buckets = append(buckets, Bucket(r.GetUint()%BucketCount))
	}
	return origin, buckets, r.Err()
}

// PeekHeader is DecodeHeader without Buckets, and so without an allocation.
func PeekHeader(record []byte) (header Header, err error) {
	r := codec.NewReader(record)
	header.decodeFixedFields(&r)
	return header, r.Err()
}
