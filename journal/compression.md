# Compressing records

Every lookup scans the whole matrix, and health guides are text. Format 1 scanned them as they were written.

## Level

`head -n 5500 text-250k-4k.jsonl | cargo run -p tpir-table --example compression_ratio`, and 21,000 records of 1 KB,
with `LEVEL` changed. One run each, 18 at once on a busy Zen 4 host, zstd 1.6.0. The ratio is over whole stored
records, with their keys and titles, on records that training did not see.

| Level | 1 KB, no dictionary | 1 KB, 64 KiB dictionary | 4 KB, none | 4 KB, dictionary | MB/s with it |
|---|---|---|---|---|---|
| 3 | 1.92 | 2.98 | 2.33 | 3.27 | 100-119 |
| 6 | 1.95 | 3.03 | 2.39 | 3.42 | 39-45 |
| 9 | 1.95 | 3.15 | 2.39 | 3.54 | 24 |
| 12 | 1.95 | 3.20 | 2.41 | 3.59 | 16-19 |
| 13 | 1.96 | 3.25 | 2.42 | 3.61 | 8-10 |
| **15** | 1.96 | 3.33 | 2.42 | 3.73 | 6 |
| 19 | 1.96 | 3.35 | 2.42 | 3.75 | 3 |

A record is compressed once and scanned 15,000 times a second by five operators, so the ratio is worth much CPU time.
Level 15 takes 5% off every scan compared with level 9, for 23 core-minutes at production size. Level 19 doubles that
time for another 0.5%. Decoding runs at 330 to 560 MB/s at every level. Training takes 2 s on 16 MB of samples, and
the dictionary is a 26 KB download.

The lists of the search index that an edit rewrites use level 6 (`edits-during-imports.md`).

Level 15 spends as long on incompressible bytes as on text without a dictionary (about 30 MB/s), so such a record is
first tried at level 1.

## What is compressed

The design compressed the value alone. The title and the search hints are compressed with it instead: a title is 45 of
about 370 stored bytes in the 1 KB table, and usually repeats words of its text. Rows then know only keys and payloads,
and placement never sees a title. The price is that listing titles decodes each record, which the listing's content
hashes needed anyway.

## Bounds on the decoder

A payload is a zstd frame without its header. The decoder prepends a constant header, so a payload cannot name a window,
a content size or a dictionary id, and it saves 6 to 12 bytes a record, 2 to 3% at 1 KB. The output buffer has the
record's stated length, at most the largest value limit, and any other length is an error. One-shot decoding allocates
no window. `ZSTD_decompress` accepts a sequence of frames, including skippable ones, so the frame's own length is
checked first.

The pure-Rust `ruzstd` would need no C compiler for WebAssembly. It was not measured: mirrors must check each record
with the client's decoder, 8 GB at every rebuild, and the publisher needs libzstd for training in any case.
