package devcluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// The entries of a cluster's directory.
const (
	settingsFileName     = "settings.json"
	manifestFileName     = "cluster.json"
	configFileName       = "config.json"
	processesFileName    = "processes.json"
	dataDirectoryName    = "data"
	logDirectoryName     = "logs"
	captureDirectoryName = "capture"
)

const (
	logTailLineCount = 30
	logTailMaxBytes  = 16 << 10
	// A Go crash report can be far longer than the tail, and its cause is at the top.
	crashSearchBytes = 1 << 20
)

// ErrNoCluster reports a directory in which no cluster was ever created.
var ErrNoCluster = errors.New("no cluster")

func readClusterFile(directory, name string, value any) error {
	path := filepath.Join(directory, name)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w in %s: create one with 'domicile dev up --dir %s'", ErrNoCluster, directory, directory)
	}
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

// writeClusterFile replaces a file atomically, unless it has that content already. The caller holds
// the directory's lock.
func writeClusterFile(directory, name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	data = append(data, '\n')
	path := filepath.Join(directory, name)
	if current, err := os.ReadFile(path); err == nil && bytes.Equal(current, data) {
		return nil
	}
	return filesync.ReplaceFile(path, data, 0o644)
}

// lockDirectory waits for an exclusive lock, which serializes commands across processes.
func lockDirectory(directory string) (unlock func(), err error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory, err), file.Close())
	}
	return func() { _ = file.Close() }, nil
}

// ReadLogTail returns the last lines of a log file for use in a report, or the reason why it cannot.
// If the log ends in a Go crash report, it returns the first lines of that report instead.
func ReadLogTail(path string) string {
	data, err := readFileEnd(path, crashSearchBytes)
	if err != nil {
		return fmt.Sprintf("(%v)", err)
	}
	text := "\n" + strings.TrimRight(string(data), "\n")
	text = text[max(strings.LastIndex(text, "\n"+launchMarker), 0):]
	if start := max(strings.LastIndex(text, "\npanic: "), strings.LastIndex(text, "\nfatal error: ")); start >= 0 {
		lines := strings.Split(text[start+1:min(len(text), start+logTailMaxBytes)], "\n")
		return strings.Join(lines[:min(len(lines), logTailLineCount)], "\n")
	}
	lines := strings.Split(text[max(len(text)-logTailMaxBytes, 1):], "\n")
	return strings.Join(lines[max(len(lines)-logTailLineCount, 0):], "\n")
}

func readFileEnd(path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, max(info.Size()-maxBytes, 0), maxBytes))
}
