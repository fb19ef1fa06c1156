package devtest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// BuildExecutable returns the path of the domicile binary, which it builds once for each test process.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildExecutableOnce()
	require.NoError(t, err)
	return path
}

// BuildRaceExecutable is BuildExecutable with the race detector.
func BuildRaceExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildRaceExecutableOnce()
	require.NoError(t, err)
	return path
}

// BuildNextExecutable is BuildExecutable for the stand-in of the next release: see package nextrelease.
func BuildNextExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildNextExecutableOnce()
	require.NoError(t, err)
	return path
}

// BuildReleaseExecutable is BuildExecutable for the source of commit, which the repository's history must have.
func BuildReleaseExecutable(t testing.TB, commit string) string {
	t.Helper()
	buildOnce, _ := releaseBuilds.LoadOrStore(commit, sync.OnceValues(func() (string, error) { return buildRelease(commit) }))
	path, err := buildOnce.(func() (string, error))()
	require.NoError(t, err)
	return path
}

// GetReleaseSource returns the directory with the source from which BuildReleaseExecutable builds commit.
func GetReleaseSource(t testing.TB, commit string) string {
	t.Helper()
	return BuildReleaseExecutable(t, commit) + sourceSuffix
}

const sourceSuffix = "-source"

func buildRelease(commit string) (string, error) {
	directory, err := createProcessDirectoryOnce()
	if err != nil {
		return "", err
	}
	name := "domicile-" + commit
	source := filepath.Join(directory, name+sourceSuffix)
	command := exec.Command("bash", "-ec", `set -o pipefail; mkdir "$2"; git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2"`, "bash", commit, source)
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("extract commit %s, which a shallow clone lacks: %w\n%s", commit, err, output)
	}
	return runBuild(name, []string{"build", "-C", source}, "./cmd/domicile")
}

var (
	// releaseBuilds maps a commit to the function that builds it once.
	releaseBuilds           sync.Map
	buildNextExecutableOnce = sync.OnceValues(func() (string, error) {
		return runBuild("domicile-next", []string{"run", "./internal/test/nextrelease"})
	})
	buildExecutableOnce     = sync.OnceValues(func() (string, error) { return buildExecutable("domicile") })
	buildRaceExecutableOnce = sync.OnceValues(func() (string, error) { return buildExecutable("domicile-race", "-race") })
)

func buildExecutable(name string, flags ...string) (string, error) {
	return runBuild(name, append([]string{"build"}, flags...), "./cmd/domicile")
}

// runBuild runs the go command with verb, the flags that write the executable name, and packages.
func runBuild(name string, verb []string, packages ...string) (string, error) {
	directory, err := createProcessDirectoryOnce()
	if err != nil {
		return "", err
	}
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	moduleRoot := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	declareSourceDependencies(moduleRoot)
	path := filepath.Join(directory, name)
	command := exec.Command("go", slices.Concat(verb, []string{"-buildvcs=false", "-o", path}, packages)...)
	command.Dir = moduleRoot
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return path, nil
}

// declareSourceDependencies lists the binary's source directories. 'go test' invalidates a cached
// result when an entry changes in a directory that the test opened; otherwise it would report a
// cached pass for a binary that has changed.
func declareSourceDependencies(moduleRoot string) {
	_, _ = os.Stat(filepath.Join(moduleRoot, "go.mod"))
	for _, name := range []string{"cmd", "internal"} {
		_ = filepath.WalkDir(filepath.Join(moduleRoot, name), func(string, fs.DirEntry, error) error { return nil })
	}
}

// createProcessDirectoryOnce returns a temporary directory that is deleted when the test process exits,
// even by a panic or SIGKILL: a child process waits for the end of a pipe and then deletes it.
var createProcessDirectoryOnce = sync.OnceValues(func() (string, error) {
	directory, err := os.MkdirTemp("", "domicile-test-")
	if err != nil {
		return "", err
	}
	// The write end stays open until this process exits. As a bare descriptor, it has no finalizer.
	var pipe [2]int
	if err := syscall.Pipe2(pipe[:], syscall.O_CLOEXEC); err != nil {
		return "", err
	}
	reader := os.NewFile(uintptr(pipe[0]), "pipe")
	defer func() { _ = reader.Close() }()
	// The second attempt covers nodes that created files while they were being killed.
	remover := exec.Command("sh", "-c", `read -r line; rm -rf "$1" || { sleep 1; rm -rf "$1"; }`, "sh", directory)
	remover.Stdin = reader
	remover.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return directory, remover.Start()
})
