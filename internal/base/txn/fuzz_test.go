package txn

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
)

// Each target checks that what a decoder accepts survives encoding and decoding.

func FuzzRecord(f *testing.F) {
	key := NewKey(1, 1024).AppendString("a")
	record := Record{Footprint: Footprint{Keys: []KeyAccess{{Key: key}}}, PersonalSlots: []uint32{1, 2}, Program: []byte("program")}
	record.Buckets = []Bucket{1}
	f.Add(record.Encode())
	f.Add(record.BuildResolved(&WriteSet{Keys: []KeyAccess{{Key: key, Mode: Write}}, Assignments: []byte{0}}, 1).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := DecodeRecord(data)
		if err != nil {
			return
		}
		require.Equal(t, decoded.IsResolved, IsResolvedRecord(data))
		header, err := DecodeHeader(data)
		require.NoError(t, err)
		require.Equal(t, decoded.Header, header)
		again, err := DecodeRecord(decoded.Encode())
		require.NoError(t, err)
		require.Equal(t, decoded, again)
		decoded.Footprint.CollectHomes()
		decoded.Footprint.CollectBuckets()
	})
}

func FuzzReadSet(f *testing.F) {
	f.Add((&ReadSet{Era: 1, Reads: Footprint{Keys: []KeyAccess{{Key: NewKey(1, 1), Mode: Add, Bounds: make([]AddBound, 1)}}}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := new(RecordDecoder).DecodeReadSet(data)
		if err != nil {
			return
		}
		again, err := new(RecordDecoder).DecodeReadSet(decoded.Encode())
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}

func FuzzUndo(f *testing.F) {
	f.Add([]byte("aXa"), []byte("a"), uint64(1<<62|7<<32|9))
	f.Add([]byte("aa"), []byte("aaa"), uint64(3<<48|1))
	f.Add([]byte("deleted"), []byte(nil), uint64(1))
	f.Fuzz(func(t *testing.T, previous, next []byte, tieBreak uint64) {
		_, _, _ = Undo(previous).Restore(next)
		position := Position{Era: 1, Time: 2, TieBreak: tieBreak}
		undo := NewUndo(position, previous, next)
		if undo == nil {
			require.Greater(t, len(previous), maxUndoRowBytes)
			return
		}
		restoredPosition, restored, err := undo.Restore(next)
		require.NoError(t, err)
		require.Equal(t, position, restoredPosition)
		require.Equal(t, string(previous), string(restored))
	})
}

func FuzzBatch(f *testing.F) {
	encode := func(batch Batch) []byte {
		var w codec.Writer
		batch.Encode(&w)
		return w
	}
	f.Add(encode(Batch{Sequence: 1, MirroredTimes: []Time{1}, Certificates: make([]Certificate, 1), Entries: make([]Entry, 2)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := DecodeBatch(data); err == nil {
			again, err := DecodeBatch(encode(decoded))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}

func FuzzToken(f *testing.F) {
	f.Add(Position{Era: 1, Time: 2}.String())
	f.Fuzz(func(t *testing.T, token string) {
		if position, isValid := ParseToken(token); isValid {
			require.Equal(t, strings.ToLower(token), position.String())
		}
	})
}
