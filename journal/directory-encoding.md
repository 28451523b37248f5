# The directory: separator bits against fill

With six rows to a group, rows are a third as wide as in format 1, so there are three times as many, and the directory
of one byte a row would be the largest part of a cold lookup: 103 KB of text at production size, 192 KB of random
records.

## Options

All figures come from `cargo run --release -p tpir-placement --example matrix_size`, with `OPEN_SEPARATOR` changed.
They are deterministic. The sizes are log-normal, fitted to the stored records of the text tables. Each cell is the fill
and the directory's download after Huffman coding by zstd.

| Signatures | Text 250k x 4 KB | Text 1M x 1 KB | Text 2M x 4 KB | Random 1M x 1 KB | Random 2M x 4 KB |
|---|---|---|---|---|---|
| 255, not coded | 0.843, 40.3 KB | 0.943, 36.5 KB | 0.925, 102.9 KB | 0.949, 65.7 KB | 0.944, 192.4 KB |
| 255 | 0.843, 29.6 | 0.943, 25.5 | 0.925, 71.5 | 0.949, 45.7 | 0.944, 137.8 |
| 127 | 0.843, 26.5 | 0.933, 21.5 | 0.925, 63.6 | 0.949, 40.6 | 0.944, 123.2 |
| **63** | 0.843, 23.5 | 0.933, 19.0 | 0.925, 56.2 | 0.938, 34.6 | 0.936, 106.8 |
| 31 | 0.827, 20.3 | 0.914, 15.8 | 0.908, 47.0 | 0.938, 30.4 | 0.925, 92.1 |

Entropy coding alone saves 30%, and costs no fill. It needs no new code in the browser, which has the zstd decoder for
records. Each halving of the range then saves another 11 to 13%, because records with equal signatures leave a row
together. Down to 63 that costs at most one point of fill, and 31 costs two. 63 is the largest range at which both
production tables meet their cold budgets (300 and 470 KB) with about 85 KB left for seven handshakes, envelopes and the
dictionary.

Wrong guess: that a bit less would save a whole bit a row. It saves about 0.6, since a third of the rows are open and
cost almost nothing at any range.

Not built: two-choice hashing over two half-tables. It needs no directory but triples the upload, which is the slow
direction of a phone's link: 3 x 32 KB against 32 + 56 KB at production size, and a warm client would pay it every time.

## Row width

Share plus answer is least at a width of 0.25 sqrt(T). With the directory, the least is near 0.41 sqrt(T). The width
is 0.48 to 0.52 sqrt(T), which costs a cold lookup about 2% more than that (calculated), and gives a row about 20
records at production size, where 16 would pack worse. The index matrix uses 0.32 to 0.36, since a search makes several
lookups with one directory.
