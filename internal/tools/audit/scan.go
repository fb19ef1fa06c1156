// Package audit searches files for canaries: known values that must, or must not, be stored there.
//
// Every file is searched as it is. That covers log segments, the personal store, backups, text logs and link
// captures, none of which compresses or splits a value. Pebble's tables and manifests do, and are also
// decoded. Encrypted personal files are also decrypted, with the keys in the scanned files and those of running nodes,
// and so are backups, with their key stores.
// Files are found by listing directories, so obsolete, unfinished and set-aside ones count too.
package audit

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	chunkBytes = 1 << 20
	// maxPassCount bounds the passes over the directories of a running node.
	maxPassCount = 4
)

// Result is the outcome of a Scan.
type Result struct {
	// Paths is parallel to the canaries. Each element lists the files that hold one.
	Paths     [][]string
	FileCount int
	ByteCount int64
	// These divide the encrypted files. Only the first kind has been searched in plain form.
	DecryptedFileCount, DestroyedKeyFileCount int
	MissingKeyPaths                           []string
}

type scanner struct {
	Result
	matcher    *matcher
	boundaries partBoundaries
	// isVisited holds the files that were searched, and the directories of the current pass, by real path.
	isVisited       map[string]bool
	directories     []string
	hasVanishedFile bool
	keyRing         keyRing
	queuedFiles     []encryptedFile
}

// Scan searches the files at or below roots for each of canaries. The nodes may be running. It fails if a
// file cannot be read, decoded or decrypted, since finding nothing would then prove nothing.
func Scan(roots, canaries []string) (Result, error) {
	m, err := newMatcher(canaries)
	if err != nil {
		return Result{}, err
	}
	for _, root := range roots {
		if _, err := os.Stat(root); err != nil {
			return Result{}, err
		}
	}
	s := &scanner{Result: Result{Paths: make([][]string, len(canaries))}, matcher: m, isVisited: map[string]bool{}, keyRing: newKeyRing()}
	s.boundaries = partBoundaries{edgeBytes: m.getMaxLength(), before: map[string][]partEdge{}, after: map[string][]partEdge{}}
	// The contents of a file that vanishes may have moved to one that the pass did not list.
	for pass := 0; pass == 0 || s.hasVanishedFile && pass < maxPassCount; pass++ {
		for _, directory := range s.directories {
			delete(s.isVisited, directory)
		}
		s.hasVanishedFile, s.directories = false, nil
		for _, root := range roots {
			err = errors.Join(err, s.scanPath(root))
		}
		err = errors.Join(err, s.searchQueuedFiles())
	}
	s.boundaries.visitAll(s.searchData)
	return s.Result, errors.Join(err, s.checkMissingKeys())
}

// scanPath follows symbolic links, with which an operator may have put a directory on another disk.
func (s *scanner) scanPath(path string) (err error) {
	defer func() {
		if errors.Is(err, fs.ErrNotExist) {
			s.hasVanishedFile, err = true, nil
		}
	}()
	realPath, err := filepath.EvalSymlinks(path)
	if _, linkErr := os.Readlink(path); errors.Is(err, fs.ErrNotExist) && linkErr == nil {
		return fmt.Errorf("%s is a symbolic link whose target is missing", path)
	}
	if err != nil || s.isVisited[realPath] {
		return err
	}
	s.isVisited[realPath] = true
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case info.Mode().IsRegular():
		return s.scanFile(path)
	case !info.IsDir():
		return nil
	}
	s.directories = append(s.directories, realPath)
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		err = errors.Join(err, s.scanPath(filepath.Join(path, entry.Name())))
	}
	return err
}

// searchData adds path to the result of each canary in data.
func (s *scanner) searchData(path string, data []byte) {
	s.matcher.findAll(data, func(index int) {
		if !slices.Contains(s.Paths[index], path) {
			s.Paths[index] = append(s.Paths[index], path)
		}
	})
}

func (s *scanner) scanFile(path string) error {
	search := func(data []byte) { s.searchData(path, data) }
	searchEntry := func(key, value []byte) {
		search(key)
		s.boundaries.addEntry(path, key, value)
	}
	var err error
	switch name := filepath.Base(path); {
	case strings.HasSuffix(name, ".sst"):
		err = s.searchEncodedFile(path, func(data []byte, visit func([]byte)) error { return visitTable(data, visit, searchEntry) }, search)
	case strings.HasPrefix(name, "MANIFEST-"):
		err = s.searchEncodedFile(path, visitManifest, search)
	default:
		err = s.searchPlainFile(path, search)
	}
	if s.FileCount++; err != nil {
		return err
	}
	return s.classifyFile(path)
}

func (s *scanner) searchEncodedFile(path string, decode func(data []byte, visit func([]byte)) error, search func([]byte)) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	s.ByteCount += int64(len(data))
	search(data)
	if err := decode(data, search); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

func (s *scanner) searchPlainFile(path string, search func([]byte)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	// Chunks overlap, so that a match may span two.
	chunk := make([]byte, chunkBytes+s.matcher.getMaxLength())
	for offset := int64(0); ; offset += chunkBytes {
		count, err := file.ReadAt(chunk, offset)
		if search(chunk[:count]); errors.Is(err, io.EOF) {
			s.ByteCount += offset + int64(count)
			return nil
		} else if err != nil {
			return err
		}
	}
}

// ListFilesWith returns the files at or below root that hold canary.
func ListFilesWith(root, canary string) ([]string, error) {
	result, err := Scan([]string{root}, []string{canary})
	return slices.Concat(result.Paths...), err
}
