package csvimport

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A chunk ends at each multiple of a line count, so that an edited row changes no other chunk. The count
// is the first of chunkLineCounts with which no chunk of several rows exceeds maxChunkBytes. These values
// and the digest are part of the ledger's format: an import resumes only if it finds the same chunks.
var chunkLineCounts = []int{2000, 200, 20, 1}

const maxChunkBytes = 4 << 20

var errChunkTooLarge = errors.New("the file changed during the import: a chunk has become too large")

// chunk is the rows of one transaction.
type chunk struct {
	// lines holds the line of each row, and copyData the rows in COPY's text format.
	lines    []int
	copyData []byte
	// home is that of the first row. The chunk's ledger entry is stored there, so it adds no home to the
	// transaction, and is the same row through whichever gateway the chunk is sent.
	home string
	// digest covers the column names and the shared values. The ledger is stored in every region, so of
	// a personal value it covers only whether it is NULL.
	digest string
	// homes is those of all records, and personalRecords the records that have a personal value.
	homes                    map[string]bool
	records, personalRecords []record
}

func newChunk() *chunk { return &chunk{homes: map[string]bool{}} }

// file is a CSV file with its layout.
type file struct {
	input    io.ReaderAt
	options  *Options
	target   *target
	encoding encoding.Encoding
	// isTranscoded is set unless the file is UTF-8.
	isTranscoded bool
	hasCREnding  bool
	delimiter    rune
	// columns has a column for each field, and then the home column if Options.Home supplies it.
	columns    []column
	fieldCount int
	// paddingCount is the number of blank fields that trailing delimiters add to every row.
	paddingCount int
	// chunkLineCount and homes, those of all rows, are set by validate.
	chunkLineCount int
	homes          map[string]bool
}

func openFile(input io.ReaderAt, options *Options, t *target) (f *file, err error) {
	f = &file{input: input, options: options, target: t, encoding: encoding.Nop, delimiter: cmp.Or(options.Delimiter, ',')}
	if options.Encoding != "" {
		if f.encoding, err = htmlindex.Get(options.Encoding); err != nil {
			return nil, fmt.Errorf("--encoding %q is unknown; examples are windows-1252, shift_jis and utf-16le", options.Encoding)
		} else if f.encoding == unicode.UTF8 {
			f.encoding = encoding.Nop // that decoder would replace invalid bytes
		}
	}
	f.isTranscoded = f.hasPrefix("\xff\xfe") || f.hasPrefix("\xfe\xff") || f.encoding != encoding.Nop && !f.hasPrefix("\ufeff")
	if f.hasCREnding = hasCREnding(f.openText()); options.Columns == nil {
		err = f.readHeader()
	} else if f.columns, err = t.resolveColumns(options.Columns); err != nil {
		err = fmt.Errorf("--columns: %w", err)
	}
	if err != nil {
		return nil, err
	}
	f.fieldCount = len(f.columns)
	f.measurePadding()
	homeIndex := slices.IndexFunc(t.columns, func(c column) bool { return c.isHome })
	switch needsHome := homeIndex >= 0 && !slices.Contains(f.columns, t.columns[homeIndex]); {
	case needsHome && options.Home == "":
		return nil, fmt.Errorf("the file has no column %q; add it, or give the home of all rows with --home", t.columns[homeIndex].name)
	case needsHome:
		f.columns = append(f.columns, t.columns[homeIndex])
	case options.Home != "":
		return nil, errors.New("--home applies only if the table has a home column and the file lacks it")
	}
	return f, nil
}

func (f *file) hasPrefix(prefix string) bool {
	start := make([]byte, len(prefix))
	_, _ = f.input.ReadAt(start, 0) // reading the records reports an error
	return string(start) == prefix
}

func (f *file) openText() io.Reader {
	decoded := transform.NewReader(io.NewSectionReader(f.input, 0, math.MaxInt64), unicode.BOMOverride(f.encoding.NewDecoder()))
	if f.hasCREnding {
		return &lineFeedReader{input: decoded}
	}
	return decoded
}

