package raftlog

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filesync"
)

// The mark is a file in memory that outlives the process but not the machine's boot, so no restore of a
// disk rolls it back. It has the end of the newest durable Job before any message depends on that Job.
// Files that reach the mark therefore hold every vote and acknowledgement of the node.

const (
	// markVersion seeds the mark's checksum, so a mark of another version counts as missing.
	markVersion = 1
	// historyFileName is the file in PublicDirectory that holds mark.historyID.
	historyFileName = "HISTORY"
)

// storePosition is the end of a Job's public frame.
type storePosition struct{ segment, offset uint64 }

func (p storePosition) isBefore(other storePosition) bool {
	return cmp.Or(cmp.Compare(p.segment, other.segment), cmp.Compare(p.offset, other.offset)) < 0
}

// groupMark is the part of the mark that belongs to one replica.
type groupMark struct {
	// isProven is set while the durable log is known to hold everything that the replica has acknowledged.
	isProven bool
	// firstVoteTerm is above every term in which the replica may have forgotten its vote.
	firstVoteTerm uint64
	exclusion     exclusion
}

type mark struct {
	// historyID is replaced whenever the store opens without a matching mark. Positions are comparable only under one ID.
	historyID string
	position  storePosition
	// membershipVersion is the newest result of Options.GetMembershipVersion that a message may depend on.
	membershipVersion uint64
	// groups is parallel to Store.logs.
	groups []groupMark
	// heldExclusions is encoded only if it is not empty.
	heldExclusions []heldExclusion
}

func (m *mark) encode(w *codec.Writer) {
	w.PutString(m.historyID)
	w.PutUint(m.position.segment)
	w.PutUint(m.position.offset)
	w.PutUint(m.membershipVersion)
	codec.PutList(w, m.groups, func(group groupMark, w *codec.Writer) {
		w.PutBool(group.isProven)
		w.PutUint(group.firstVoteTerm)
		group.exclusion.encode(w)
	})
	if len(m.heldExclusions) > 0 {
		codec.PutList(w, m.heldExclusions, heldExclusion.encode)
	}
}

func decodeMark(data []byte) (decoded mark, isValid bool) {
	payload, isValid := parseFrame(data, markVersion, 0)
	r := codec.NewReader(payload)
	decoded = mark{
		historyID: r.GetString(), position: storePosition{segment: r.GetUint(), offset: r.GetUint()}, membershipVersion: r.GetUint(),
		groups: codec.GetList(&r, func(r *codec.Reader) groupMark {
			return groupMark{isProven: r.GetBool(), firstVoteTerm: r.GetUint(), exclusion: decodeExclusion(r)}
		}),
	}
	if len(r.GetRemaining()) > 0 {
		decoded.heldExclusions = codec.GetList(&r, decodeHeldExclusion)
	}
	return decoded, isValid && r.Finish() == nil
}

// markFile is the current mark of a Store, and the file that receives it.
type markFile struct {
	mark
	// file is nil if the store keeps no mark.
	file      vfs.File
	isChanged bool
	buffer    codec.Writer
	// failure is set if an outdated file remains.
	failure error
}

// readOptionalFile returns no data for a file that does not exist.
func readOptionalFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

func (s *Store) getHistoryPath() string { return s.config.FS.PathJoin(s.public.path, historyFileName) }

func (s *Store) getMembershipVersion() uint64 {
	if s.config.GetMembershipVersion == nil {
		return 0
	}
	return s.config.GetMembershipVersion()
}

// getEndPosition returns the end of the last Job that was taken or recovered.
func (s *Store) getEndPosition() storePosition {
	if len(s.segments) == 0 {
		return storePosition{}
	}
	last := s.segments[len(s.segments)-1]
	return storePosition{segment: uint64(last.number), offset: uint64(last.public.length)}
}

// loadMark adopts the mark of an earlier process if the recovered files reach it. If they end before it,
// every log has lost data. It must precede the first Job.
func (s *Store) loadMark() error {
	s.mark.groups = make([]groupMark, len(s.logs))
	if s.config.MarkPath == "" {
		return nil
	}
	data, markErr := readOptionalFile(s.config.MarkFS, s.config.MarkPath)
	historyID, historyErr := readOptionalFile(s.config.FS, s.getHistoryPath())
	stored, isValid := decodeMark(data)
	switch {
	case !isValid || stored.historyID != string(historyID) || len(stored.groups) != len(s.logs):
	case s.getEndPosition().isBefore(stored.position):
		s.config.getLogger().Warn("the log files are older than those that this machine has written since its boot",
			"last_segment", s.getEndPosition().segment, "expected_segment", stored.position.segment)
		for _, log := range s.logs {
			log.setLossMark(true)
		}
	case s.getMembershipVersion() >= stored.membershipVersion:
		s.mark.mark = stored
		s.restoreHeldExclusions()
	}
	return errors.Join(markErr, historyErr)
}

// openMark starts a new history unless loadMark has adopted one, and saves the mark. It must follow the first Job.
func (s *Store) openMark() error {
	if s.mark.historyID == "" {
		s.mark.historyID = rand.Text()
		file, err := s.config.FS.Create(s.getHistoryPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.Write([]byte(s.mark.historyID))
		err = errors.Join(err, file.Sync(), file.Close(), filesync.SyncDirectory(s.config.FS, s.public.path))
		if err != nil {
			return err
		}
	}
	if s.config.MarkPath == "" {
		return nil
	}
	file, err := s.config.MarkFS.OpenReadWrite(s.config.MarkPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return s.removeMark(err)
	}
	s.mark.file = file
	return s.saveMark()
}

// saveMark must precede every message that depends on a finished Job or on a groupMark.
func (s *Store) saveMark() error {
	m := &s.mark
	if !m.isChanged || m.file == nil {
		return m.failure
	}
	m.isChanged, m.membershipVersion = false, s.getMembershipVersion()
	m.buffer = append(m.buffer[:0], make([]byte, frameHeaderBytes)...)
	m.encode(&m.buffer)
	finishFrame(m.buffer, markVersion, 0)
	if _, err := m.file.WriteAt(m.buffer, 0); err != nil {
		m.failure = s.removeMark(err)
	}
	return m.failure
}

// removeMark continues without a mark after the failure cause. One that is no longer updated would match an old disk.
func (s *Store) removeMark(cause error) error {
	cause = errors.Join(cause, closeFile(&s.mark.file))
	err := s.config.MarkFS.Remove(s.config.MarkPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the mark %s can be neither written nor removed: %w", s.config.MarkPath, errors.Join(cause, err))
	}
	s.config.getLogger().Warn("cannot write the mark, so the next start verifies the disk as after a reboot", "error", cause)
	return nil
}
