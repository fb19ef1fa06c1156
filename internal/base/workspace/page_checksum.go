package workspace

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// PageChecksum summarizes the stored rows behind one read of a reconnaissance, so that another replica can confirm them.
type PageChecksum struct {
	// Server is the node that answered the read.
	Server txn.NodeID
	// Span is the keys that it examined, or the single key Span.Start if Span.End is nil. It had KeyCount of them.
	Span     txn.Span
	KeyCount int
	// Sum adds up the HashRow of its rows, which are the same in each snapshot from Since through Through.
	Sum     uint64
	Since   txn.Seal
	Through txn.Position
}

// HashRow returns what a row adds to PageChecksum.Sum.
func HashRow(key txn.Key, value row.Row) uint64 {
	var hashes [16]byte
	binary.LittleEndian.PutUint64(hashes[:], xxhash.Sum64(key))
	binary.LittleEndian.PutUint64(hashes[8:], xxhash.Sum64(value))
	return xxhash.Sum64(hashes[:])
}

// addPage notes the provenance of rows that o retains.
func (o *Observations) addPage(home txn.Home, provenance *Provenance) {
	o.frontiers.lowerFrontier(home, provenance.Frontier)
	if provenance.Checksum.Server != 0 && !o.isDiscarded {
		if o.checksums == nil {
			o.checksums = make([]PageChecksum, 0, 4)
		}
		o.checksums = append(o.checksums, provenance.Checksum)
	}
}

// LowerFrontier makes the leader of home, the record's PersonalHome, look for conflicts from frontier on.
func (s *Speculation) LowerFrontier(home txn.Home, frontier txn.Seal) {
	s.frontiers.lowerFrontier(home, frontier)
	s.ReadSet.Frontier = s.frontiers.getFrontier(home)
}

// encodeHomeChecksums returns the pages of home, for that region's nodes. It fails for a page of several buckets, since those nodes
// divide them differently.
func encodeHomeChecksums(pages []PageChecksum, home txn.Home) (w codec.Writer, isComplete bool) {
	for i := range pages {
		page := &pages[i]
		if page.Span.Start.GetHome() != home {
			continue
		}
		if page.Span.End != nil {
			if _, isOneBucket := page.Span.GetBucket(); !isOneBucket {
				return nil, false
			}
		}
		page.Span.Encode(&w)
		w.PutFixed64(page.Sum)
		page.Through.Encode(&w)
	}
	return w, true
}

// DecodeHomeChecksums decodes the Inputs of a result of BuildHomeResolutions. The pages have only Span, Sum and Through.
func DecodeHomeChecksums(inputs []byte) (pages []PageChecksum, _ error) {
	r := codec.NewReader(inputs)
	for len(r.GetRemaining()) > 0 {
		pages = append(pages, PageChecksum{Span: txn.Span{Start: txn.DecodeKey(&r), End: r.GetBytes()}, Sum: r.GetFixed64(), Through: txn.DecodePosition(&r)})
	}
	return pages, r.Finish()
}

// EncodeChecksums returns pages for a node of their servers' region.
func EncodeChecksums(pages []PageChecksum) []byte {
	const typicalPageBytes = 56
	w := make(codec.Writer, 0, typicalPageBytes*len(pages))
	w.PutCount(len(pages))
	for i := range pages {
		page := &pages[i]
		w.PutUint(uint64(page.Server))
		page.Span.Encode(&w)
		w.PutFixed64(page.Sum)
		page.Since.Encode(&w)
		page.Through.Encode(&w)
	}
	return w
}

// DecodeChecksums is the inverse of EncodeChecksums, but the pages have no KeyCount.
func DecodeChecksums(data []byte) ([]PageChecksum, error) {
	r := codec.NewReader(data)
	pages := make([]PageChecksum, r.GetCount())
	for i := range pages {
		pages[i] = PageChecksum{
			Server: txn.NodeID(r.GetUint()), Span: txn.Span{Start: txn.DecodeKey(&r), End: r.GetBytes()}, Sum: r.GetFixed64(),
			Since: txn.DecodeSeal(&r), Through: txn.DecodePosition(&r),
		}
	}
	return pages, r.Finish()
}
