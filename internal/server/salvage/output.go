package salvage

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// The files in Options.OutputDirectory, besides one subdirectory for each home.
const (
	reportFileName        = "report.txt"
	schemaFileName        = "schema.sql"
	postDataFileName      = "post-data.sql"
	recordListFileName    = "transactions.csv"
	rowListFileName       = "rows.csv"
	deferredCallsFileName = "deferred-calls.csv"
	// loadFileName is in each subdirectory.
	loadFileName = "load.sql"
)

func (j *job) createOutputDirectory(nodes []storedNode) error {
	output, err := filepath.Abs(j.OutputDirectory)
	for _, n := range nodes {
		input, inputError := filepath.Abs(n.dataDirectory)
		if relative, _ := filepath.Rel(input, output); filepath.IsLocal(relative) {
			return fmt.Errorf("the output directory %s is inside the data directory %s", j.OutputDirectory, n.dataDirectory)
		}
		err = errors.Join(err, inputError)
	}
	if err = errors.Join(err, os.MkdirAll(output, 0o700)); err != nil {
		return err
	}
	entries, err := os.ReadDir(output)
	if len(entries) > 0 {
		return fmt.Errorf("the output directory %s is not empty", j.OutputDirectory)
	}
	return err
}

// outputFile keeps its first error for closeFile.
type outputFile struct {
	*bufio.Writer
	file      *os.File
	openError error
}

// createFile takes a path within Options.OutputDirectory.
func (j *job) createFile(relativePath string) *outputFile {
	path := filepath.Join(j.OutputDirectory, relativePath)
	directoryError := os.MkdirAll(filepath.Dir(path), 0o700)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	return &outputFile{Writer: bufio.NewWriter(file), file: file, openError: errors.Join(directoryError, err)}
}

// closeFile makes the file durable, because the operator may erase the data directories next.
func (f *outputFile) closeFile() error {
	if f.openError != nil {
		return f.openError
	}
	return errors.Join(f.Flush(), f.file.Sync(), f.file.Close(), filesync.SyncDirectory(vfs.Default, filepath.Dir(f.file.Name())))
}

func (j *job) writeFile(relativePath, text string) error {
	file := j.createFile(relativePath)
	_, _ = file.WriteString(text)
	return file.closeFile()
}

// writeRecord writes a line of CSV, and returns its length. It quotes every field but a nil one, which COPY then reads as NULL.
// Package encoding/csv cannot make that distinction.
func (f *outputFile) writeRecord(fields []*string) int {
	quoted := make([]string, len(fields))
	for i, field := range fields {
		if field != nil {
			quoted[i] = `"` + strings.ReplaceAll(*field, `"`, `""`) + `"`
		}
	}
	length, _ := f.WriteString(strings.Join(quoted, ",") + "\n")
	return length
}

func (f *outputFile) writeTexts(texts ...string) {
	fields := make([]*string, len(texts))
	for i := range texts {
		fields[i] = &texts[i]
	}
	f.writeRecord(fields)
}
