package linkproxy

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

type regionPair struct{ from, to string }

// captureFiles holds one file for each ordered pair of distinct regions. The files are unbuffered and
// in append mode, so chunks from concurrent streams never interleave, and a reader sees a chunk
// before its destination does.
type captureFiles map[regionPair]*os.File

// openCaptureFiles returns no files if directory is empty.
func openCaptureFiles(directory string, nodes []Node) (captureFiles, error) {
	if directory == "" {
		return nil, nil
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, fmt.Errorf("create capture directory: %w", err)
	}
	files := captureFiles{}
	for _, from := range nodes {
		for _, to := range nodes {
			pair := regionPair{from.Region, to.Region}
			if pair.from == pair.to || files[pair] != nil {
				continue
			}
			path := filepath.Join(directory, pair.from+"-"+pair.to+".bin")
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
			if err != nil {
				return nil, errors.Join(fmt.Errorf("open capture file: %w", err), files.close())
			}
			files[pair] = file
		}
	}
	return files, nil
}

func (files captureFiles) close() error {
	var errs []error
	for _, file := range files {
		errs = append(errs, file.Close())
	}
	return errors.Join(errs...)
}
