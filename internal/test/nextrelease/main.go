// Command nextrelease builds a stand-in for the next release: this source with the changes of edits.go. Tests of rolling
// upgrades run it beside this release. In the repository's root:
//
//	go run ./internal/test/nextrelease -o bin/domicile-next
//
// Its arguments are passed to 'go build'.
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

func main() {
	if err := buildExecutable(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "nextrelease:", err)
		os.Exit(1)
	}
}

func buildExecutable(flags []string) error {
	sources, err := applyEdits(".")
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "nextrelease-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory) //nolint:errcheck // it is temporary
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(directory, strconv.Itoa(len(replacements))+".go")
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	if err := os.WriteFile(overlayPath, overlay, 0o600); err != nil {
		return err
	}
	command := exec.Command("go", slices.Concat([]string{"build", "-overlay", overlayPath}, flags, []string{"./cmd/domicile"})...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

// applyEdits returns the edited source of each file of the module in root that has edits, by path.
func applyEdits(root string) (map[string]string, error) {
	sources := map[string]string{}
	for name, fileEdits := range edits {
		path := filepath.Join(root, "internal", name)
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		source := string(content)
		for _, e := range fileEdits {
			if count := strings.Count(source, e.anchor); count != 1 {
				return nil, fmt.Errorf("%s has %q %d times, expected once: update internal/test/nextrelease/edits.go", path, e.anchor, count)
			}
			source = strings.Replace(source, e.anchor, strings.ReplaceAll(e.replacement, "$0", e.anchor), 1)
		}
		sources[path] = source
	}
	return sources, nil
}
