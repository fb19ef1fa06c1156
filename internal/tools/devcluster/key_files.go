package devcluster

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/domicile-db/domicile/internal/server/keycustody"
)

// ListKeyFiles returns the paths of the key files of all virtual nodes. With them, a scan can decrypt the files of a stopped node.
func (m *Manifest) ListKeyFiles() (paths []string) {
	for _, node := range m.Nodes {
		for _, subdirectory := range []string{"", "*"} {
			// Glob fails only for a malformed pattern.
			names, _ := fs.Glob(os.DirFS(node.DataDirectory), filepath.Join(subdirectory, keycustody.FileName+"*"))
			for _, name := range names {
				// A running node may rename a temporary file before the caller opens it.
				if filepath.Ext(name) != ".tmp" {
					paths = append(paths, filepath.Join(node.DataDirectory, name))
				}
			}
		}
	}
	return paths
}
