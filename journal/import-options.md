# Deciding whether a rewritten row is new

`--style-sheet`, `--link-prefix`, `--url-field` and `--lay-phrases` rewrite a row before it is stored. The history has hashes of stored fields, so with another
option every row looked new, and an unchanged file brought back a reverted dose (F1042). The fix had to cover what release 0.4.0 stored, which records no options.

| Option | Result |
|---|---|
| Store the hash of the file's value with each edit | Not built. It covers no edit of 0.4.0, and a `put` has no such value. It would remove the cost below for later imports. |
| Also compare the hash of the row without the options | Too little alone. It covers an added option, but not a changed or removed one. |
| Compare values without any link destination | Not built. A release that only repairs a link would count as the reverted one. |
| Let the publisher compute normalized hashes | Not built. It needs the link parsers in the publisher, and a new format of the archive. |
| The editor reads the key's stored records, and repeats the three-way comparison on normalized ones | Chosen: `import/equivalence.rs`. `verdict.rs` is unchanged. |

The comparison runs without the trailing style elements, without what link options can change, and without both. The strictest verdict holds. An own import that
changed only the options thereby counts as a confirmation, and does not end the protection of a revert. Two links may be the same one if the stored one has a form that an
option produces, and their ends match. A first version compared only last words, and skipped releases that repaired a link (F1153).

## Where the history cannot tell

The record is kept and listed in two cases, although the row may be new:

- The row differs from a reverted or corrected value only in the start of a link, such as `/teens/dose` for `/children/dose`.
- That value has expired, the feed has not imported the record since, and the row or the record shows that options are in use. Only the hash remains, and it depends on
  unknown options. A rule that trusts equal style sheets was rejected: a nightly feed would keep a reverted dose out for 90 days, and then write it.

`--overwrite-corrections` with a file of those rows writes them.

One case remains (F1150), which the random model found: the value has expired, and neither the row nor the record shows an option. That is also what every feed without options looks
like. Keeping all such records would block each later change of a guide that was once reverted or corrected by its own credential, for users who never had the bug. A fix needs the
archive to keep hashes of normalized values.

## Cost

Two more requests for each changed Markdown or HTML row whose key has a correction or a revert. Other rows cost nothing.
