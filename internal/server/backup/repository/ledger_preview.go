package repository

import (
	"bytes"
	"errors"
	"io/fs"
)

// maxPreviewCount bounds the batches that PreviewLedger reads again and again while no Refresh succeeds.
const maxPreviewCount = 64

// PreviewLedger replaces Refresh for the writer of a continuous backup, which must not wait for the second copy. Every batch enters
// the first copy first. So if that only has further batches which neither start an epoch nor remove a backup, it returns their
// erasures, and changes nothing. Otherwise it calls Refresh.
func (r *Repository) PreviewLedger() (erasures []Erasure, _ error) {
	r.stateMutex.RLock()
	lastNumber, lastPayload := r.state.lastNumber, r.state.lastPayload
	r.stateMutex.RUnlock()
	readPayload := func(number uint64) ([]byte, error) {
		data, err := r.copies[0].Get(formatBatchName(number))
		if err != nil {
			return nil, err
		}
		return decodeObject(formatBatchName(number), data)
	}
	if payload, err := readPayload(lastNumber); err != nil || !bytes.Equal(payload, lastPayload) {
		return nil, r.Refresh()
	}
	for number := lastNumber + 1; number <= lastNumber+maxPreviewCount; number++ {
		payload, err := readPayload(number)
		if errors.Is(err, fs.ErrNotExist) {
			return erasures, nil
		} else if err != nil {
			break
		}
		b, err := decodeBatch(payload)
		if err != nil || b.Epoch != nil || b.Backup != nil && b.Backup.IsRemoved() {
			break
		} else if b.Attempt == nil {
			erasures = append(erasures, b.erasures...)
		}
	}
	return nil, r.Refresh()
}
