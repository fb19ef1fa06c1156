package valuesearch

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// One round trip of a valueSearch reads maxSearchBatchKeyCount rows. It reads those above maxSearchBatchRowBytes again, one by one.
const maxSearchBatchKeyCount, maxSearchBatchRowBytes = 512, 64 << 10

// searchPageRowCount bounds a page of a span.
const searchPageRowCount = 1024

// valueSearch finds stored personal values of this region's home by their references.
type valueSearch struct {
	*Finder
	values map[txn.Reference]*searchedValue
	// missingCount is the number of distinct values that have not been found.
	missingCount   int
	remainingBytes int
	// recoveries lists the copied values that count as found, since a row refers to them, but that this zone lacks.
	recoveries []Recovery
	frontier   *Frontier
}

type searchedValue struct {
	holderCount       int
	isCopied, isFound bool
	// data is retained only if isCopied is set.
	data []byte
}

// LoadValues returns the values of the targets of copies, which it takes from the newest rows of footprint. It returns
// kv.ErrStaleGuess if the source of a target is gone, and ErrTooLarge if all holders take more than maxBytes. It adds its reads to frontier.
func (f *Finder) LoadValues(footprint *txn.Footprint, copies []txn.ValueCopy, maxBytes int, frontier *Frontier) (section shard.PersonalValues, err error) {
	search := valueSearch{Finder: f, values: make(map[txn.Reference]*searchedValue, len(copies)), remainingBytes: maxBytes, frontier: frontier}
	var keys []txn.Key
	for _, c := range copies {
		searched := search.values[c.Source]
		if searched == nil {
			searched = &searchedValue{}
			search.values[c.Source], keys = searched, append(keys, c.Key)
			search.missingCount++
		}
		searched.holderCount += c.HolderCount
		if c.HasTarget() {
			search.values[c.Target], searched.isCopied = searched, true
		}
	}
	if err := search.readKeys(slices.CompactFunc(keys, func(a, b txn.Key) bool { return bytes.Equal(a, b) })); err != nil {
		return nil, err
	}
	if err := search.readFootprint(footprint); err != nil {
		return nil, err
	}
	if err := search.recoverCopiedValues(); err != nil {
		return nil, err
	}
	for _, c := range copies {
		switch searched := search.values[c.Source]; {
		case !c.HasTarget():
		case !searched.isFound:
			return nil, kv.ErrStaleGuess
		case len(section) > maxBytes:
			return nil, ErrTooLarge
		default:
			section = section.Append(c.Target, searched.data)
		}
	}
	return section, nil
}

// readFootprint reads the rows of footprint until no value is missing.
func (v *valueSearch) readFootprint(footprint *txn.Footprint) error {
	if v.missingCount == 0 {
		return nil
	}
	var keys []txn.Key
	for _, access := range footprint.Keys {
		if access.Key.GetHome() == v.Region {
			keys = append(keys, access.Key)
		}
	}
	err := v.readKeys(keys)
	for _, access := range footprint.Spans {
		request := v.newRequest(access.Span)
		for _, owner := range v.Reader.ListOwners(&request) {
			if err == nil && access.Start.GetHome() == v.Region {
				err = v.readSpan(owner, request)
			}
		}
	}
	return err
}

func (v *valueSearch) newRequest(span txn.Span) shard.ReadRequest {
	return shard.ReadRequest{Span: span, Position: v.Token, Mode: shard.ReadGuessing, WithPersonal: true, Limit: searchPageRowCount}
}

func (v *valueSearch) readKeys(keys []txn.Key) error {
	for batch := range slices.Chunk(keys, maxSearchBatchKeyCount) {
		var remoteReads []readclient.SpeculativeRead
		for _, key := range batch {
			request := v.newRequest(txn.Span{Start: key})
			if owner := v.Reader.ListOwners(&request)[0]; owner != v.Self {
				remoteReads = append(remoteReads, readclient.SpeculativeRead{Owner: owner, Request: request, MaxRowBytes: maxSearchBatchRowBytes})
			} else if err := v.readSpan(owner, request); err != nil {
				return err
			}
		}
		if v.missingCount == 0 {
			break
		}
		err := v.Reader.SendSpeculativeReads(remoteReads)
		for i := 0; i < len(remoteReads) && err == nil; i++ {
			if read := &remoteReads[i]; read.Page.Status == shard.ReadServed {
				err = v.addPage(&read.Page)
			} else {
				err = v.readSpan(read.Owner, read.Request)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readSpan reads owner's rows for request until no value is missing.
func (v *valueSearch) readSpan(owner txn.NodeID, request shard.ReadRequest) error {
	for request.Span.Start != nil && v.missingCount > 0 {
		page, err := v.Reader.AwaitPage(owner, &request)
		if err == nil {
			err = v.addPage(&page)
		}
		if err == nil {
			err = v.Reader.CheckDeadline()
		}
		if err != nil {
			return err
		}
		request.Span.Start = page.Resume
	}
	return nil
}

func (v *valueSearch) addPage(page *shard.ReadResult) error {
	v.frontier.AddPage(page)
	rows := page.Rows
	for i := range rows {
		for _, reference := range rows[i].Personal.ListMissing(rows[i].Row) {
			if searched := v.values[reference]; searched != nil && searched.isCopied && !searched.isFound {
				v.recoveries = append(v.recoveries, Recovery{Key: slices.Clone(rows[i].Key), Reference: reference})
				searched.isFound, v.missingCount = true, v.missingCount-1
			}
		}
		for reference, data := range rows[i].Personal.All() {
			searched := v.values[reference]
			if searched == nil || searched.isFound {
				continue
			}
			if searched.isCopied {
				searched.data = slices.Clone(data)
			}
			searched.isFound, v.missingCount, v.remainingBytes = true, v.missingCount-1, v.remainingBytes-searched.holderCount*len(data)
		}
	}
	if v.remainingBytes < 0 {
		return ErrTooLarge
	}
	return nil
}

// recoverCopiedValues takes the values of v.recoveries from other zones. The copy of a value that every zone has lost is
// empty, so its use gives XX001 as that of the source does.
func (v *valueSearch) recoverCopiedValues() error {
	for batch := range slices.Chunk(v.recoveries, MaxRecoveryCount) {
		if err := v.RecoverValues(batch); err != nil {
			return err
		}
		for _, r := range batch {
			if r.Status != ValueFound && r.Status != ValueLost {
				return kv.ErrStaleGuess
			}
			searched := v.values[r.Reference]
			searched.data, v.remainingBytes = r.Data, v.remainingBytes-searched.holderCount*len(r.Data)
		}
		if v.remainingBytes < 0 {
			return ErrTooLarge
		}
	}
	return nil
}
