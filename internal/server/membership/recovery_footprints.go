package membership

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// FootprintRequest has the arguments of batchlog.Log.ReadRecords for the replica of partition 0 of Home on VirtualNode.
type FootprintRequest struct {
	VirtualNode txn.NodeID `json:"virtual_node"`
	Home        txn.Home   `json:"home"`
	Since       txn.Time   `json:"since"`
	FirstIndex  uint64     `json:"first_index"`
}

// FootprintPage answers a FootprintRequest. The HTTP token grants no access to rows, so Records has no programs, only the
// signs of adds, and a keyed hash in place of each element of a key.
type FootprintPage struct {
	Records   [][]byte `json:"records"`
	NextIndex uint64   `json:"next_index"`
	// SecretID is equal in pages whose keys are comparable.
	SecretID int64 `json:"secret_id"`
}

// NewFootprintPage hashes the keys of records with secret, which all nodes must share.
func NewFootprintPage(records []txn.Record, nextIndex uint64, secret string) FootprintPage {
	hasher := keyHasher{hmac.New(sha256.New, []byte(footprintsPath+secret))}
	page := FootprintPage{NextIndex: nextIndex, SecretID: hasher.hashBytes(nil)}
	for i := range records {
		record := txn.Record{Header: records[i].Header, Footprint: hasher.hashFootprint(&records[i].Footprint), IsResolved: records[i].IsResolved}
		record.Buckets = nil
		page.Records = append(page.Records, record.Encode())
	}
	return page
}

type keyHasher struct{ mac hash.Hash }

func (h keyHasher) hashBytes(data []byte) int64 {
	h.mac.Reset()
	h.mac.Write(data)
	return int64(binary.BigEndian.Uint64(h.mac.Sum(nil)))
}

// hashCommonPrefix hashes the leading elements that key shares with other. The result preserves prefixes, but not order.
func (h keyHasher) hashCommonPrefix(key, other txn.Key) txn.Key {
	hashed := txn.NewKey(key.GetHome(), key.GetRelation())
	for end := txn.KeyPrefixLength; ; {
		length := txn.MeasureElement(key[end:])
		if end += length; length == 0 || !bytes.HasPrefix(other, key[:end]) {
			return hashed
		}
		hashed = hashed.AppendInt(h.hashBytes(key[:end]))
	}
}

// hashFootprint widens each span to the common prefix of its bounds. The result is not sorted.
func (h keyHasher) hashFootprint(f *txn.Footprint) (hashed txn.Footprint) {
	for _, k := range f.Keys {
		access := txn.KeyAccess{Key: h.hashCommonPrefix(k.Key, k.Key), Mode: k.Mode}
		for _, b := range k.Bounds {
			access.Bounds = append(access.Bounds, txn.AddBound{Field: b.Field, Min: int64(cmp.Compare(b.Min, 0)), Max: int64(cmp.Compare(b.Max, 0))})
		}
		hashed.Keys = append(hashed.Keys, access)
	}
	for _, s := range f.Spans {
		hashed.Spans = append(hashed.Spans, txn.SpanAccess{Span: txn.NewPrefixSpan(h.hashCommonPrefix(s.Start, s.End)), Mode: s.Mode})
	}
	return hashed
}
