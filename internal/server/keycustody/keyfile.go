package keycustody

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	formatVersion = 1
	// FileName is the key file in the directory of a virtual node.
	FileName     = "personal-keys"
	lockFileName = FileName + ".lock"
)

// fileNames are two copies of the keyFile, so that one corrupt file loses no key.
var fileNames = [...]string{FileName, FileName + ".copy"}

// keyBytes is a filecipher.Key that can be encoded.
type keyBytes [len(filecipher.Key{})]byte

// keyFile is the durable state of a virtual node.
type keyFile struct {
	Format int       `json:"format"`
	Own    ownKey    `json:"own"`
	Held   []heldKey `json:"held"`
	// Recovery has the regions of all recoveries in which the node has taken part, and the keys of the last. It is for the keys that arrive later.
	Recovery Recovery `json:"recovery,omitzero"`
	// Silences holds, by owner, a time for which this node has renewed no lease, so that a restart does not delay a destruction.
	Silences map[txn.NodeID]time.Duration `json:"silences,omitempty"`
}

// Recovery describes an operator's decision to continue the logs of Regions from the disks whose keys are KeyIDs.
type Recovery struct {
	Regions txn.HomeSet        `json:"regions"`
	KeyIDs  []filecipher.KeyID `json:"key_ids"`
}

// ownKey describes the key of the node's own personal files.
type ownKey struct {
	ID filecipher.KeyID `json:"id"`
	// Epoch rises before the node answers a fence. A tombstone of an earlier epoch is void.
	Epoch uint64 `json:"epoch"`
	// LocalCopy is kept until every holder has the key, and no plain file is left.
	LocalCopy *keyBytes `json:"local_copy,omitempty"`
	// IsDestroyed is set while the node deletes its personal files.
	IsDestroyed bool `json:"destroyed,omitempty"`
}

// heldKey is the record of another node's key. Those of its earlier disks stay, because such a disk may return.
type heldKey struct {
	Owner txn.NodeID       `json:"owner"`
	ID    filecipher.KeyID `json:"id"`
	Epoch uint64           `json:"epoch"`
	// Key is nil in a tombstone.
	Key *keyBytes `json:"key,omitempty"`
	// IsExternal means that the owner has deleted its ownKey.LocalCopy.
	IsExternal bool `json:"external,omitempty"`
	// DoubtedEpoch is an epoch at which the other holders may have destroyed the key, or 0. A sibling keeps it until it admits the owner.
	DoubtedEpoch uint64 `json:"doubted_epoch,omitempty"`
	// IsRetained means that a recovery has given the owner up, so that its files may have values that no barrier covers.
	IsRetained bool `json:"retained,omitempty"`
}

func decodeKeyFile(path string) (file keyFile, _ error) {
	content, err := filesync.ReadChecksummedFile(path)
	if err != nil {
		return keyFile{}, err
	}
	if err := json.Unmarshal(content, &file); err != nil {
		return keyFile{}, fmt.Errorf("decode %s: %w", path, err)
	}
	if file.Format != formatVersion {
		return keyFile{}, fmt.Errorf("%s has format version %d, and this release reads version %d", path, file.Format, formatVersion)
	}
	return file, nil
}

// loadKeyFile returns the first intact copy in directory, or an empty keyFile if neither exists.
func loadKeyFile(directory string) (keyFile, error) {
	var corruption error
	for _, name := range fileNames {
		switch file, err := decodeKeyFile(filepath.Join(directory, name)); {
		case errors.Is(err, filesync.ErrChecksum):
			corruption = fmt.Errorf("no copy of the key file is intact; start the node on an empty data directory: %w", err)
		case !errors.Is(err, fs.ErrNotExist):
			return file, err
		}
	}
	return keyFile{Format: formatVersion}, corruption
}

func saveKeyFile(directory string, file keyFile) error {
	content, err := json.Marshal(file)
	for _, name := range fileNames {
		if err == nil {
			err = replaceAndZeroFile(filepath.Join(directory, name), content)
		}
	}
	return err
}

// replaceAndZeroFile overwrites the replaced file, whose free blocks would otherwise keep a destroyed key.
func replaceAndZeroFile(path string, content []byte) (err error) {
	replaced, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return filesync.WriteChecksummedFile(path, content)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, replaced.Close()) }()
	if err := filesync.WriteChecksummedFile(path, content); err != nil {
		return err
	}
	info, err := replaced.Stat()
	if err != nil {
		return err
	}
	_, err = replaced.Write(make([]byte, info.Size()))
	return errors.Join(err, replaced.Sync())
}

// HasKeyFile reports whether the virtual node in directory has ever encrypted its files.
func HasKeyFile(directory string) bool {
	return slices.ContainsFunc(fileNames[:], func(name string) bool {
		_, err := os.Stat(filepath.Join(directory, name))
		return err == nil
	})
}

// IsKeyFile reports whether a file with the given base name may hold keys.
func IsKeyFile(name string) bool {
	return slices.Contains(fileNames[:], strings.TrimSuffix(name, ".tmp"))
}

// ReadKeyFile returns the ID of the node's own key, and every key that the file at path holds.
func ReadKeyFile(path string) (own filecipher.KeyID, keys []filecipher.Key, _ error) {
	file, err := decodeKeyFile(path)
	for _, record := range append(file.Held, heldKey{Key: file.Own.LocalCopy}) {
		if record.Key != nil {
			keys = append(keys, filecipher.Key(*record.Key))
		}
	}
	return file.Own.ID, keys, err
}

// ListDestroyedKeys returns the IDs of the tombstones in the file at path.
func ListDestroyedKeys(path string) (ids []filecipher.KeyID, _ error) {
	file, err := decodeKeyFile(path)
	for _, record := range file.Held {
		if record.Key == nil {
			ids = append(ids, record.ID)
		}
	}
	return ids, err
}
