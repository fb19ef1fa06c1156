package repository

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const ledgerDirectory = "ledger"

// batch is one object of the ledger. It holds only shared data.
type batch struct {
	Epoch             *epochStart `json:",omitempty"`
	CompletesTakeOver bool        `json:",omitempty"`
	// Backup replaces the backup with its ID, but keeps the tables of that if it has none.
	Backup *Backup `json:",omitempty"`
	// Attempt makes erasures tentative, and cancels those of the earlier attempts.
	Attempt *Attempt `json:",omitempty"`
	// SettledThrough states that the ledger has every erasure that has committed in this epoch until that time.
	SettledThrough txn.Time `json:",omitempty"`
	// SparedBackups holds each Erasure.SparedBackups that is not nil, by its index in erasures, while the batch is encoded.
	SparedBackups map[int][]uint64 `json:",omitempty"`
	// Kept does the same for that field.
	Kept encodedLists `json:",omitempty"`

	erasures []Erasure
}

// encodedLists holds the lists of a batch's erasures that are not empty, by index. JSON would alter their binary keys.
type encodedLists map[int][]byte

func putEncodedList[T any](lists encodedLists, index int, list []T, encode func(T, *codec.Writer)) {
	if len(list) > 0 {
		var w codec.Writer
		codec.PutList(&w, list, encode)
		lists[index] = w
	}
}

func decodeList[T any](encoded []byte, list *[]T, decode func(*codec.Reader) T) error {
	if encoded == nil {
		return nil
	}
	r := codec.NewReader(encoded)
	*list = codec.GetList(&r, decode)
	return r.Finish()
}

// epochStart raises the epoch. RaisedAt is 0 unless it follows a recovery.
type epochStart struct {
	Owner    string
	RaisedAt txn.Time `json:",omitempty"`
}

func (b *batch) encode() []byte {
	b.SparedBackups, b.Kept = map[int][]uint64{}, encodedLists{}
	for i, e := range b.erasures {
		if e.SparedBackups != nil {
			b.SparedBackups[i] = e.SparedBackups
		}
		putEncodedList(b.Kept, i, e.Kept, KeptChanges.encode)
	}
	description, _ := json.Marshal(b) // it has only plain fields
	var w codec.Writer
	w.PutBytes(description)
	codec.PutList(&w, b.erasures, Erasure.encode)
	return w
}

func decodeBatch(payload []byte) (*batch, error) {
	r, b := codec.NewReader(payload), &batch{}
	err := json.Unmarshal(r.GetBytes(), b)
	b.erasures = codec.GetList(&r, decodeErasure)
	for i := range b.erasures {
		b.erasures[i].SparedBackups = b.SparedBackups[i]
		err = errors.Join(err, decodeList(b.Kept[i], &b.erasures[i].Kept, decodeKeptChanges))
	}
	return b, errors.Join(err, r.Finish())
}

func formatBatchName(number uint64) string { return fmt.Sprintf("%s/%012d", ledgerDirectory, number) }

// parseBatchName returns 0 for a foreign name.
func parseBatchName(element string) (number uint64, isTemporary bool) {
	digits, _, isTemporary := strings.Cut(element, temporarySeparator)
	number, _ = strconv.ParseUint(digits, 10, 64)
	return number, isTemporary
}

// Refresh reads the batches that were appended since the last call. It fails with ErrAbsent if neither copy exists.
func (r *Repository) Refresh() error {
	r.ledgerMutex.Lock()
	defer r.ledgerMutex.Unlock()
	return r.refreshLocked()
}

func (r *Repository) refreshLocked() error {
	if s := r.state; s.lastNumber > 0 {
		payload, err := r.copies.readObject(formatBatchName(s.lastNumber))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrAbsent) || err == nil && !bytes.Equal(payload, s.lastPayload) {
			// The directory was replaced.
			r.stateMutex.Lock()
			r.state, r.replicatedNumber = newState(), 0
			r.stateMutex.Unlock()
		} else if err != nil {
			return err
		}
	}
	if r.state.lastNumber == 0 {
		var listedNumber uint64
		elements, err := r.copies.listObjects(ledgerDirectory)
		if err != nil {
			return err
		}
		for _, element := range elements {
			if number, isTemporary := parseBatchName(element); !isTemporary {
				listedNumber = max(listedNumber, number)
			}
		}
		r.state.listedNumber = listedNumber
	}
	for startNumber := r.state.lastNumber; ; {
		// Reading ahead costs requests for batches that do not exist, so it grows with the backlog.
		firstNumber, count := r.state.lastNumber+1, computeConcurrency(max(r.state.lastNumber, r.state.listedNumber)-startNumber)
		payloads := make([][]byte, count)
		for i, err := range r.visitBatches(count, func(index uint64) (err error) {
			payloads[index], err = r.copies.readObject(formatBatchName(firstNumber + index))
			return err
		}) {
			name := formatBatchName(r.state.lastNumber + 1)
			if errors.Is(err, fs.ErrNotExist) && r.state.lastNumber < r.state.listedNumber {
				return fmt.Errorf("the repository's file %s is missing: %w", name, ErrCorrupt)
			} else if err != nil {
				return ignoreError(err, fs.ErrNotExist)
			}
			if err := r.applyPayloadLocked(payloads[i]); err != nil {
				return fmt.Errorf("cannot decode the repository's file %s: %w", name, err)
			}
		}
	}
}

