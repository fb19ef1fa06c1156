package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// directory is the public or the personal files of all segments.
type directory struct {
	fs   vfs.FS
	path string
	// zeros is the unit in which files grow. Writing it ahead of the data means that most syncs change
	// neither the size nor the extents of the file (journal/write-ahead-log.md).
	zeros []byte

	// The running Job owns writer and allocatedBytes.
	writer         vfs.File
	allocatedBytes int

	// The state machine owns reader, which is the file that it read last.
	reader        vfs.File
	readerSegment uint32
}

func (d *directory) getSegmentPath(segment uint32) string {
	return d.fs.PathJoin(d.path, formatSegmentName(segment))
}

// create makes the directory and its ancestors durable.
func (d *directory) create() error {
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	for path := d.path; ; path = d.fs.PathDir(path) {
		// An ancestor that this process cannot read is not one that it created.
		if err := filesync.SyncDirectory(d.fs, path); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
		if d.fs.PathDir(path) == path {
			return nil
		}
	}
}

// listSegments returns the numbers of the directory's files in ascending order.
func (d *directory) listSegments() ([]uint32, error) {
	names, err := d.fs.List(d.path)
	var numbers []uint32
	for _, name := range names {
		if number, isSegment := parseSegmentName(name); isSegment {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// writeAndSync makes data durable at offset. Offset 0 creates the file, which must not exist.
func (d *directory) writeAndSync(segment uint32, offset int, data []byte) error {
	if offset == 0 {
		writer, err := d.fs.OpenReadWrite(d.getSegmentPath(segment), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		d.writer, d.allocatedBytes = writer, 0
	}
	if _, err := d.writer.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	// A large write would use up the zeros at once, and so would pay for them without any gain.
	if end := offset + len(data); end > d.allocatedBytes && len(data) < len(d.zeros)/4 {
		if _, err := d.writer.WriteAt(d.zeros, int64(end)); err != nil {
			return err
		}
		d.allocatedBytes = end + len(d.zeros)
	}
	if err := d.writer.SyncData(); err != nil || offset > 0 {
		return err
	}
	return filesync.SyncDirectory(d.fs, d.path)
}

// rewriteSegment is filesync.RewriteFile for a file that an earlier process wrote, if it exists.
func (d *directory) rewriteSegment(segment uint32) error {
	err := filesync.RewriteFile(d.fs, d.getSegmentPath(segment))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *directory) removeSegments(segments []uint32) error {
	if len(segments) == 0 {
		return nil
	}
	for _, segment := range segments {
		if err := d.fs.Remove(d.getSegmentPath(segment)); err != nil {
			return err
		}
	}
	return filesync.SyncDirectory(d.fs, d.path)
}

func (d *directory) openReader(segment uint32) error {
	if d.reader != nil && d.readerSegment == segment {
		return nil
	}
	if err := closeFile(&d.reader); err != nil {
		return err
	}
	reader, err := d.fs.Open(d.getSegmentPath(segment))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("file %s is missing: %w", d.getSegmentPath(segment), ErrCorrupt)
	} else if err != nil {
		return err
	}
	d.reader, d.readerSegment = reader, segment
	return nil
}

// readAt fills buffer. A file that is missing or too short gives ErrCorrupt.
func (d *directory) readAt(segment uint32, offset int, buffer []byte) error {
	if len(buffer) == 0 {
		return nil
	}
	if err := d.openReader(segment); err != nil {
		return err
	}
	_, err := d.reader.ReadAt(buffer, int64(offset))
	if errors.Is(err, io.EOF) {
		return d.newCorruptionError(segment, offset)
	}
	return err
}

func (d *directory) readSegment(segment uint32) ([]byte, error) {
	if err := d.openReader(segment); err != nil {
		return nil, err
	}
	info, err := d.reader.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	return data, d.readAt(segment, 0, data)
}

// readFrame returns the verified payload of the frame at offset.
func (d *directory) readFrame(segment uint32, offset int, isPlain bool) ([]byte, error) {
	header, seed := make([]byte, frameHeaderBytes), computeFrameSeed(segment, isPlain)
	if err := d.readAt(segment, offset, header); err != nil {
		return nil, err
	}
	if payloadBytes, isValid := parseFrameHeader(header, seed, offset); isValid {
		frame := make([]byte, frameHeaderBytes+payloadBytes)
		if err := d.readAt(segment, offset, frame); err != nil {
			return nil, err
		}
		if payload, isValid := parseFrame(frame, seed, offset); isValid {
			return payload, nil
		}
	}
	return nil, d.newCorruptionError(segment, offset)
}

func (d *directory) newCorruptionError(segment uint32, offset int) error {
	return fmt.Errorf("file %s is invalid at offset %d: %w", d.getSegmentPath(segment), offset, ErrCorrupt)
}

// closeFiles must not be called while a Job is writing.
func (d *directory) closeFiles() error {
	return errors.Join(closeFile(&d.writer), closeFile(&d.reader))
}

func closeFile(file *vfs.File) error {
	if *file == nil {
		return nil
	}
	err := (*file).Close()
	*file = nil
	return err
}
