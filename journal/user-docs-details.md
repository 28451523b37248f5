# Details omitted from the user manual

The editing, edit API, client and browser pages state what a user needs. These are the full versions of the passages
that they shorten or omit, by page and section.

## docs/editing.md

### One record

| Option | Effect |
|---|---|
| `--file -`, `--value TEXT` | Take the value from standard input or the command line. |
| `--allow-wider-rows` | Confirm a [large record](../docs/edit-api.md#large-records) that makes every lookup much larger. `import` takes it too. |
| `--keywords WORDS`, `--no-keywords` | Replace or remove the further words that find the record. Repeatable. |
| `--rank N` | Set the rank among similar search results, from -32768 to 32767. |
| `--no-title` | Remove the title, keywords and rank, and so remove the record from search. |
| `--as-before VERSION` | Write the value, title, keywords and rank that the record had before its edit in that version. |
| `--if-absent` | Refuse if the key exists. |
| `--if-content-hash HEX` | Refuse unless the record has this content hash. A refusal prints the current one. |
| `--idempotency-key TEXT` | Apply the edit once, however often the command runs. |

### Import

1. The whole file is validated. Malformed rows, duplicate keys and oversized fields are listed by line number, and
   nothing is written. `--max-value-bytes N` raises the table's value limit, permanently. An import that would fill
   half of the history needs `--allow-history-expiry`.
2. The file is compared with the table and its [corrections](../docs/editing.md#corrections). `--dry-run` stops here, and `--list-keys` lists the keys that differ.
3. The table grows if necessary, and the records that differ are written.
4. With `--delete-missing`, records absent from the file are deleted. If they are over half of the table, nothing is
   written at all unless `--max-delete-percent` allows it.
5. If the file adds at least 2,000 titles, and one for every five existing records, searches find them only after a
   [relayout](../docs/editing.md#relayout), which the command runs and waits for. If an operator is down or the relayout fails, it
   indexes them by ordinary edits instead, which is slower.

A row without a title, or with an empty title cell, keeps the record's title; `kept_titles` in the JSON output counts
those. `--delete-missing-titles` removes them instead, and `--no-title` removes the title of every record in the file.
If the file has a keywords or rank field, an empty cell clears it. Otherwise a record keeps them, unless it loses its title.

An import spans many versions, so readers see a mix of old and new records until it ends. If it is interrupted, run the
same command again: it writes only what is still missing. It prints an id, with which `tpir revert` [undoes it](../docs/editing.md#history).

`--prefix es/`, which can be repeated, confines an import or an export to the keys that start with it, so that several
feeds can share a table. `--delete-missing` and its percentage then cover only those keys, and a file with another key is
refused. A [credential's prefixes](../docs/edit-api.md#key-prefixes) have the same effect.

### Corrections

`--keep-corrections` keeps the record in the last two cases, and `--overwrite-corrections` writes every row. A correction
that arrives while the import writes is kept and listed. Corrections are found in the history, which holds 90 days by
default, so carry them into the file's source. If it has expired or has a gap, the import warns and lists `history_gaps`.

### Fields

`import`, `table create` and `cluster up --import` share these options, and print the fields that they selected.
Names match regardless of letter case; a space, `_` and `-` are equivalent.

Several value fields are stored as a JSON object in the given order, and a whole row as one sorted by field name. CSV
cells are always text, so `007` keeps its zeros. Keys are compared as bytes, without Unicode normalisation; two keys of
a file that differ only in normalisation get a warning. See [formats](../docs/protocol.md#size-limits) for the size limits.

### File formats

The format comes from the file extension, or from `--format csv|tsv|jsonl`. With any other extension, a file that starts
with `{` or `[` is JSON. Line ends may be LF, CRLF or CR. Blank rows are skipped.

| Input | How to read it |
|---|---|
| UTF-8, with or without a byte order mark | The default |
| Excel's "CSV" on Western Windows | `--encoding windows-1252` |
| Excel's "Unicode Text" | `--encoding utf-16` |
| Another encoding | `--encoding` with its WHATWG label. A byte order mark overrides the option. |
| gzip | A name that ends in `.gz`, such as `release.csv.gz` |

### CSV and TSV

The header is the first row that names the key field, within the first 20 lines. Rows above it are skipped only if they
are too narrow to be a header, such as a title. If two lines could be the header, or the header could be a record, the
error names both readings.

| Option | Effect |
|---|---|
| `--header-line N` | Take line N as the header, and skip the lines above it. |
| `--field-names id,name,text` | Name the fields of a file that has no header. |
| `--delimiter C` | Override a `sep=` line, the tab of a `.tsv` file, or else the header's most frequent of comma, semicolon, tab and `\|`. |
| `--quoting standard` | Quotes enclose cells, as in RFC 4180. The default with commas, semicolons or a quoted header. |
| `--quoting none` | Quotes are ordinary characters, as in most database dumps. |

With another delimiter and no `--quoting`, a cell that is wholly in quotes loses them, and one such as
`"Walking" pneumonia` keeps them. A file with both kinds is refused. With any delimiter, so is a file whose quotes
enclose lines that could be separate rows, unless `--quoting` or a quoted header decides.

### JSON

A file has one object per line, or one array of objects. `--array-field results` reads an array inside an object, and
descends further if repeated; without it, such a file gets a refusal or a warning that names its arrays. A value that is not a string is stored as its JSON text; in an
array, without whitespace between tokens.

The field names of the first 100 objects together decide the defaults. A later object may add a title field. If it has a
field that would replace the selected title or value, the file is refused until options select them. An object may lack
the title, and any of several `--value-field`s, which is then stored as `null`.

### Import speed

The publisher rewrites at most 32 MB of rows a second by default, which limits large imports. A title that is changed,
deleted, or added outside a large import also rewrites 10 to 80 KB of the search index, and single edits wait for up to
2 s behind such a batch. `tpir table create` is not paced. [performance.md](../docs/performance.md#edits-and-imports) has measured times.

An import keeps the keys in memory, but not the values.

### Export

Binary values go in `value_base64`. In CSV and TSV, a cell gets a leading `'` if a spreadsheet could read it as a formula,
a number or a date: if it starts with anything but a letter or one of `{ [ " <`, is `true` or `false`, or resembles
`SEPT2`. The `escaped_fields` column names those cells, and import removes the `'` from them.

### History

The publisher records every put and delete: the credential, the leader's time, the import, and the previous record. `put`,
`delete`, `import` and `revert` also record `--author` and `--reason`, unverified. Operators never receive the history.
`tpir table create` and changes of credentials or search rules are not recorded.

### Revert an import

- A record that was put or deleted later, even during the revert, stays and is listed. Revert the newer of two imports first.
- Each credential has its own imports. If several have used an id, add `--editor NAME`.
- `--dry-run` writes nothing. If a revert is interrupted, run it again. Stop a running import before you revert it.
- A revert is itself an import: `tpir revert revert:release-17` undoes it.
- If the history may lack a part of the import, the revert needs `--allow-incomplete`. A record that was changed in a
  gap still stays.
- After restoring many deleted titles, the command runs a [relayout](../docs/editing.md#relayout) to index them.

### Revert a leaked credential

The rules above apply. Both commands take `--after-version` and `--before-version`, and read all history in between.
Check the search rules yourself.

### Durability and size

A majority of the replicas has fsynced an edit's history before the acknowledgment. A replica with an empty, old or corrupt
file copies what it lacks from the others, and `/readyz` fails until then. **The history does not survive the loss of
every publisher disk**, although the table does. Each reply lists the gaps, expired history included.

### Relayout

Within a layout, a table keeps its compression dictionary and only grows. A relayout rebuilds it with a new dictionary,
geometry and search index while lookups continue. Records, credentials and idempotency keys stay, and readers need no
new configuration. Edits pause briefly at the [switch](../docs/replication.md#relayout-steps).

| Option | Effect |
|---|---|
| `--dry-run` | Compresses and places the records, prints the figures, and changes nothing |
| `--row-bytes N` | Sets the row width. Later relayouts keep it, as they keep that of `table create --row-bytes`, until N is 0. |
| `--allow-missing-operators` | Switches with five or six operators. The others copy the table afterwards; until then, lookups tolerate that many fewer faults. |
| `--json` | Prints `version`, `old_layout` and `new_layout` |

The exit code is 3 if the relayout fails, and the table then keeps its layout. Interrupting the command does not stop the
relayout. Running it again joins the relayout, or replaces it if `--dry-run` or `--row-bytes` differ. Programs use
`POST` and `GET /v1/relayout`, as described in [openapi.json](../docs/openapi.json).

### Relayout limits

| Resource | Limit |
|---|---|
| CPU | The leader builds on half of its cores, and every node verifies the result. On a busy host that the nodes share, lookups [slow down and some are refused](../docs/performance.md#relayout). |
| The tail: records edited while the nodes load the new layout | 10,000 records, 48 MiB of values, 1,200 new titles (from 50,000 records), and 80 MiB of search index rows (roughly 1,000 changed titles in a table of 1M). Ten times that during the build. A longer tail fails the relayout, never an edit, and the command starts again once edits are few. |

## docs/edit-api.md

### Introduction

Editors change the table through JSON over HTTPS (HTTP/1.1 or HTTP/2) at the publisher.
[openapi.json](../docs/openapi.json) has the schemas. `tpir put`, `delete`, `import` and `export` use this API, as does
`tpir_editor::ApiClient` in Rust. The API is not private: the publisher sees every key.

### Routes

| Route | Purpose |
|---|---|
| `GET /v1/status` | Whether this replica is ready, and the leader. Needs no credential. |
| `POST /v1/edits` | Put and delete records, in one version or not at all. |
| `POST /v1/read` | Read the newest record with a key, and its `content_hash`. |
| `GET`, `POST /v1/keys` | Stream the key, value size and hashes of every record of one version. |
| `GET`, `POST /v1/export` | Stream every record of one version. For both streams, `POST` takes `{"key_prefixes": ["es/"]}`. |
| `/v1/history`, `/v1/activity`, `/v1/imports`, `/v1/revert`, `/v1/later-edits` | See [history](../docs/edit-api.md#history). |
| `GET /v1/table` | The newest version's limits, signed manifest, directory and dictionary. |
| `POST /v1/reserve` | Grow the table ahead of a bulk insert, or raise `max_value_bytes`. Give `total_bytes` after compression; only a relayout returns unused capacity. |
| `POST`, `GET /v1/relayout` | Start a [relayout](../docs/editing.md#relayout), and follow its progress. |
| `GET`, `POST /v1/search-rules` | Read or replace the [synonyms and pins](../docs/client.md#synonyms-and-pins). |
| `GET`, `POST /v1/editors` | List, issue and revoke credentials, and set quotas. Needs a certificate of the owner. |

A stream is JSON Lines: `{"start":{"version":2}}`, then a `{"record":{...}}` for each record, then
`{"end":{"record_count":1}}`. A stream without the end line is incomplete.

### Validation

The API ignores nothing that could change a request's meaning. Each of these gets 400 `invalid_request`:

| Input | Instead |
|---|---|
| `null` in any field | Omit the field. For a key whose `content_hash` was read as `null`, send `"if_absent": true`. |
| An unknown or repeated field, or an array in place of an object | Follow the schema. The message has the field's path. |
| Any query parameter, or a body with `GET` | No route takes one. Reads always return the newest version. |
| A repeated header that this page names | Send it once. |
| `If-Match`, `If-None-Match` or `If-Unmodified-Since` with `POST` | Use a precondition field. |

### Operations

A `put` has `value` (text) or `value_base64`, and an optional `title`, which the search index covers. It replaces the
whole record, so a `put` without a title removes the title. With `"keep_title": true` instead of `title`, the record
keeps the title that it has when the operation is applied. Deleting an absent key succeeds.

A `put` may also have `keywords`, an array of strings, and `rank`, an integer; see [search](../docs/client.md#keywords-and-rank).
Either stays as it was if the `put` omits it, unless the `put` removes the title. `[]` and `0` clear them.

`value_hash` is BLAKE3 of the value. `content_hash` equals it for a record without a title, and is otherwise the keyed
BLAKE3 of the title with `value_hash` as the key. Keywords or a rank change it further; treat it as opaque.

### Large records

Rows are at least 1.5 times as wide as the largest record after compression, and every lookup downloads five rows.
`max_value_bytes` itself costs nothing. A put whose record would raise the traffic of every lookup by over a quarter and
by over 100 KB gets 409, with the figures in the message. `"allow_wider_rows": true` in that operation confirms it. A
record of up to 13 KB after compression never needs that. Rows stay wide after the record is deleted, until a relayout.

### Bulk inserts

A new title rewrites about 25 KB of the search index. With `"defer_index": true`, a put that makes a record searchable
skips that: lookups find the record at once, and searches after the next [relayout](../docs/editing.md#relayout), which the
leader then starts by itself. Changes to indexed records are never deferred. Repeating the put without the option
indexes the record at once. `GET /v1/table` has
`unindexed_record_count`, and `can_relayout`, without which a client should not defer.

### Errors and retries

A large reservation grows the table over several versions, and raises `max_value_bytes` in the last. If it is
interrupted, it gets 504 and the capacity added so far remains.

### Limits

Edits are paced by the rows that they rewrite; see [pacing](../docs/replication.md#pacing). A bulk release is cheapest when
sorted by row, which `tpir import` does.

### Credentials

Adding an existing name replaces its token, prefixes and expiry, which is by the leader's clock. Without `--prefix`, an editor may read and change every record.
Once `revoke` returns, no further edit of that editor is applied, even one that was already queued.

The table itself stores each name and token hash, under keys that editors cannot write, so recovery from the mirrors
keeps every revocation. Operators and readers can see the names: use a role such as `cms`, not a person's name.

### Key prefixes

A credential may have up to 15 prefixes, which are compared as bytes. They are as public as its name.

In full search lists and in results, prefixes take turns of eight records, so one cannot displace the others. That holds
for a prefix that ends in its first, second or third `/` or `:`; `tpir editor add` needs `--allow-any-prefix` for another.

## docs/client.md

### Introduction

`tpir get`, `tpir search` and the `tpir-client` crate find and fetch verified records without revealing which. The
[protocol](../docs/protocol.md) page describes how, and [browser](../docs/browser.md) and [apps](../docs/apps.md) cover other languages.

### Lookup

To read your own edit, pass the version that `tpir put` printed as `--min-version`. The timeout covers the whole
lookup and is 30 s by default; raise it on a link slower than about 200 kbit/s. While it prints, the command waits up to
1 s for the remaining operators' replies.

### Rust library

Keep one `Client` and clone it. Clones share the connections, the directory and the version floor, and run up to
1,024 lookups or searches at once (`ClientOptions::max_concurrent_lookups`). Further ones wait in order, within their timeout.

| Item | Use |
|---|---|
| `Client::search` | [Search](../docs/client.md#search) privately |
| `Client::fetch_row`, `Client::fetch_search` | Only the network phase of `get` and `search`; see [timing](../docs/client.md#timing) |
| `Client::is_config_outdated` | Ask the user to update before lookups fail. `tpir get` and `tpir search` print a warning |
| `Client::fork` | Another logical reader with its own floor, on the same connections |
| `ClientFactory`, `ClientOptions` | Set the timeout, floor file and endpoint policy; create many clients cheaply; count bytes |
| `EndpointPolicy::Spread` | Distribute queries over all replicas by weight. The default, `Sticky`, keeps one per operator for 60 s |

Failed requests are logged through `tracing` at debug level. No log, error or `Debug` output holds a key, a record
or a share. Every lookup takes its randomness from the operating system, so a process may `fork`.

### Search

A reader finds a record's key without revealing the term. The index has a matrix of its own, so it is fetched by
private lookups and verified like the records. The publisher updates it in the same version as each edit. It covers the
records that have a title or keywords. To save a round trip, a search may read a version up to 20 s older than a lookup
would, which is still within the 60 s of [P3](../docs/threat-model.md#p3-durability-and-freshness).

### Matching

| The term has | Example | Finds |
|---|---|---|
| A whole title | | That title, first |
| A question | `symptoms of asthma` | "Asthma". Rare words weigh more, and not all must match |
| English inflections | `strokes` | "Stroke" |
| Wrong letters: one from 4 letters, two from 6, three from 8 | `asthama` | "Asthma" |
| Split or joined words | `gall stones`, `hayfever` | "Gallstones", "Hay Fever" |
| Beginnings of words | `kidney sto` | "Kidney Stones" |
| A sign | `blood group O-`, `O negative` | "Blood group O-". A title with the opposite sign is approximate |
| A Roman numeral up to 39, or its digits | `type ii diabetes`, `factor 8` | "Type 2 diabetes", "Factor VIII" |
| An *inner word*: after an Arabic or Hebrew prefix, in Thai, Lao, Khmer, Burmese or Korean, or in a code of up to 12 characters | `سكري`, `천식`, `a1c` | "مرض السكري", "소아천식", "HbA1c test" |
| One of the 12 most characteristic words of the value's first 4 KiB | `ocd`, `pimples`, `warfarin` | "Obsessive-Compulsive Disorder", "Acne", "Blood Thinners" |

Word order, case, accents, apostrophes and character width are ignored: `menieres` finds "Ménière’s". Each ideograph or
kana is a word. English stop words (`of`, `what`, `my`, ...) only break ties, unless there are no other words. A title
that the term covers fully precedes a longer one, and near-duplicates move down.

The index keeps about 60 records for each word, those with the shortest titles. From about 30,000 titles it also keeps
up to ten for each two or three common words; see the [figures](../docs/performance.md#search). Flags describe the result:

### Synonyms and pins

`tpir search-rules set FILE --config DIR/editor.toml` replaces all rules in one version, and `get` prints them. Both need a
credential without key prefixes, and name each pinned key that has no searchable record. A model wrote the
[starter rules](../crates/cli/assets/health_search_rules.toml) for health guides; have a clinician review them.

A phrase matches consecutive words in any inflection, and a pin's phrase also matches a synonym's meaning. The limits are
50 pins, 128 bytes for a phrase, and 32 KiB as JSON. Readers download the rules with the vocabulary, so they are public and
cost no lookup. Exports and the history omit them: keep the file.

### Keywords and rank

Keywords find a record as title words do. Results do not show them, but they are as public as the table. Use them for
brand names and lay terms that the text lacks. A record with keywords and no title is listed under its key.

The rank multiplies a record's score: by 1.05 at 1, by 1.25 at 10, and by at most 1.5. A negative rank lowers it alike.
It also decides which records a full list keeps. See [editing](../docs/editing.md) and the [edit API](../docs/edit-api.md#operations).

### Index rebuilds

Word weights and spelling corrections come from the table as it was when the index was built. Newer words are found
too, but are corrected only after their first few letters. The leader rebuilds the index in an
[automatic relayout](../docs/editing.md#automatic-relayouts) once titles or hints have changed 32 times and as often as half
the records, once deletions have nearly emptied full lists, or if another release built it. An import that leaves its
records to a rebuild makes `is_exhaustive` false until then. A deleted or retitled record is never returned.

### Search privacy

| Property | Mechanism |
|---|---|
| Fixed traffic | Every search makes four lookups in one round, at one version; three in a table of over about 1.2M titles. Unneeded lookups are made anyway. The vocabulary is the same for every term, and is downloaded in the clear. |
| Term-independent timing | Choosing the lookups, and ranking, each have a hard [deadline](../docs/client.md#timing). A restart reuses the chosen lookups while the vocabulary is the same. |
| Fixed failure behaviour | A refusal does not depend on the term. A malformed list is reported only after all lookups. |
| No request per keystroke | The page searches only on submission. |

### Timing

`ClientOptions::accepts_late_results` waits for a late record or ranking, and lowers the 20 ms to 1 ms. Set it only if a
person reads each result before any further request. `tpir bench` and the page set it. `fetch_row` and `fetch_search`
leave that step to you; `tpir get` and `tpir search` use them, and close without waiting for it.

### Version floor

A client never returns a lower version than it has returned before. With `floor_file` in `client.toml`, this holds
across restarts and across processes that share the file. The client locks, updates and syncs the file before it returns
a result. A file that is truncated, fails its checksum or belongs to another table is an error. A file without
a checksum is accepted, and gets one when the floor next rises. Deleting it resets the floor.

The directory `<floor_file>.roots` holds the root documents and operators that the client has learned, one checksummed
file for each change. A client reads it when it starts, and writes it before it returns a result. A damaged file is an
error. Deleting the directory returns the client to what `client.toml` says.

## docs/browser.md

### Introduction

`web/` holds the npm package `tpir-client` and the readers' page. Both run the Rust lookup and search code, compiled to
WebAssembly, and talk to the seven operators directly. TypeScript supplies only the network, the clock, storage and threads.

### Publishing the page

| Concern | Behaviour of the page |
|---|---|
| Keys, terms and titles | Never in a URL, the history or the tab's title. Autocomplete and spell checking are off. |
| Closed guides | Removed from the document, so Forward cannot show them. Leaving the page also clears the results and the fields. The fields have no Undo. |
| Requests | `POST` with no cookie, referrer or preflight. The page connects to five operators and fetches the search index's metadata when it loads, and the records' after a search; focus and keystrokes cause no request. Redirects fail. Replies have size and time limits. |
| What operators see | The reader's address, the times of the page's load and of each request, and the browser's own headers, such as `Origin` and `User-Agent`. |
| Slow links | A search submitted before the script has loaded runs once it has. After 1.5 s the page shows the bytes received. |
| Equal titles | Numbered, and shown with their keys. To help readers choose, put what differs, such as the town, in the title. |
| Content Security Policy | Own assets and the operators' URLs only, one inline script by its hash, and no HTML sinks (Trusted Types). |
| Storage | The version floor, in IndexedDB, shared by tabs. If storage is blocked or full, the floor lasts until the tab reloads. A damaged floor is refused. |

### Record content

| Value | Shown as |
|---|---|
| A JSON object or array | Labelled fields, in the stored order, with numbers as written. A string of several lines is Markdown. |
| Other UTF-8 text | Markdown: headings, lists, tables, rules, emphasis, inline code and links. Line breaks are kept. In a text without any, three or more spaces start a paragraph. |

- Raw HTML, block quotes, code blocks, reference links and `~` stay as written, and so does a `*` that may be a product
  or a footnote mark. List items keep their numbers and their `+` or `-`, and table rows their excess cells. A table
  wider than the screen becomes labelled fields. Content nested more than 16 levels deep is shown as source text.
- Nothing loads by itself. An image becomes a link. A link must be `https`, `http`, `mailto` or `tel`, and opens a
  warning that following it is not private. Only then does its URL enter the document.
- A number after a label such as `Phone:`, or in a JSON field of such a name, is a `tel` link.
- Each line, list item and cell takes its direction from its first letter. Put U+200F before a right-to-left line that
  starts with a Latin name. Numbers, with their signs and Latin units, run left to right in any line.

### Translations

Name each UTF-8 file after its language, such as `ar.json`, `pt-BR.json` or `zh-Hant.json`; `en.json` changes the
English text. The page uses the first of the browser's languages that has a file in any region, and otherwise English.
Right-to-left scripts mirror the layout. All translations are inside `index.html`, so the choice causes no request.

`title` replaces `--title`. A message with `{count}` may have CLDR plural forms. An unknown name or a changed
`{parameter}` is an error. A missing message stays in English, with a warning. The notice for browsers without
JavaScript is always in English.

### Using the package

| | `tpir-client` | `tpir-client/node` (Node.js 20 or later) |
|---|---|---|
| Transport | `fetch` to `browser_urls` | HTTP/2 over TLS 1.3 to `endpoints` and advertised replicas, trusting only each operator's CA |
| Floor | IndexedDB; in memory if storage is blocked | The directory `<floor_file>.d`, separate from the floor of `tpir get`, whose file names carry a checksum; in memory without `floor_file` |

| Call | Result |
|---|---|
| `createClient(config, { timeoutMs, floorStore, wasmUrl, onOutdatedConfig })` | A `Client`. The default timeout is 30 s per lookup; within it, a request fails only when its reply stops arriving. `wasmUrl` is for bundlers that do not resolve `import.meta.url` assets. `onOutdatedConfig` receives a message, once, if the client cannot follow the operators' changes; the default is `console.warn`. |
| `client.prepare(operation)` | Connects and fetches the public state that `"search"` or `"get"` needs, by default both. It ignores operators' failures and need not be awaited. Do not call it on focus or on a keystroke. |
| `client.search(term, { onProgress, acceptsLateResult, preparesGet })` | `{ hits: [{ key, title }], isExhaustive, isApproximate, isWeak }`, from one version; see [search](../docs/client.md#search). `onProgress` receives `{ receivedByteCount }`. `preparesGet` starts `prepare("get")` when the last reply has arrived, so the download neither slows the search nor shows how long ranking took. |

### Threads

All clients of a page or process share two workers, each with an instance of the module.

| Thread | Work |
|---|---|
| Network worker | Every request, the verification of answers, and the default floor store. It parses no row. |
| Decoder worker | Finding and decompressing the record in a row, choosing a search's lookups, and ranking |
| Application | Calls and results, rendering, and a custom `floorStore` |

The decoder has the Rust client's [deadlines](../docs/client.md#timing): 25 ms for a record, or 10 ms with `acceptsLateResult`,
and 10 ms more than the round delay for a search. In Node.js, connections close a whole number of 250 ms intervals after
the last request, on `close()` and when the process ends without `process.exit()`. The application's own work before
its next call remains visible.
