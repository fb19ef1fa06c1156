package personal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

const (
	// discardedFlag is set in the stamp's checkpoint number after DiscardFiles.
	discardedFlag = 1 << 62
	// discardedWithoutNumber is what release v0.3 wrote instead. It includes discardedFlag.
	discardedWithoutNumber = math.MaxInt64
)

// readStamp opens or creates s.stamp. A new one reads as zeros.
func (s *Store) readStamp() (stamp [stampBytes]byte, err error) {
	if err := s.fs.MkdirAll(s.directory, 0o700); err != nil {
		return stamp, err
	}
	if s.stamp, err = s.fs.OpenReadWrite(s.fs.PathJoin(s.directory, stampFileName), vfs.WriteCategoryUnspecified); err != nil {
		return stamp, err
	}
	if _, err := s.stamp.ReadAt(stamp[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return stamp, err
	}
	return stamp, nil
}

// peekStamp returns the bytes of the stamp in directory that are readable, and zeros for the others.
func peekStamp(fs vfs.FS, directory string) (stamp [stampBytes]byte) {
	if file, err := fs.Open(fs.PathJoin(directory, stampFileName)); err == nil {
		_, _ = file.ReadAt(stamp[:], 0)
		_ = file.Close()
	}
	return stamp
}

// openStamp fails unless the files belong with checkpointNumber. Recovery would otherwise zero live values.
func (s *Store) openStamp(checkpointNumber uint64) error {
	stamp, err := s.readStamp()
	if err == nil {
		err = compareStamp(stamp, checkpointNumber)
	}
	if err != nil {
		return err
	}
	if getFinishedNumber(stamp)&discardedFlag != 0 {
		return ErrDiscarded
	}
	return errors.Join(s.writeStamp(checkpointNumber), filesync.SyncDirectory(s.fs, s.fs.PathDir(s.directory)))
}

// CheckStamp fails unless the closed Store in directory belongs with the rows of checkpointNumber. It changes no file.
// A missing stamp gives fs.ErrNotExist.
func CheckStamp(fs vfs.FS, directory string, checkpointNumber uint64) error {
	file, err := fs.Open(fs.PathJoin(directory, stampFileName))
	if err != nil {
		return errors.Join(err, compareStamp([stampBytes]byte{}, checkpointNumber))
	}
	var stamp [stampBytes]byte
	if _, err = file.ReadAt(stamp[:], 0); err == nil || errors.Is(err, io.EOF) {
		err = compareStamp(stamp, checkpointNumber)
	}
	return errors.Join(err, file.Close())
}

func getFinishedNumber(stamp [stampBytes]byte) uint64 { return binary.BigEndian.Uint64(stamp[8:]) }

func compareStamp(stamp [stampBytes]byte, checkpointNumber uint64) error {
	versionCopy, version, finished := binary.BigEndian.Uint32(stamp[:]), binary.BigEndian.Uint32(stamp[4:]), getFinishedNumber(stamp)
	// Another release writes one small number, once or twice. Anything else is damage.
	if (versionCopy == version || versionCopy == 0) && version > storeFormatVersion && version <= math.MaxUint8 {
		return fmt.Errorf("%w: format version is \"%d\", expected \"%d\"", lsm.ErrFormatVersion, version, storeFormatVersion)
	}
	if finished == discardedWithoutNumber {
		return nil
	}
	if finished &^= discardedFlag; finished != checkpointNumber && (finished+1 != checkpointNumber || version == 0) {
		return fmt.Errorf("personal store is at checkpoint %d, but the rows are at checkpoint %d", finished, checkpointNumber)
	}
	return nil
}

func (s *Store) writeStamp(checkpointNumber uint64) error {
	stamp := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, storeFormatVersion<<32|storeFormatVersion), checkpointNumber)
	if _, err := s.stamp.WriteAt(stamp, 0); err != nil {
		return err
	}
	return s.stamp.SyncData()
}
