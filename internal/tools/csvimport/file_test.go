package csvimport

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/domicile-db/domicile/internal/sql/value"
)

var peopleTarget = &target{name: "people", gatewayRegion: "eu", columns: []column{
	{name: "home", valueType: value.NewType(value.Text), isHome: true, isKey: true, isNotNull: true},
	{name: "id", valueType: value.NewType(value.Int8), isKey: true, isNotNull: true},
	{name: "name", valueType: value.NewType(value.Text), isPersonal: true},
	{name: "born", valueType: value.NewType(value.Date), isPersonal: true},
}}

func listChunks(content string, options Options) (chunks []*chunk, err error) {
	f, err := openFile(strings.NewReader(content), &options, peopleTarget)
	if err == nil {
		_, err = f.validate(context.Background())
	}
	if err == nil {
		err = f.readChunks(func(c *chunk) error { chunks = append(chunks, c); return nil })
	}
	return chunks, err
}

const cleanFile = "home,id,name,born\neu,1,\"Zoë \"\"Z\"\"\nsecond\\line\",1990-01-31\neu,2,\"\",\nus,3,,\n"

func TestVariantsGiveTheSameRows(t *testing.T) {
	encodeUTF16 := func(order unicode.Endianness) string {
		encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(cleanFile)
		require.NoError(t, err)
		return encoded
	}
	_, rows, _ := strings.Cut(cleanFile, "\n")
	paddedRows := strings.NewReplacer("31\n", "31,\n", ",\n", ",,\n").Replace(rows)
	for name, variant := range map[string]struct {
		content string
		options Options
	}{
		"clean":            {content: cleanFile},
		"byte-order mark":  {content: "\ufeff" + cleanFile},
		"UTF-16LE":         {content: encodeUTF16(unicode.LittleEndian)},
		"UTF-16BE":         {content: encodeUTF16(unicode.BigEndian)},
		"CRLF":             {content: strings.NewReplacer("\nsecond", "\nsecond", "\n", "\r\n").Replace(cleanFile)},
		"CR":               {content: strings.ReplaceAll(cleanFile, "\n", "\r")},
		"blank rows":       {content: " \n,,,\n" + strings.ReplaceAll(cleanFile, "\nus", "\n,,,\n \t\n ,,,\nus") + ",\n"},
		"header spaces":    {content: " home, id ,name,\tborn\n" + rows},
		"trailing commas":  {content: "home,id,name,born,\n" + paddedRows},
		"padded rows":      {content: "home,id,name,born\n" + paddedRows},
		"padded header":    {content: "home,id,name,born,\n" + rows},
		"semicolons":       {content: strings.ReplaceAll(cleanFile, ",", ";")},
		"tabs":             {content: strings.ReplaceAll(cleanFile, ",", "\t")},
		"no final newline": {content: strings.TrimSuffix(cleanFile, "\n")},
		"empty lines":      {content: "\n" + strings.ReplaceAll(cleanFile, "\nus", "\n\n\nus") + "\n"},
		"header spelling":  {content: "\"Home\",ID,name,BORN\n" + rows},
		"no header":        {rows, Options{Columns: []string{"home", "id", "name", "born"}}},
		"windows-1252":     {strings.ReplaceAll(cleanFile, "ë", "\xeb"), Options{Encoding: "windows-1252"}},
		"null marker":      {strings.NewReplacer(",,\n", ",-,-\n", ",\n", ",-\n").Replace(cleanFile), Options{NullText: "-"}},
	} {
		chunks, err := listChunks(variant.content, variant.options)
		require.NoError(t, err, name)
		require.Equal(t, "eu\t1\tZoë \"Z\"\\nsecond\\\\line\t1990-01-31\neu\t2\t\t\\N\nus\t3\t\\N\t\\N\n", string(chunks[0].copyData), name)
	}
}

func TestBlankRowThatTheTableAcceptsIsKept(t *testing.T) {
	chunks, err := listChunks("name,born\n,\n", Options{Home: "eu"})
	require.NoError(t, err)
	require.Equal(t, "\\N\t\\N\teu\n", string(chunks[0].copyData))
}

func TestLineBreaksInQuotesAreKept(t *testing.T) {
	for _, ending := range []string{"\r\n", "\n"} {
		for _, lastEnding := range []string{ending, ""} {
			chunks, err := listChunks("home,id,name"+ending+"eu,1,\"a\r\nb\nc\r\r\n\""+lastEnding, Options{})
			require.NoError(t, err)
			require.Equal(t, "eu\t1\t"+`a\r\nb\nc\r\r\n`+"\n", string(chunks[0].copyData), "%q, %q", ending, lastEnding)
		}
	}
}

// An import that an earlier release began would otherwise not resume.
func TestDigestIgnoresAConversionOfAllLineEndings(t *testing.T) {
	notes := &target{home: "eu", columns: []column{{name: "body", valueType: value.NewType(value.Text)}}}
	var digests []string
	for _, ending := range []string{"\r\n", "\n"} {
		f, err := openFile(strings.NewReader(strings.ReplaceAll("body\n\"a\nb\"\n", "\n", ending)), &Options{}, notes)
		require.NoError(t, err)
		summaries, err := f.validate(t.Context())
		require.NoError(t, err)
		digests = append(digests, summaries[2].digest)
	}
	require.NotEmpty(t, digests[0])
	require.Equal(t, digests[0], digests[1])
}

