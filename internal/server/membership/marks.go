package membership

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
)

const (
	// sharedMemoryDirectory is the same for a systemd service and for a shell, unlike /run and /tmp. A node that
	// had two locations could leave a mark in one that later matches an old disk.
	sharedMemoryDirectory = "/dev/shm"
	bootIDPath            = "/proc/sys/kernel/random/boot_id"
	// tmpfsMagic is unix.TMPFS_MAGIC, which only Linux defines.
	tmpfsMagic = 0x01021994
)

// getMarkDirectory does not depend on the data directory, since a node may be pointed at a copy of that.
// The address separates the clusters on one machine.
func getMarkDirectory(node config.Node) string {
	identity := filesync.FormatChecksum(fmt.Appendln(nil, os.Geteuid(), node.Name, node.PeerAddress))
	return filepath.Join(sharedMemoryDirectory, "domicile-"+identity)
}

// PrepareMarkPath returns raftlog.Options.MarkPath for a virtual node of node, and creates its directory.
// It fails unless that directory is in memory, and private to the user of this process.
func PrepareMarkPath(node config.Node, virtualNode txn.NodeID) (string, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return "", err
	}
	directory := getMarkDirectory(node)
	err = os.Mkdir(directory, 0o700)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	var entry unix.Stat_t
	var fileSystem unix.Statfs_t
	err = errors.Join(unix.Lstat(directory, &entry), unix.Statfs(directory, &fileSystem))
	switch {
	case err != nil:
		return "", fmt.Errorf("inspect %s: %w", directory, err)
	case entry.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR || int(entry.Uid) != os.Geteuid():
		return "", fmt.Errorf("%s has mode %o and owner %d, expected a directory with mode 700 and owner %d", directory, entry.Mode, entry.Uid, os.Geteuid())
	case fileSystem.Type != tmpfsMagic:
		return "", fmt.Errorf("%s is on a file system of type %#x, expected tmpfs", directory, fileSystem.Type)
	}
	return filepath.Join(directory, fmt.Sprintf("%s-%d", strings.TrimSpace(string(bootID)), virtualNode)), nil
}

// RemoveMarks deletes the marks of all virtual nodes of node. That is safe at any time.
func RemoveMarks(node config.Node) error { return os.RemoveAll(getMarkDirectory(node)) }
