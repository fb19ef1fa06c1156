package changelog

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A checkpoint drops the personal values that its rows have replaced, and a restart does not replay their changes. So each
// checkpoint saves those that Config.ValueConsumer still needs in one file, which a start loads into memory.
// An erasure may have followed any of them. So the node reports no purge above the oldest saved change, and saves no change below
// a purge that it has reported. The reports can stall, so the age of a change also bounds its time in the file. That age comes
// from its position, which no restart renews.

// valueFilePrefix is followed by the ID of the key, if the file is encrypted.
const valueFilePrefix = "values"

// valueFile is the state of the file.
type valueFile struct {
	// writeMutex is held from the selection of the values until the file has them.
	writeMutex sync.Mutex

	mutex  sync.Mutex
	exists bool
	// The file has only changes of home in (after, through].
	home           txn.Home
	after, through txn.Seal
	// reported is the highest result of LimitPurge.
	reported txn.Seal
	// isRead is false until the first Resume has read the file of the previous process.
	isRead bool
}

// savedBlock is the values of the block with number and checksum.
type savedBlock struct {
	number, checksum uint64
	values           []locatedValues
}

// savedValues is the content of the file. valueFloor covers the changes whose values it omits.
type savedValues struct {
	home          txn.Home
	directoryName string
	valueFloor    txn.Seal
	blocks        []savedBlock
}

func (v *savedValues) encode() []byte {
	w := codec.Writer{byte(v.home)}
	w.PutString(v.directoryName)
	v.valueFloor.Encode(&w)
	codec.PutList(&w, v.blocks, func(b savedBlock, w *codec.Writer) {
		w.PutUint(b.number)
		w.PutFixed64(b.checksum)
		codec.PutList(w, b.values, func(value locatedValues, w *codec.Writer) {
			w.PutUint(uint64(value.offset))
			w.PutBytes(value.data)
		})
	})
	w.PutFixed64(xxhash.Sum64(w))
	return w
}

func decodeSavedValues(data []byte) (savedValues, error) {
	const checksumBytes = 8
	r := codec.NewReader(data)
	v := savedValues{home: txn.Home(r.GetByte()), directoryName: r.GetString(), valueFloor: txn.DecodeSeal(&r)}
	v.blocks = codec.GetList(&r, func(r *codec.Reader) savedBlock {
		return savedBlock{number: r.GetUint(), checksum: r.GetFixed64(), values: codec.GetList(r, func(r *codec.Reader) locatedValues {
			return locatedValues{int(r.GetUint()), bytes.Clone(r.GetBytes())}
		})}
	})
	if checksum := r.GetFixed64(); r.Finish() != nil || v.home > txn.Global || checksum != xxhash.Sum64(data[:len(data)-checksumBytes]) {
		return savedValues{}, codec.ErrCorrupt
	}
	return v, nil
}

func (s *Store) getValuePath() string {
	if s.Cipher == nil {
		return filepath.Join(s.Directory, valueFilePrefix)
	}
	return filepath.Join(s.Directory, valueFilePrefix+"-"+s.Cipher.GetKeyID().String())
}

// ParseValueFileName returns the key of the file fileName, if that is an encrypted file of values. Its content is one ciphertext.
func ParseValueFileName(fileName string) (keyID filecipher.KeyID, isEncrypted bool) {
	text, hasPrefix := strings.CutPrefix(strings.TrimSuffix(fileName, filepath.Ext(fileName)), valueFilePrefix+"-")
	decoded, err := hex.DecodeString(text)
	if !hasPrefix || err != nil || len(decoded) != len(keyID) {
		return keyID, false
	}
	return filecipher.KeyID(decoded), true
}

// LimitPurge returns the seal through which the node may report its purge, if its other files are purged through the argument.
func (s *Store) LimitPurge(through txn.Seal) txn.Seal {
	f := &s.valueFile
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isRead {
		return txn.Seal{}
	} else if f.exists {
		through = txn.MinSeal(through, f.after)
	}
	f.reported = txn.MaxSeal(f.reported, through)
	return through
}

// getSealBefore returns the highest seal that covers no change of b.
func (b *block) getSealBefore() txn.Seal {
	return txn.Seal{Era: b.first.Position.Era, Time: b.first.Position.Time - 1}
}

