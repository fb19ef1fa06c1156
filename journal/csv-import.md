# Resuming a CSV import exactly

## Problem

A `COPY` is one transaction of at most 64 MiB. A larger file needs several, and a kill between them must neither repeat
nor omit a row, also in a table without a key and days later.

## Options

| Option | Verdict |
|---|---|
| A progress file beside the CSV | Not atomic with the commit: a kill between the two repeats a chunk |
| `ON CONFLICT DO NOTHING` | Needs a key, and hides real duplicates in the file |
| An idempotency key for each chunk | Expires after 24 hours, and belongs to one region |
| One progress row, chunks committed in order | Exact, and lines could be deleted freely. But commits cannot overlap. Not built; `--jobs 1` below approximates it |
| A ledger row for each chunk, in the chunk's transaction | Chosen. The primary key excludes a second commit, and chunks are independent |

Details that the first design had wrong:

- The ledger row was to live in the gateway's home. A resume through another region could then miss a chunk that was
  still in flight. It now lives in the home of the chunk's first row, which is a function of the file.
- The import was to be identified by a hash of the file. Correcting a refused row would then start a new import and
  repeat every earlier chunk. It is now a name, and each chunk has a digest. Chunks end at fixed line numbers, so
  emptying a line changes only its own chunk.
- A chunk also ended after 2 MiB. With wide rows, emptying a line then moved later boundaries, and the resume was
  refused. The line count is now chosen once for the whole file.
- The digest was to cover whole rows. The ledger is stored in every region, and the hash of a one-row chunk can be
  reversed by guessing a phone number. It now omits personal values, and a file that only they distinguish needs `--name`.
- The header's names were trimmed. A file with a space after each comma then imported `" Bob"` silently. It is now refused.

`COPY ...; INSERT INTO domicile_imports` is sent as one query with the `INSERT` last. In the other order the gateway
would open an interactive transaction, and run every row once more.

## Numbers

One million rows of four columns, one of them personal (28 MB), validation included, on `domicile dev up --regions eu,us`,
at a load average of 60 to 120 on 32 cores, three alternating runs each:
`--jobs 1` took 23.8 to 27.0 s, 4 took 14.1 to 19.5 s, and 8 took 11.3 to 13.9 s. So overlapping commits gain about
1.7 times. The default is 4, because each chunk occupies every zone's executor, which also serves the application.

## Blank rows, trailing delimiters and CR endings

Dropping any empty last field would misread `4,Smith, Jr,` as a row of three values. So the header, or the first two rows together, set the number of padding fields, and every row must have it.
A blank row that the table accepts stays a row, because `COPY` writes a row of NULLs so, and `74db538` imported it. Of 74 variants of one sample file, none was misread.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### The file

The format is RFC 4180, and values are written as for `COPY`. Omitted columns get their defaults.

| Input | Result |
|---|---|
| A byte-order mark, of UTF-8 or UTF-16 | It selects the encoding |
| CRLF or a mixture of CR and other line endings | The same rows as with LF: such an ending inside quotes becomes LF too. In a row that ends with LF it is kept. Since [F1124](bugs/bug-f1124-import-changes-line-breaks.md) that holds for CRLF too |
| `""` | The empty string, not NULL |
| An empty line | Skipped. Between the rows of a file with one column it is an error, unless `--null` is given |
| A line of only spaces and delimiters | Skipped, unless it is a valid row, as when every column of the file may be NULL |
| A delimiter at the end of the header, or of every row | Ignored |
| Spaces around a field | Part of the value. In the header they are ignored |
| A date that does not start with its year, such as `01/02/2024` or `010224` | An error |
| A timestamp without an offset | UTC, unless the URL has `timezone=` |
| A stray quote, a wrong number of fields, an invalid or too long value, bytes that the encoding does not define, or CR line endings | An error |

Each of these errors names the line and the cause, and quotes no field. A violated constraint is found only when
its chunk is sent. That error names the line too, and may quote shared values.

### Resuming

After any interruption, repeat the command, at any later time. No row is imported twice or omitted, in a table
without a primary key too, and even if two runs overlap.

Each chunk's transaction inserts a row into the table `domicile_imports`, or for a global table into
`global.domicile_imports`. It holds the table's OID, the import's name, the chunk's first line and a digest of its
shared values. Every region stores it, so the name must not be personal.

| Case | What happens, or what to do |
|---|---|
| A chunk that has committed differs from the file | An error. For a new file with an old name, give a new `--name` |
| A stored personal value of a committed chunk differs from the file | The other chunks are imported. An error then names the line, since either the file or the row has changed. Erased values and deleted rows do not count. The comparison needs `SELECT` on the table |
| The file has personal columns, but not the primary key | It needs `--name`. Its rows are matched by value with a scan of the home's rows. A deleted row counts as a difference if the table also has personal values that the file lacks |
| To import a file again | Give a new `--name`, or delete its rows from `domicile_imports` |
| `TRUNCATE` | The table gets a new OID, so a running import fails, and the next starts again |
| The role is not a superuser | A superuser creates `domicile_imports` and grants `SELECT` and `INSERT` on it. The error has the statements |
| A region is cut off | The import cannot start, since it reads the progress of every home. One that is running needs only its rows' homes |
