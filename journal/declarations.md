# Storing a value's format and language

The page guessed whether a value was Markdown, and wrong guesses changed doses. A record now declares its format and language.
Clients of 0.3.1 had to keep reading such records, and editors of 0.3.1 had to keep the declaration.

## Where it is stored

Only the last option was built. The others were rejected by reading the code of 0.3.1.

| Option | Why not |
|---|---|
| A new field of the content | The value is the rest of the content, so an old client would return the field as a part of it. It needs a new table format. |
| A skippable Zstandard frame | A record that does not shrink has no frame, and the history stores decoded records. |
| A second record | It is in another row, so a reader needs a second lookup. |
| A keyword such as `format:markdown` | The old tokenizer makes search terms of it. For a keyword with only symbols, it falls back to the symbols. |
| A keyword of control characters | Chosen. That fallback splits at every character up to the space, so it finds no word. |

The keyword exists only inside `Record`'s encodings, so no other code can index, export or replace it by mistake. It costs 4 bytes,
and 2 for each character of the language. Old clients reject a record with over 1,024 bytes of keywords, so a full record
cannot be declared, and gets an error. A user's keyword of the same form is escaped instead of refused, so no stored record becomes unwritable.

An old leader would drop the keyword with the others, and list an untitled record under its key. No encoding avoids that, so the
leader refuses declarations until the index revision, or every replica's status, shows that no old replica remains.

## What the history makes of it

If content hashes covered the declaration, declaring a table would be a later edit of every record, and no older import could be
reverted. They omit it instead. An import that changes only the declaration is then a marker, as a confirmation is, and the old editor's
hashes still match. The price is a second rollback, in `history/declaration.rs`.

- A declaration stays when an older edit is undone, unless that edit replaced the value together with the field. HTML that an import
  replaced with Markdown must not return as Markdown.
- An empty cell keeps the declaration. If it cleared it, as an empty keywords cell does, any export from before the upgrade would undo the upgrade step.
  A restore therefore asks the publisher what the history says, and not the file.
- `declare` marks all four fields as inherited. Otherwise it would count as its editor's confirmation of corrections that it never saw.
- A first version restored no format when a single edit was repeated on a record that an undone import had added. Reading a failure
  of the model test showed it. That failure itself was the model's: it lacked the rule that a put brings back no reverted value.

With 60 seeds instead of 8, the model test failed three times. Once the model was too strict about formats, and was corrected. Seeds 9 and 23
expect a revert to list a record that it does not list, although the record is right. `revert-listing.md` explains them.

## A former value that returns without a format

Independent tests found two ways to put `> 39` back under the Markdown of a later value, which drops its sign: an import of an export
with undeclared rows, and `put --as-before` of 0.3.1. Both state no format, so the value inherited one.

| Option | Result |
|---|---|
| Exports write `none` | Not built. It repairs neither older exports nor the old editor, and importing such an export would undo a later `declare`. |
| The publisher reads the history for every put that omits a field | Not built. Each batch of an import would decompress the history of its keys, also in a table without declarations. |
| The editor asks for the rows that would inherit a declared field, and the publisher looks up a lone put that states all else | Chosen. |

An import by an editor of 0.3.1 still inherits the current format, since its requests are those of any feed. Its `--as-before` cannot undo
an edit that changed only the format, since that request equals a put of the current record.

## A restore by an editor of 0.3.1

It left the restored value under the format of a later one. Its writes name no version, and equal those of a feed.

| Option | Result |
|---|---|
| Match the writes with the credential's earlier reads of a version | Not built. It is a guess, and another leader has not seen those reads. |
| Look up the former value of every imported row that omits a declared field | Not built. A new value makes the lookup read its key's whole history, and an edit request reports no progress. A feed of 0.3.1 would time out on an old table, as in F14. |
| Refuse the restore's first read, the only one with `include_reverts`, if a declaration would have to change | Chosen. It reads only the history since the export, and nothing has been written. New editors send a header, which older publishers ignore. |

If that read takes over 2 s, its status has been sent, and the old editor reports an unavailable publisher instead of the reason.

## Measurements

1M text records of 1 KB, with all 17 processes on 3 cores of a host whose load average was 130 to 180. One run:

| Step | Time |
|---|---|
| `cluster up --import` | 212 s |
| `declare --dry-run` | 4.6 s |
| `declare --value-format markdown --language en` | 577 s, of which the leader used about 480 s of CPU |

Every row changes, and the keyword is inside the compressed content, so each record is compressed again, as in an import. The search index
is skipped unless a record becomes or stops being HTML. A quiet host was not measured.

## A declaration belongs to one value (release 0.4.1)

The rule above, that a declaration stays unless the undone edit changed that field too, put `> 39 °C` under Markdown whenever a format was repaired after its import (F1045).

| Option | Result |
|---|---|
| Keep a later declaration only in the fields that the former value left undeclared | Not built. An undeclared plain value that a release converted cannot be told from undeclared Markdown, so the sign would still be lost. |
| Keep a declaration only for the value that it was made for | Chosen. The model's set of valid formats became one format, and a restored record is always valid, which removes most of F1056. |

The price: a value from before the upgrade step returns undeclared, and shows its markup until `tpir declare` runs again. That changes no meaning.

Editors of 0.3.1 are now recognised by their headers, so their imports get the lookup that was too slow for every feed (`bugs/F1047-old-editor-restores-wrong-format.md`).
