package membership

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/server/config"
)

// ReadNodeName returns the name of the node that has written dataDirectory.
func ReadNodeName(dataDirectory string) (string, error) {
	var file directoryFile
	content, err := filesync.ReadChecksummedFile(filepath.Join(dataDirectory, directoryFileName))
	if err == nil {
		err = json.Unmarshal(content, &file)
	}
	return file.Node, err
}

// ListStoredAssignments returns the virtual nodes that have files in dataDirectory, which belongs to the named node.
// Assignment.GetDirectory locates them.
func ListStoredAssignments(cluster *config.Cluster, name, dataDirectory string) (assignments []Assignment, _ error) {
	member, memberError := NewMember(cluster, name)
	entries, err := os.ReadDir(dataDirectory)
	hasRootFiles := false
	for _, entry := range entries {
		hasRootFiles = hasRootFiles || rootEntryPattern.MatchString(entry.Name())
		a := Assignment{Host: member.ID}
		if _, err := fmt.Sscanf(entry.Name(), "virtual-%d-%d", &a.VirtualNode, &a.Incarnation); err == nil && subdirectoryPattern.MatchString(entry.Name()) {
			assignments = append(assignments, a)
		}
	}
	if hasRootFiles {
		assignments = append(assignments, Assignment{VirtualNode: member.ID, Host: member.ID})
	}
	return assignments, cmp.Or(memberError, err)
}