// selectValues encodes the values of l whose changes are not before minTime, and that the consumer needs. It returns nil if there are
// none, and otherwise a seal below their changes, at which it holds the purge.
func (s *Store) selectValues(home txn.Home, l *homeLog, minTime txn.Time) (encoded []byte, after txn.Seal) {
	consumed, isNeeded := s.ValueConsumer(home)
	f := &s.valueFile
	f.mutex.Lock()
	defer f.mutex.Unlock()
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	saved, after := savedValues{home: home, directoryName: filepath.Base(l.directory), valueFloor: l.valueFloor}, GetEraEnd(math.MaxUint32)
	for _, retained := range l.values {
		b := l.findBlock(retained.blockNumber)
		if b == nil {
			continue
		} else if !isNeeded || consumed.Covers(b.last.Position) || b.first.Position.Time < minTime || b.getSealBefore().Less(f.reported) {
			saved.valueFloor = txn.MaxSeal(saved.valueFloor, b.last.Position.GetSeal())
			continue
		}
		saved.blocks, after = append(saved.blocks, savedBlock{b.number, b.checksum, b.values}), txn.MinSeal(after, b.getSealBefore())
		f.through = txn.MaxSeal(f.through, b.last.Position.GetSeal())
	}
	if saved.blocks == nil {
		return nil, after
	} else if !f.exists || after.Less(f.after) {
		f.after = after
	}
	f.exists, f.home = true, home
	return saved.encode(), after
}

// saveValues replaces the file by one with the values of the changes within MaxSavedValueAge. Only one home has any.
func (s *Store) saveValues() error {
	if s.ValueConsumer == nil || clusterversion.GetActive() < 5 {
		return nil
	}
	f := &s.valueFile
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	for home, l := range s.iterateLogs {
		data, after := s.selectValues(home, l, s.ReadClock().Add(-s.MaxSavedValueAge))
		if data == nil {
			continue
		}
		plaintext := data
		if s.Cipher != nil {
			data = s.Cipher.AppendCiphertext(nil, plaintext, nil)
		}
		err := filesync.ReplaceFile(s.getValuePath(), data, 0o600)
		if clear(plaintext); err == nil {
			f.mutex.Lock()
			f.after = after
			f.mutex.Unlock()
		}
		return err
	}
	return s.deleteValueFileLocked()
}

// deleteValueFileLocked needs writeMutex.
func (s *Store) deleteValueFileLocked() error {
	f := &s.valueFile
	if !f.exists {
		return nil
	} else if err := os.Remove(s.getValuePath()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	} else if err := syncPath(s.Directory); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.exists = false
	return nil
}

// deleteConsumedValues keeps the file from delaying the purge until the next checkpoint.
func (s *Store) deleteConsumedValues() error {
	f := &s.valueFile
	if s.ValueConsumer == nil || !f.writeMutex.TryLock() {
		return nil
	}
	defer f.writeMutex.Unlock()
	if consumed, isNeeded := s.ValueConsumer(f.home); isNeeded && consumed.Less(f.through) {
		return nil
	}
	return s.deleteValueFileLocked()
}

// loadValues gives the restored logs the values of the file. One that is damaged or belongs to another log has none.
func (s *Store) loadValues() error {
	data, err := os.ReadFile(s.getValuePath())
	if err == nil && s.Cipher != nil {
		data, err = s.Cipher.AppendPlaintext(nil, data, nil)
	}
	var saved savedValues
	if err == nil {
		saved, err = decodeSavedValues(data)
	}
	clear(data)
	f := &s.valueFile
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isRead, f.exists, f.home, f.after, f.through = true, !errors.Is(err, os.ErrNotExist), saved.home, txn.Seal{}, txn.Seal{}
	if l := s.logs[saved.home].Load(); err == nil && l != nil && filepath.Base(l.directory) == saved.directoryName {
		l.attachValues(&saved)
		f.through = l.maxSeal
	}
	if !f.exists {
		return nil
	}
	return err
}

// attachValues omits the blocks above the checkpoint, which the replay appends again.
func (l *homeLog) attachValues(saved *savedValues) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.valueFloor = txn.MinSeal(l.valueFloor, saved.valueFloor)
	for _, loaded := range saved.blocks {
		if b := l.findBlock(loaded.number); b != nil && b.checksum == loaded.checksum {
			l.retainValuesLocked(b, loaded.values)
		}
	}
}
