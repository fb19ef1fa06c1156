package pgxroute

import (
	"reflect"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const uuidBytes = 16

// computeBucket returns the bucket of partitionValue in the home with bucketOffset, and false if its type is not supported.
func computeBucket(bucketOffset int, partitionValue any) (int, bool) {
	key := txn.NewKey(0, 0) // home 0 has offset 0
	switch v := reflect.ValueOf(partitionValue); {
	case v.CanInt():
		key = key.AppendInt(v.Int())
	case v.CanUint():
		key = key.AppendInt(int64(v.Uint()))
	case v.Kind() == reflect.String:
		key = key.AppendString(v.String())
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		key = key.AppendString(string(v.Bytes()))
	case v.Kind() == reflect.Array && v.CanConvert(reflect.TypeFor[[uuidBytes]byte]()):
		uuid := v.Convert(reflect.TypeFor[[uuidBytes]byte]()).Interface().([uuidBytes]byte)
		key = key.AppendString(string(uuid[:]))
	default:
		return 0, false
	}
	return (int(key.GetBucket()) + bucketOffset) % txn.BucketCount, true
}
