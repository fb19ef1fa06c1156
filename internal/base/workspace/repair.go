package workspace

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxRepairInputBytes bounds Speculation.Inputs, which every submission carries although few are repaired.
const maxRepairInputBytes = 4 << 10

// encodeInputs returns Speculation.Inputs: the input of each key that listReads returns, and its version if it may be assigned.
func (s *speculativeStore) encodeInputs() []byte {
	const maxHeaderBytes = 32
	footprint, byteCount := &s.declared.record.Footprint, 0
	for i, use := range s.uses {
		if use.isRead {
			byteCount += maxHeaderBytes + len(s.inputs.Keys[i].Row) + len(s.inputs.Keys[i].High)
		}
	}
	if len(footprint.Spans) > 0 || byteCount > maxRepairInputBytes {
		return nil
	}
	w := make(codec.Writer, 0, byteCount)
	for i, use := range s.uses {
		if !use.isRead {
			continue
		}
		w.PutBytes(s.inputs.Keys[i].Row)
		w.PutBytes(s.inputs.Keys[i].High)
		hasVersion := (footprint.Keys[i].Mode == txn.Write || use.isColdAdd) && s.inputs.Keys[i].Row != nil
		if w.PutBool(hasVersion); hasVersion {
			use.version.Encode(&w)
		}
	}
	return w
}

// RestoreObservations returns the observations from which readSet and inputs, two parts of a Speculation, were derived.
func RestoreObservations(home txn.Home, readSet *txn.ReadSet, inputs []byte) (*Observations, error) {
	o, r := &Observations{keys: make([]observedKey, len(readSet.Reads.Keys))}, codec.NewReader(inputs)
	o.frontiers.lowerFrontier(home, readSet.Frontier)
	for i, access := range readSet.Reads.Keys {
		if o.keys[i] = (observedKey{key: access.Key, input: KeyInput{Row: r.GetBytes(), High: r.GetBytes()}}); r.GetBool() {
			o.keys[i].version = txn.DecodePosition(&r)
		}
	}
	return o, r.Finish()
}

// FindInputRow returns the row that the single-home record of resolution has read for key, unless it depends only on an interval of it.
func FindInputRow(resolution txn.Resolution, key txn.Key) (_ row.Row, isFound bool) {
	readSet, readSetError := new(txn.RecordDecoder).DecodeReadSet(resolution.ReadSet)
	o, inputsError := RestoreObservations(key.GetHome(), &readSet, resolution.Inputs)
	index, isRead := readSet.Reads.FindKey(key)
	if readSetError != nil || inputsError != nil || !isRead || readSet.Reads.Keys[index].Mode != txn.Read {
		return nil, false
	}
	return o.keys[index].input.Row, true
}

// ReplaceRow sets the row of an observed key to a later one, whose position is unknown.
func (o *Observations) ReplaceRow(newer Write) {
	if index := slices.IndexFunc(o.keys, func(observed observedKey) bool { return bytes.Equal(observed.key, newer.Key) }); index >= 0 {
		o.keys[index] = observedKey{key: newer.Key, input: KeyInput{Row: newer.Row}}
	}
}
