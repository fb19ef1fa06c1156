package txn_test

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func generateInt(random *rand.Rand) int64 { return int64(random.Uint64()) >> random.IntN(64) }

func generateString(random *rand.Rand) string {
	text := make([]byte, random.IntN(5))
	for i := range text {
		text[i] = []byte{0, 1, 'a', 0xFF}[random.IntN(4)]
	}
	return string(text)
}

func TestKeysSortLikeTheirElements(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		a, b, x, y := generateString(random), generateString(random), generateInt(random), generateInt(random)
		left, right := txn.NewKey(1, 2).AppendString(a).AppendInt(x), txn.NewKey(1, 2).AppendString(b).AppendInt(y)
		require.Equal(t, cmp.Or(strings.Compare(a, b), cmp.Compare(x, y)), bytes.Compare(left, right))

		prefix := txn.NewKey(1, 2).AppendString(a)
		require.Equal(t, prefix, left.PartitionPrefix())
		require.Equal(t, a == b, txn.NewPrefixSpan(prefix).Contains(right))
		number := txn.NewKey(1, 2).AppendInt(x)
		require.Equal(t, number, txn.NewKey(1, 2).AppendInt(x).AppendNull().PartitionPrefix())
		decoded, isInt := txn.DecodeIntElement(number.PartitionValue())
		require.True(t, isInt)
		require.Equal(t, x, decoded)
	}
	require.Negative(t, bytes.Compare(txn.NewKey(1, 2).AppendInt(math.MaxInt64), txn.NewKey(1, 2).AppendNull()))
}

func TestBucketDependsOnlyOnHomeAndPartitionValue(t *testing.T) {
	subject := txn.NewKey(3, 1).AppendInt(42)
	require.Equal(t, subject.GetBucket(), txn.NewKey(3, 9).AppendInt(42).AppendString("child").GetBucket())

	bucket, isSingle := txn.NewPrefixSpan(subject).GetBucket()
	require.True(t, isSingle)
	require.Equal(t, subject.GetBucket(), bucket)
	_, isSingle = txn.Span{Start: subject, End: txn.NewKey(3, 1).AppendInt(43)}.GetBucket()
	require.False(t, isSingle)
	_, isSingle = txn.NewPrefixSpan(txn.NewKey(3, 1)).GetBucket()
	require.False(t, isSingle)
}

func TestTokensSortInPositionOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	generate := func() txn.Position {
		return txn.Position{Era: txn.Era(random.IntN(3) << 7), Time: txn.Time(random.IntN(3) << 40), TieBreak: random.Uint64() >> random.IntN(64)}
	}
	for range 5000 {
		a, b := generate(), generate()
		require.Equal(t, a.Compare(b), strings.Compare(a.String(), b.String()))
		parsed, isValid := txn.ParseToken(a.String())
		require.True(t, isValid)
		require.Equal(t, a, parsed)
	}
	for _, token := range []string{"", "zz", "02" + txn.Position{}.String()[2:], txn.Position{Time: -1}.String()} {
		_, isValid := txn.ParseToken(token)
		require.False(t, isValid, token)
	}
}

func TestRecordsAndBatchesRoundTripAndRejectTruncation(t *testing.T) {
	key := txn.NewKey(1, 2).AppendInt(3)
	record := txn.Record{
		Header: txn.Header{
			ID: txn.ID{Origin: 7, Serial: 8}, Expiry: 9, Homes: txn.NewHomeSet(1, 4), View: 1,
			Position: txn.Position{Era: 1, Time: 2, TieBreak: 3}, Buckets: []txn.Bucket{5},
		},
		Footprint: txn.Footprint{
			Keys:  []txn.KeyAccess{{Key: key, Mode: txn.Add, Bounds: []txn.AddBound{{Field: 1, Min: -4, Max: 5}}}},
			Spans: []txn.SpanAccess{{Span: txn.NewPrefixSpan(txn.NewKey(4, 2)), Mode: txn.Write}},
		},
		ReferenceOwner: txn.ID{Origin: 7, Serial: 1}, PersonalSlots: []uint32{2}, PersonalHome: 1, ReturnsPersonal: true, Program: []byte("p"),
	}
	encoded := record.Encode()
	decoded, err := txn.DecodeRecord(encoded)
	require.NoError(t, err)
	require.Equal(t, record, decoded)

	batch := txn.Batch{
		Sequence: 1, Seal: txn.Seal{Era: 2, Time: 3}, PreviousHash: 4, Leader: 5, StartsTerm: true, MirroredSequence: 6,
		Certificates: []txn.Certificate{{Witness: 2, FrozenBelow: 3, Seal: txn.Seal{Time: 1}}}, Entries: []txn.Entry{{Index: 3, Record: encoded}},
		Verdicts:        []txn.Verdict{{Position: record.Position, Buckets: record.Buckets, Writes: []byte("w")}},
		RepairedResults: []txn.RepairedResult{{ID: record.ID, Results: []byte("r")}},
	}
	var w codec.Writer
	batch.Encode(&w)
	decodedBatch, err := txn.DecodeBatch(w)
	require.NoError(t, err)
	require.Equal(t, batch, decodedBatch)

	for length := range len(encoded) {
		_, err := txn.DecodeRecord(encoded[:length])
		require.ErrorIs(t, err, codec.ErrCorrupt)
	}
	for length := range len(w) {
		_, err := txn.DecodeBatch(w[:length])
		require.ErrorIs(t, err, codec.ErrCorrupt)
	}
}

func TestBatchOfVersion2HasNoVerdicts(t *testing.T) {
	expected := txn.Batch{Sequence: 1, Seal: txn.Seal{Era: 2}, Leader: 5, Entries: []txn.Entry{{Index: 3, Record: []byte("r")}}}
	decoded, err := txn.DecodeBatch([]byte{2, 1, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 5, 0, 0, 0, 0, 1, 3, 1, 'r'})
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}