func (f *file) openRecords(delimiter rune) *recordReader {
	return newRecordReader(f.openText(), delimiter, f.options.NullText, f.isTranscoded)
}

// openRows returns the records after the header.
func (f *file) openRows() (records *recordReader, err error) {
	if records = f.openRecords(f.delimiter); f.options.Columns == nil {
		_, err = records.readNonBlankRecord()
	}
	return records, err
}

// measurePadding replaces the header's paddingCount with one on which the first two rows agree. In one row alone,
// an unquoted delimiter before an empty last field would look the same. readChunks reports any error.
func (f *file) measurePadding() {
	records, _ := f.openRows()
	first, _ := records.readNonBlankRecord()
	second, _ := records.readNonBlankRecord()
	if count := len(first.fields) - f.fieldCount; len(second.fields) == len(first.fields) && count >= 0 && count <= first.blankSuffixLength {
		f.paddingCount = count
	}
}

func listTexts(r record) (texts []string) {
	for _, each := range r.fields {
		texts = append(texts, each.text)
	}
	return texts
}

// readHeader sets the columns, and the delimiter with which the header names only columns.
func (f *file) readHeader() (failure error) {
	delimiters := []rune{',', ';', '\t', '|'}
	if f.options.Delimiter != 0 {
		delimiters = []rune{f.options.Delimiter}
	}
	maxFieldCount := -1
	for _, delimiter := range delimiters {
		header, err := f.openRecords(delimiter).readNonBlankRecord()
		if errors.Is(err, io.EOF) {
			return errors.New("line 1: the file is empty; expected a header that names columns")
		} else if err == nil {
			if f.columns, err = f.target.resolveColumns(listTexts(header)[:len(header.fields)-header.blankSuffixLength]); err == nil {
				f.delimiter, f.paddingCount = delimiter, header.blankSuffixLength
				return nil
			}
			err = fmt.Errorf("line %d: %w; the first line must be a header, unless --columns is given", header.line, err)
		}
		if len(header.fields) > maxFieldCount {
			failure, maxFieldCount = err, len(header.fields)
		}
	}
	return failure
}

// chunkSummary is what validation retains of a chunk.
type chunkSummary struct {
	digest   string
	rowCount int
}

// validate checks every row, chooses f.chunkLineCount, and returns the chunks by their first lines.
func (f *file) validate(ctx context.Context) (summaries map[int]chunkSummary, err error) {
	for _, f.chunkLineCount = range chunkLineCounts {
		summaries, f.homes = map[int]chunkSummary{}, map[string]bool{}
		if err = f.readChunks(func(c *chunk) error {
			summaries[c.lines[0]] = chunkSummary{c.digest, len(c.lines)}
			maps.Copy(f.homes, c.homes)
			return ctx.Err()
		}); !errors.Is(err, errChunkTooLarge) {
			break
		}
	}
	return summaries, err
}

