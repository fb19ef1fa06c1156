// Package raftlog runs the Raft groups of one node over one group-committed write-ahead log.
//
// A Store holds the logs of all groups, and a Group drives etcd Raft over one of them. Both are
// deterministic state machines for use by one goroutine. The owner takes one Job at a time from the
// Store, performs it anywhere, and reports its completion; a Group releases votes and
// acknowledgements only after that.
//
// # Files
//
// Segment N is the file log/N.log and, if any of its entries has a personal section, the file
// personal-log/N.log. Each file is a file header followed by frames and then zeros. A Job writes one
// public frame, plus one personal frame for each personal section, and syncs them before the next
// Job starts. So only the last Job can be incomplete after a crash, none of it was acknowledged, and
// recovery discards it as a whole.
//
// The first public frame of a segment is a checkpoint. It holds the snapshot of every group and lists
// the older segments that are still needed, with their valid lengths. Other files are obsolete. So is a
// personal file whose entries have all been purged, even while its public file is needed.
package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The subdirectories of Config.Directory.
const (
	PublicDirectory   = "log"
	PersonalDirectory = "personal-log"
)

const (
	fileMagic = "DMCLOG"
	// A new file has the active cluster version.
	maxFormatVersion = byte(clusterversion.Max)
	minFormatVersion = 2
	fileHeaderBytes  = 8
	// A frame header is the payload's length, the payload's checksum and the header's checksum.
	frameHeaderBytes = 12
)

// ErrCorrupt reports damage that a crash cannot explain.
var ErrCorrupt = errors.New("corrupt write-ahead log")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func formatSegmentName(number uint32) string { return fmt.Sprintf("%010d.log", number) }

func parseSegmentName(name string) (number uint32, isSegment bool) {
	_, err := fmt.Sscanf(name, "%d.log", &number)
	return number, err == nil && name == formatSegmentName(number)
}

func appendFileHeader(buffer []byte) []byte {
	version := byte(clusterversion.GetActive())
	return append(append(buffer, fileMagic...), version, version)
}

// checkFileVersion refuses a file of an unsupported format version. A torn header passes, and so does one in which
// one of the two copies of the version is damaged.
func checkFileVersion(data []byte) error {
	if len(data) < fileHeaderBytes || string(data[:len(fileMagic)]) != fileMagic {
		return nil
	}
	isSupported := func(version byte) bool { return minFormatVersion <= version && version <= maxFormatVersion }
	if version := data[len(fileMagic)]; !isSupported(version) && !isSupported(data[len(fileMagic)+1]) {
		return fmt.Errorf("log format version %d, expected %d to %d", version, minFormatVersion, maxFormatVersion)
	}
	return nil
}

// computeHeaderChecksum covers the frame's address, so a frame is valid only where it was written.
func computeHeaderChecksum(header []byte, segment uint32, offset int) uint32 {
	return crc32.Update(segment^uint32(offset)*0x9e3779b1, checksumTable, header[:8])
}

// finishFrame fills in the header at the start of frame, which will be written at offset.
func finishFrame(frame []byte, segment uint32, offset int) {
	payload := frame[frameHeaderBytes:]
	binary.BigEndian.PutUint32(frame, uint32(len(payload)))
	binary.BigEndian.PutUint32(frame[4:], computeChecksum(payload))
	binary.BigEndian.PutUint32(frame[8:], computeHeaderChecksum(frame, segment, offset))
}

// parseFrameHeader returns the payload length of the frame that starts data. No payload is empty.
func parseFrameHeader(data []byte, segment uint32, offset int) (payloadBytes int, isValid bool) {
	if len(data) < frameHeaderBytes {
		return 0, false
	}
	payloadBytes = int(binary.BigEndian.Uint32(data))
	return payloadBytes, payloadBytes > 0 && binary.BigEndian.Uint32(data[8:]) == computeHeaderChecksum(data, segment, offset)
}

// parseFrame returns the payload of the frame that starts data, which was read from offset.
func parseFrame(data []byte, segment uint32, offset int) (payload []byte, isValid bool) {
	payloadBytes, isValid := parseFrameHeader(data, segment, offset)
	if !isValid || payloadBytes > len(data)-frameHeaderBytes {
		return nil, false
	}
	payload = data[frameHeaderBytes:][:payloadBytes]
	return payload, binary.BigEndian.Uint32(data[4:]) == computeChecksum(payload)
}

// hardState is the part of a group's Raft state that is not in its entries.
type hardState struct {
	term, vote, commit uint64
	// hasLostData is set from the evidence of a loss until the replica has caught up.
	hasLostData bool
}

// Snapshot stands for a group's entries through Index. Data must be small and public.
type Snapshot struct {
	Index, Term uint64
	Data        []byte
	// Attachment is public too. It may be large, and is written to disk only when it changes.
	Attachment []byte
}

func (s Snapshot) encode(w *codec.Writer) {
	w.PutUint(s.Index)
	w.PutUint(s.Term)
	w.PutBytes(s.Data)
	w.PutBytes(s.Attachment)
}