func TestUndecodableBytesAreRefused(t *testing.T) {
	const start = "home,id,name\neu,1,a"
	utf16Start, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(start)
	require.NoError(t, err)
	for content, encoding := range map[string]string{
		start + "\xf0\x40\n": "shift_jis", start + "\x93\n": "shift_jis", start + "\x81\n": "windows-1252",
		utf16Start + "\x3d\xd8\n\x00": "", utf16Start + "b": "",
	} {
		_, err := listChunks(content, Options{Encoding: encoding})
		require.ErrorContains(t, err, "line 2: field 3 has bytes that are not valid in the file's encoding", "%q", content)
	}
	for content, encoding := range map[string]string{start + "\ufffd": "", start + "\ufffd\n": "utf-8", "\ufeff" + start + "\ufffd": "shift_jis"} {
		_, err := listChunks(content, Options{Encoding: encoding})
		require.NoError(t, err, "%q", content)
	}
}

func TestOnlyDatesThatStartWithTheirYearAreValid(t *testing.T) {
	dateType := value.NewType(value.Date)
	arrayType, err := value.NewArrayType(dateType)
	require.NoError(t, err)
	for text, isValid := range map[string]bool{
		"2024-01-31": true, "20240131": true, "10000-01-31": true, "-infinity": true, "310124": false, "310124 12:00": false, "01/02/2024": false,
	} {
		require.Equal(t, isValid, (&column{valueType: dateType}).checkField(field{text: text}) == nil, text)
		require.Equal(t, isValid, (&column{valueType: arrayType}).checkField(field{text: `{NULL,"` + text + `"}`}) == nil, text)
	}
}

func TestEmptyingAWideRowChangesOnlyItsChunk(t *testing.T) {
	row := "eu,1," + strings.Repeat("x", 10_000) + "\n"
	before, err := listChunks("home,id,name\n"+strings.Repeat(row, 900), Options{})
	require.NoError(t, err)
	after, err := listChunks("home,id,name\n\n"+strings.Repeat(row, 899), Options{})
	require.NoError(t, err)
	require.Len(t, before, 5)
	require.NotEqual(t, before[0].digest, after[0].digest)
	require.Equal(t, before[1:], after[1:])
}

func TestErrorsNameTheLineAndNoValue(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                     "line 1: the file is empty",
		"eu,1,canary,\n":                       "line 1: field 1 names no column",
		"home;id;canary\n":                     "line 1: field 3 names no column",
		"home,id,id\n":                         `line 1: field 3 repeats column "id"`,
		"id,name\n1,canary\n":                  `the file has no column "home"`,
		"home,id\neu,canary\reu,2\n":           "line 2: field 2 has an unquoted carriage return",
		"home,id,born,name\neu,4,,canary,\n":   "line 2: found 5 fields, expected 4",
		"home,id,name,\neu,4,canary, Jr\n":     "line 2: a value follows field 3",
		cleanFile + "eu,4,canary, Jr,\n":       "line 6: found 5 fields, expected 4",
		cleanFile + "eu,4,\"canary\neu,5,x,\n": `line 6: extraneous or missing " in quoted-field`,
		cleanFile + "eu,4,5\" canary,\n":       `line 6: bare " in non-quoted-field`,
		cleanFile + "eu,4,canary\xeb,\n":       "line 6: field 3 is not UTF-8",
		cleanFile + "eu,canary,4,\n":           `line 6: column "id" has an invalid value for type bigint`,
		cleanFile + "eu,4,canary,01/02/2003\n": `line 6: column "born" needs a date that starts with its year`,
		cleanFile + ",4,,\n":                   `line 6: column "home" must not be NULL`,
		cleanFile + "us,4,canary,\n":           `line 6: column "name" is personal`,
		cleanFile + "canary,4,\"\",\n":         `line 6: column "name" is personal`,
		cleanFile + "eu,4,\"" + strings.Repeat("canary\n", maxRecordBytes/6): "line 6: the row exceeds 32 MiB",
	} {
		_, err := listChunks(content, Options{})
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "canary")
	}
}

// Another digest would keep an import that an earlier release began from resuming.
func TestDigestCoversOnlySharedValues(t *testing.T) {
	computeDigest := func(old, replacement string) string {
		chunks, err := listChunks(strings.Replace(cleanFile, old, replacement, 1), Options{})
		require.NoError(t, err)
		return chunks[0].digest
	}
	const expected = "1:0e8360b56bf6908b66ab3a61fb7ffcf3"
	require.Equal(t, expected, computeDigest("", ""))
	require.Equal(t, expected, computeDigest("Zoë", "Ada"))
	require.NotEqual(t, expected, computeDigest("us,3", "us,4"))
}

// Any file gives an error, or chunks whose rows have one field for each column and no foreign personal value.
func FuzzFile(f *testing.F) {
	f.Add(cleanFile)
	f.Add("\ufeffhome;id;name;born\r\n\r\neu;1;\"a\r\nb\";\r")
	f.Fuzz(func(t *testing.T, content string) {
		chunks, _ := listChunks(content, Options{})
		for _, c := range chunks {
			require.Equal(t, len(c.lines), bytes.Count(c.copyData, []byte("\n")))
			for line := range strings.Lines(string(c.copyData)) {
				require.Equal(t, bytes.Count(c.copyData, []byte("\t"))/len(c.lines), strings.Count(line, "\t"))
				if strings.HasPrefix(content, "home,id,name,born\n") && !strings.HasPrefix(line, "eu\t") {
					require.True(t, strings.HasSuffix(line, "\t\\N\t\\N\n"), line)
				}
			}
		}
	})
}
