package archive

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// Before format version 4, each backup has a ledger of the erasures that a restore must apply. Each writer has appended
// frames to a file of its own, since appends from several machines are not atomic on a shared file system.
const ledgerPrefix = "erasures-"

// The name of an empty file, lengthPrefix + FILE + "." + LENGTH, says how much of a ledger file is synced. Without it,
// a lost frame would pass for an unfinished append. Writers before format version 3 create none.
const lengthPrefix = "synced-"

var lengthPattern = regexp.MustCompile(`^` + lengthPrefix + `(` + ledgerPrefix + `\w+)\.(\d+)$`)

// Erasure is an entry of the ledger. It holds only shared data.
type Erasure struct {
	Position txn.Position
	// IsFromSuccessor means that a restored cluster made it, so that it follows the backup whatever Position is.
	IsFromSuccessor bool `json:",omitempty"`
	// Row is the erasure's row in the database.
	Row  []byte
	Kind EntryKind `json:",omitempty"`
	// WriterRestoredAt identifies the cluster that wrote the entry, by the time of its restore or 0.
	WriterRestoredAt txn.Time `json:",omitempty"`
	// Transaction and AttemptNumber identify the attempt of a Tentative entry. Any entry of a later attempt cancels it.
	Transaction   txn.ID `json:",omitzero"`
	AttemptNumber int    `json:",omitempty"`
}

// EntryKind says what an entry of the ledger states.
type EntryKind string

const (
	// Committed is an erasure that has committed at Position.
	Committed EntryKind = ""
	// Tentative is an erasure that may commit until Position.Time.
	Tentative EntryKind = "tentative"
	// Cancellation follows attempts that erase nothing beyond the Committed entries. It has no Row.
	Cancellation EntryKind = "cancellation"
	// Settlement states that the ledger has every erasure that its writer has committed until Position.Time. It has no Row.
	Settlement EntryKind = "settlement"
)

// LedgerOffsets holds how far each file of a ledger has been read.
type LedgerOffsets map[string]int64

// ReadLedger returns the entries after offsets, and advances those. After an error the caller must discard offsets.
func (b *Backup) ReadLedger(offsets LedgerOffsets) (erasures []Erasure, err error) {
	fileNames, err := b.root.ListNames(".")
	syncedLengths := map[string]int64{}
	for _, fileName := range fileNames {
		if match := lengthPattern.FindStringSubmatch(fileName); match != nil {
			syncedLengths[match[1]], _ = strconv.ParseInt(match[2], 10, 64) // an overflow gives the highest length
		} else if _, isListed := syncedLengths[fileName]; !isListed && strings.HasPrefix(fileName, ledgerPrefix) {
			syncedLengths[fileName] = 0
		}
	}
	names := slices.Sorted(maps.Keys(syncedLengths))
	for i := 0; i < len(names) && err == nil; i++ {
		name := names[i]
		err = b.useFile(name, func(r *fileReader) error {
			if r.size < syncedLengths[name] {
				return ErrCorrupt
			}
			for r.offset = offsets[name]; r.offset < r.size; offsets[name] = r.offset {
				payload, err := r.readFrame()
				if errors.Is(err, ErrCorrupt) && offsets[name] >= syncedLengths[name] {
					r.offset = offsets[name]
					return r.checkTornTail()
				} else if err != nil {
					return err
				}
				var appended []Erasure
				if json.Unmarshal(payload, &appended) != nil {
					return ErrCorrupt
				}
				erasures = append(erasures, appended...)
			}
			return nil
		})
	}
	return erasures, err
}

// checkTornTail returns ErrCorrupt unless the rest of the file can be an unfinished append: a prefix of one
// frame, followed by zeros. A damaged frame, in contrast, has its full length or starts with a whole JSON value.
func (r *fileReader) checkTornTail() error {
	tail, err := r.readBytes(r.size - r.offset)
	tail = bytes.TrimRight(tail, "\x00")
	if err != nil || len(tail) <= frameHeaderLength {
		return err
	}
	payload := tail[frameHeaderLength:]
	decodeErr := json.NewDecoder(bytes.NewReader(payload)).Decode(new(json.RawMessage))
	if len(payload) >= int(binary.BigEndian.Uint32(tail)) || !errors.Is(decodeErr, io.ErrUnexpectedEOF) {
		return ErrCorrupt
	}
	return nil
}
