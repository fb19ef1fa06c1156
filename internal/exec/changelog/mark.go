package changelog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// formatVersion covers the file markFileName and the segments.
	formatVersion = 1
	// markFileName lists the marks of the durable checkpoint, and those of the one that is being written.
	markFileName = "marks"
)

// mark is the state of a homeLog at a checkpoint. A checkpoint from another node has no marks, so its logs start empty.
type mark struct {
	checkpointHash uint64
	home           txn.Home
	directoryName  string
	// end is the last segment, without blockCount. It has length 0 if there is none.
	end            segment
	floor, through txn.Seal
	ownerships     []ownership
}

func hashCheckpoint(state []byte) uint64 { return xxhash.Sum64(state) }

func (l *homeLog) buildMark(home txn.Home) *mark {
	m := &mark{home: home, directoryName: filepath.Base(l.directory), floor: l.floor, through: l.through, ownerships: l.ownerships}
	if len(l.segments) > 0 {
		m.end = l.segments[len(l.segments)-1]
	}
	return m
}

func writeMarks(directory string, marks []*mark) error {
	w := codec.Writer{formatVersion}
	codec.PutList(&w, marks, func(m *mark, w *codec.Writer) {
		w.PutFixed64(m.checkpointHash)
		w.PutByte(byte(m.home))
		w.PutString(m.directoryName)
		w.PutUint(m.end.number)
		w.PutInt(m.end.length)
		m.floor.Encode(w)
		m.through.Encode(w)
		codec.PutList(w, m.ownerships, func(o ownership, w *codec.Writer) {
			o.after.Encode(w)
			o.buckets.Encode(w)
		})
	})
	return filesync.WriteChecksummedFile(filepath.Join(directory, markFileName), w)
}

func readMarks(directory string) ([]*mark, error) {
	data, err := filesync.ReadChecksummedFile(filepath.Join(directory, markFileName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	r := codec.NewReader(data)
	if version := r.GetByte(); version != formatVersion {
		return nil, fmt.Errorf("the change log has format version %d, and this release reads version %d", version, formatVersion)
	}
	marks := codec.GetList(&r, func(r *codec.Reader) *mark {
		return &mark{
			checkpointHash: r.GetFixed64(), home: txn.Home(r.GetByte()), directoryName: r.GetString(), end: segment{number: r.GetUint(), length: r.GetInt()},
			floor: txn.DecodeSeal(r), through: txn.DecodeSeal(r),
			ownerships: codec.GetList(r, func(r *codec.Reader) ownership { return ownership{txn.DecodeSeal(r), placement.DecodeBucketSet(r)} }),
		}
	})
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return marks, nil
}

// restoreMark truncates the files of l, which is new, to m, and loads their index.
func (l *homeLog) restoreMark(m *mark) error {
	l.floor, l.through, l.ownerships = m.floor, m.through, m.ownerships
	if m.end.length == 0 {
		return os.RemoveAll(l.directory)
	}
	if err := os.Truncate(buildSegmentPath(l.directory, m.end.number), m.end.length); err != nil {
		return err
	}
	entries, err := os.ReadDir(l.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		number, err := strconv.ParseUint(entry.Name(), 10, 64)
		if err == nil && number > m.end.number {
			err = os.Remove(buildSegmentPath(l.directory, number))
		} else if err == nil {
			err = l.loadSegment(number)
		}
		if err != nil {
			return fmt.Errorf("segment %s: %w", entry.Name(), err)
		}
	}
	l.floor, l.maxSeal = txn.MaxSeal(l.floor, l.blocks[0].earlierMax), l.blocks[len(l.blocks)-1].getMaxSeal()
	l.valueFloor = l.maxSeal
	l.firstUnsyncedNumber, l.markedSegmentNumber, l.newestMarkedNumber = m.end.number, m.end.number, m.end.number
	return nil
}

func (l *homeLog) loadSegment(number uint64) (err error) {
	file, err := os.Open(buildSegmentPath(l.directory, number))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	loaded := segment{number: number}
	for loaded.blockCount == 0 || loaded.length != info.Size() {
		b, err := readHeader(file, loaded.length, info.Size())
		if err != nil {
			return err
		}
		if len(l.blocks) > 0 && b.number != l.getNextBlockNumber() {
			return fmt.Errorf("block has number %d, expected %d: %w", b.number, l.getNextBlockNumber(), codec.ErrCorrupt)
		}
		b.segmentNumber, loaded.length, loaded.blockCount = number, b.offset+int64(b.length), loaded.blockCount+1
		l.blocks = append(l.blocks, b)
	}
	l.segments = append(l.segments, loaded)
	return nil
}