func decodeSnapshot(r *codec.Reader) Snapshot {
	snapshot := decodeVersion2Snapshot(r)
	snapshot.Attachment = append([]byte(nil), r.GetBytes()...)
	return snapshot
}

func decodeVersion2Snapshot(r *codec.Reader) Snapshot {
	return Snapshot{Index: r.GetUint(), Term: r.GetUint(), Data: append([]byte(nil), r.GetBytes()...)}
}

// segmentExtent is the valid prefix of a segment's public file.
type segmentExtent struct {
	number uint32
	length int
}

// checkpoint starts the payload of a segment's first public frame.
type checkpoint struct {
	node txn.NodeID
	// discardedSegment is Store.discardedSegment.
	discardedSegment uint32
	segments         []segmentExtent
	snapshots        []groupSnapshot
}

type groupSnapshot struct {
	group    GroupID
	snapshot Snapshot
	// purgedIndex is the entry through which personal sections may have been deleted.
	purgedIndex uint64
	// firstSegment is the segment of the group's last relocation. Its updates in earlier ones are void.
	firstSegment uint32
	// attachmentSegment is the segment whose checkpoint holds the snapshot's attachment, or 0 if there is none.
	attachmentSegment uint32
}

// version3Marker starts a checkpoint, where one of version 2 has its node. No checksum covers the version in the file header.
const version3Marker = 0

func (c *checkpoint) encode(w *codec.Writer) {
	w.PutUint(version3Marker)
	w.PutUint(uint64(c.node))
	w.PutUint(uint64(c.discardedSegment))
	codec.PutList(w, c.segments, func(extent segmentExtent, w *codec.Writer) {
		w.PutUint(uint64(extent.number))
		w.PutUint(uint64(extent.length))
	})
	codec.PutList(w, c.snapshots, func(item groupSnapshot, w *codec.Writer) {
		w.PutUint(uint64(item.group))
		item.snapshot.encode(w)
		w.PutUint(item.purgedIndex)
		w.PutUint(uint64(item.firstSegment))
		w.PutUint(uint64(item.attachmentSegment))
	})
}

func decodeCheckpoint(r *codec.Reader) checkpoint {
	node, discardedSegment, decodeItem := r.GetUint(), uint64(0), decodeVersion2GroupSnapshot
	if node == version3Marker {
		node, discardedSegment, decodeItem = r.GetUint(), r.GetUint(), decodeGroupSnapshot
	}
	return checkpoint{
		node: txn.NodeID(node), discardedSegment: uint32(discardedSegment),
		segments: codec.GetList(r, func(r *codec.Reader) segmentExtent {
			return segmentExtent{number: uint32(r.GetUint()), length: int(r.GetUint())}
		}),
		snapshots: codec.GetList(r, decodeItem),
	}
}

func decodeGroupSnapshot(r *codec.Reader) groupSnapshot {
	return groupSnapshot{
		group: GroupID(r.GetUint()), snapshot: decodeSnapshot(r), purgedIndex: r.GetUint(), firstSegment: uint32(r.GetUint()),
		attachmentSegment: uint32(r.GetUint()),
	}
}

func decodeVersion2GroupSnapshot(r *codec.Reader) groupSnapshot {
	return groupSnapshot{group: GroupID(r.GetUint()), snapshot: decodeVersion2Snapshot(r), purgedIndex: r.GetUint(), firstSegment: uint32(r.GetUint())}
}

// groupUpdate replaces a group's hard state, and its entries from firstIndex on. Updates fill the
// rest of a public frame's payload. Job.appendUpdate encodes them.
type groupUpdate struct {
	group      GroupID
	state      hardState
	firstIndex uint64
	records    []entryRecord
}

// publicFrame is a decoded frame of a public file.
type publicFrame struct {
	// checkpoint is set only in the first frame.
	checkpoint checkpoint
	promises   []promiseRecord
	updates    []groupUpdate
	// offset and endOffset delimit the frame in its file.
	offset, endOffset int
}

func decodePublicFrame(payload []byte, segment uint32, offset int) (publicFrame, error) {
	frame := publicFrame{offset: offset, endOffset: offset + frameHeaderBytes + len(payload)}
	r := codec.NewReader(payload)
	if offset == fileHeaderBytes {
		frame.checkpoint = decodeCheckpoint(&r)
	}
	frame.promises = codec.GetList(&r, decodePromiseRecord)
	for len(r.GetRemaining()) > 0 {
		frame.updates = append(frame.updates, groupUpdate{
			group:      GroupID(r.GetUint()),
			state:      hardState{term: r.GetUint(), vote: r.GetUint(), commit: r.GetUint(), hasLostData: r.GetBool()},
			firstIndex: r.GetUint(),
			records: codec.GetList(&r, func(r *codec.Reader) entryRecord {
				record := entryRecord{segment: segment, term: r.GetUint(), personalOffset: uint32(r.GetUint())}
				public := r.GetBytes()
				record.setPublicExtent(public, frame.endOffset-len(r.GetRemaining()))
				return record
			}),
		})
	}
	return frame, r.Err()
}