// computeConcurrency returns how many of batchCount batches to read at once. Each request to a bucket takes tens of milliseconds.
func computeConcurrency(batchCount uint64) uint64 {
	const minRoundCount, maxConcurrency = 16, 64
	return min(max(1, batchCount/minRoundCount), maxConcurrency)
}

// visitBatches calls visit with each index below count at once, and returns the results in order.
func (r *Repository) visitBatches(count uint64, visit func(index uint64) error) []error {
	results := make([]error, count)
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { results[index] = visit(index) })
	}
	if group.Wait(); count > 1 && cmp.Or(results...) == nil {
		r.backlogCount.Add(count)
	}
	return results
}

// CountBacklogBatches returns a number that rises while a call works through a long ledger, and not otherwise.
func (r *Repository) CountBacklogBatches() uint64 { return r.backlogCount.Load() }

func (r *Repository) applyPayloadLocked(payload []byte) error {
	b, err := decodeBatch(payload)
	if err == nil {
		r.stateMutex.Lock()
		defer r.stateMutex.Unlock()
		r.state.applyBatch(b)
		r.state.lastPayload = payload
	}
	return err
}

// appendBatch appends the result of build, unless that is nil. It calls build with the whole ledger, and again after each
// collision. On success both copies have every batch that build has seen or returned.
func (r *Repository) appendBatch(build func(*state) (*batch, error)) error {
	r.ledgerMutex.Lock()
	defer r.ledgerMutex.Unlock()
	for range maxCollisionCount {
		if err := r.refreshLocked(); err != nil {
			return err
		}
		b, err := build(r.state)
		if err != nil {
			return err
		}
		if b != nil {
			name, payload := formatBatchName(r.state.lastNumber+1), b.encode()
			if err = r.copies[0].Create(name, encodeObject(name, payload)); isCollision(err) {
				continue
			} else if err == nil {
				err = r.applyPayloadLocked(payload)
			}
		}
		if err != nil {
			return err
		}
		return r.replicateLedgerLocked()
	}
	return errContention
}

// maxCollisionCount bounds the attempts of one write. Each collision means that another writer has succeeded.
const maxCollisionCount = 1000

var errContention = fmt.Errorf("an access to the backup repository has collided with other writers %d times", maxCollisionCount)

func (r *Repository) appendAsOwner(build func(*state) (*batch, error)) error {
	return r.appendBatch(func(s *state) (*batch, error) {
		if err := s.checkOwner(r.clusterID); err != nil {
			return nil, err
		}
		return build(s)
	})
}

// replicateLedgerLocked completes the appends of writers that have stopped, and fills a copy that was replaced by an empty one.
func (r *Repository) replicateLedgerLocked() error {
	for _, store := range r.copies {
		if _, err := store.Get(formatBatchName(r.replicatedNumber)); errors.Is(err, fs.ErrNotExist) {
			r.replicatedNumber = 0
		} else if err != nil {
			return err
		}
	}
	if r.replicatedNumber == r.state.lastNumber {
		return nil
	}
	isFirstPass := r.replicatedNumber == 0
	concurrency := computeConcurrency(r.state.lastNumber - r.replicatedNumber)
	for number := r.replicatedNumber + 1; number <= r.state.lastNumber; number += concurrency {
		count := min(r.state.lastNumber-number+1, concurrency)
		if err := cmp.Or(r.visitBatches(count, func(index uint64) error { return r.copies.replicateBatch(number + index) })...); err != nil {
			return err
		}
	}
	// Another writer may have linked a batch without having synced it.
	err := errors.Join(r.copies[0].Delete(ledgerDirectory, nil), r.copies[1].Delete(ledgerDirectory, nil))
	if isFirstPass && err == nil {
		err = r.copies.deleteObjects(ledgerDirectory, func(element string) bool {
			number, isTemporary := parseBatchName(element)
			return isTemporary && number <= r.state.lastNumber
		})
	}
	if err == nil {
		r.replicatedNumber = r.state.lastNumber
	}
	return err
}

func (c copies) replicateBatch(number uint64) error {
	payload, err := c.readObject(formatBatchName(number))
	if err != nil {
		return err
	}
	return c.replicateObject(formatBatchName(number), payload)
}

// verifyLedger stops at either limit, and the next call continues there.
const (
	maxVerifiedBatchCount = 4096
	maxVerificationTime   = 10 * time.Second
)

// verifyLedger reads the batches again, and repairs a damaged copy. A restore needs them all, although this process does not.
func (r *Repository) verifyLedger() error {
	err := r.appendAsOwner(func(*state) (*batch, error) { return nil, nil })
	lastNumber := r.GetLastNumber()
	remainingCount := min(lastNumber, maxVerifiedBatchCount)
	for startedAt := time.Now(); remainingCount > 0 && err == nil && time.Since(startedAt) < maxVerificationTime; {
		count := min(remainingCount, computeConcurrency(lastNumber))
		offset := r.verifiedCount.Add(count) - count
		err = cmp.Or(r.visitBatches(count, func(index uint64) error { return r.copies.replicateBatch((offset+index)%lastNumber + 1) })...)
		remainingCount -= count
	}
	return err
}
