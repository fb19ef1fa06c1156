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