// readChunks calls visit for each chunk, in order. No chunk holds a row that fails checkRecord.
func (f *file) readChunks(visit func(*chunk) error) error {
	records, err := f.openRows()
	if err != nil {
		return err
	}
	pending, sharedData := newChunk(), []byte(nil)
	finishChunk := func() error {
		if len(pending.lines) == 0 {
			return nil
		}
		finished, digest := pending, sha256.Sum256(append(sharedData, formatColumnList(f.columns)...))
		finished.digest, pending, sharedData = chunkDigestVersion+hex.EncodeToString(digest[:16]), newChunk(), sharedData[:0]
		return visit(finished)
	}
	for isFirst := true; ; isFirst = false {
		r, err := records.readRecord()
		switch {
		case errors.Is(err, io.EOF):
			return finishChunk()
		case err != nil:
			return err
		case isFirst && slices.EqualFunc(listTexts(r), f.options.Columns, strings.EqualFold):
			return fmt.Errorf("line %d is a header, but --columns is for a file without one", r.line)
		}
		isBlank := r.isBlank() && f.fieldCount > 1
		home, err := f.checkRecord(&r)
		// A blank row that the table accepts is data: COPY writes a row of NULLs so.
		if isBlank && (err != nil || slices.ContainsFunc(f.columns[:f.fieldCount], func(c column) bool { return c.isHome })) {
			continue
		} else if err != nil {
			return fmt.Errorf("line %d: %w", r.line, err)
		}
		if len(pending.lines) > 0 && pending.lines[0]/f.chunkLineCount != r.line/f.chunkLineCount {
			if err := finishChunk(); err != nil {
				return err
			}
		}
		pending.lines, pending.home = append(pending.lines, r.line), cmp.Or(pending.home, home)
		pending.homes[home], pending.records = true, append(pending.records, r)
		hasPersonalValue := false
		for index, each := range r.fields {
			pending.copyData = appendCopyField(pending.copyData, each)
			if f.columns[index].isPersonal {
				each.text, hasPersonalValue = "", hasPersonalValue || !each.isNull
			} else if r.hasCRLFEnding {
				// Digests of chunkDigestVersion do not change if a file's line endings are converted.
				each.text = strings.ReplaceAll(each.text, "\r\n", "\n")
			}
			sharedData = appendCopyField(sharedData, each)
		}
		if hasPersonalValue {
			pending.personalRecords = append(pending.personalRecords, r)
		}
		if pending.copyData[len(pending.copyData)-1] = '\n'; len(pending.copyData) > maxChunkBytes && len(pending.lines) > 1 {
			return errChunkTooLarge
		}
	}
}

var copyEscaper = strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`)

// appendCopyField appends f in COPY's text format, and a tab.
func appendCopyField(buffer []byte, f field) []byte {
	if f.isNull {
		return append(buffer, "\\N\t"...)
	}
	return append(append(buffer, copyEscaper.Replace(f.text)...), '\t')
}

// checkRecord validates r, adds Options.Home to it, and returns its home.
func (f *file) checkRecord(r *record) (home string, err error) {
	if len(r.fields) != f.fieldCount+f.paddingCount {
		return "", fmt.Errorf("found %d fields, expected %d separated by %q", len(r.fields), f.fieldCount+f.paddingCount, f.delimiter)
	}
	if r.fields = r.fields[:f.fieldCount]; r.blankSuffixLength < f.paddingCount {
		return "", fmt.Errorf("a value follows field %d, which is the last column", f.fieldCount)
	}
	if r.followsEmptyLine && f.fieldCount == 1 && f.options.NullText == "" {
		return "", errors.New("an empty line precedes it, which in a file of one column may mean NULL; remove it, or mark NULL with --null")
	}
	if f.options.Home != "" {
		r.fields = append(r.fields, field{text: f.options.Home})
	}
	home, personalColumn := f.target.home, ""
	for index, each := range r.fields {
		c := &f.columns[index]
		if err := c.checkField(each); err != nil {
			return "", err
		}
		if c.isHome {
			home = each.text
		} else if c.isPersonal && !each.isNull {
			personalColumn = c.name
		}
	}
	if personalColumn != "" && home != f.target.gatewayRegion {
		return "", fmt.Errorf("column %q is personal, and the row's home is not the gateway's region %q; import it through a gateway of its home",
			personalColumn, f.target.gatewayRegion)
	}
	return home, nil
}

func (f *file) hasPersonalColumns() bool {
	return slices.ContainsFunc(f.columns, func(c column) bool { return c.isPersonal })
}

// hasKeyColumns reports whether the table has a primary key, and the file all of its columns.
func (f *file) hasKeyColumns() bool {
	return slices.ContainsFunc(f.columns, func(c column) bool { return c.isKey }) &&
		!slices.ContainsFunc(f.target.columns, func(c column) bool { return c.isKey && !slices.Contains(f.columns, c) })
}
