# Finds at 338c9c1: clients, page and search

By an independent model tester. "Fix" is a suggestion. Each script exits 1 with the bug and 0 with `--control`. They take TPIR and
TPIR_CHECKOUT from the environment. `support.mjs` and `client_test_support.py` are unchanged copies from `page/` and `clients/`.

## F121. Node.js refuses every lookup if the operators' names are dual-stack and the round trip exceeds 250 ms
- Kind: refusal (plain use, no fault). Promises: B5, C13, L11.
- Steps: the endpoints are names with an A and an AAAA record. The reader has only a link-local IPv6 address, and a round trip of 300 ms.
- Got: every `get` is refused as `unavailable`, with seven healthy operators. `tpir get` succeeds with the same file. Control (200 ms): all found.
- Cause: web/src/workers/http2-transport.ts `#getSession` uses Node.js 20's default `autoSelectFamily`. That *cancels* the IPv4 attempt after
  250 ms and moves to IPv6, which fails at once. The native `dial.rs` keeps earlier attempts running. Tested with Node.js 20.20.2 only.
- Fix: open the socket with `createConnection` and race the addresses as `dial.rs` does (F78 to F80 need to own the socket too). A larger
  `autoSelectFamilyAttemptTimeout` only moves the limit.
- Script: node_dual_stack_name_on_slow_link.py

## F122. A stop word decides the meaning: "adrenaline IM dose" lists the intravenous dose first, as an exact match
- Kind: wrong (ranking and flag). Promises: S3, S6.
- Steps: titles `Adrenaline IV dose` and `Adrenaline IM dose for adults and children`. Likewise "migraine with aura" lists `Migraine without aura`
  first, and "painkillers you can't take on warfarin" lists `Painkillers you can take on warfarin`.
- Got: 3 of 3, with `is_approximate` false. Control ("SC", "featuring", "cannot"): 0 of 3.
- Cause: crates/core/search/src/text.rs `STOP_WORDS` has `im`, `with`, `cant`, `dont`, `wont`, `doesnt`, `me`, `as`, `am` and `her`. token.rs
  `select_content_tokens` drops them from the term, and ranking.rs `rate_candidate` gives at most 15% for them, less than a shorter title gains.
- Fix: in the reader, treat negations and a stop word that the title writes in capitals as content words; let `with` contradict `without`; order a
  title with every typed word before one that lacks a word.
- Script: stop_word_selects_opposite_guide.mjs

## F123. A synonym removes `<` and `>`: "acetaminophen dose <12 years" lists the dose for over 12 first, as an exact match
- Kind: wrong (ranking). Promises: S4 (signs), S7. Not F48: the same term without the synonym is ranked correctly.
- Got: 2 of 2. Control ("paracetamol" typed): 0 of 2.
- Cause: phrases.rs `replace_synonyms` rebuilds the term as text with the sign *after* the word (`12<`), where `split_tokens` ignores it. The synonym
  query then equals the opposite title, and gets `EXACT_TITLE_BONUS`.
- Fix: replace tokens, not text.
- Script: synonym_drops_leading_sign.mjs

## F124. Crisis pins do not match in Thai, Korean, Arabic or Hebrew sentences
- Kind: broken promise (plain use, safety). Promise: S7, with S5.
- Steps: pin `ฆ่าตัวตาย`, `자살`, `انتحار`, `התאבדות`. Search `อยากฆ่าตัวตาย`, `자살하고 싶어요`, `أفكر في الانتحار`, `חושב על ההתאבדות`.
- Got: no hit in 4 of 4. Each term contains the phrase. Control (spaces around the phrase): 0 of 4.
- Cause: phrases.rs `list_suffixes` and `match_prefix` compare whole space-separated tokens; `list_inner_words` is used only for titles. Synonyms share this.
- Fix: let a phrase start at an inner word, and end inside a token in scripts without spaces and in Korean.
- Script: pin_misses_phrase_inside_word.mjs

## F125. An apostrophe typed as ´, ` or ‘ disables pins: "I don´t want to live" finds nothing
- Kind: broken promise (plain use, safety). Promises: S4 (apostrophes are ignored), S7.
- Steps: the shipped starter rules; "can´t breathe", "I don´t want to live", "baby won´t wake up". Got: 9 of 9 without the pin. Control (U+2019): 0 of 3.
- Cause: text.rs `visit_word_spans` ignores only `'`, U+2019 and U+02BC. NFKD turns U+00B4 into a space and an accent.
- Fix: map U+00B4, U+0060, U+2018, U+02BB and U+2032 between letters to `'` before the decomposition. The term alone needs no new index.
- Script: apostrophe_variant_disables_pins.mjs

## F126. A phone link drops the star of a short code: "helpline: *4141" dials 4141
- Kind: wrong. Promises: L7, L8. Star codes are the usual numbers of Israeli health funds, and *4141 is Chile's suicide line.
- Got: 6 of 6 (text, Hebrew, JSON; Chromium and Firefox). Control (no star): 0 of 6.
- Cause: web/page/content/phone.ts `LABEL_PATTERN` and the colon test in `linkPhoneNumbers` take the `*` for an emphasis mark of the label.
- Fix: a `*` or `#` in the same text node, directly before the digits, belongs to the number.
- Script: phone_link_drops_star.mjs

## F127. A phone link joins two sentences or ends inside the number: "Call 911. 1-800-222-1222 for poison control" dials 91118002221222
- Kind: wrong. Promise: L8. The kind of F45, but its suggested fix covers none of these.
- Got: also 999111 for `Emergency phone: 999. 111 for advice`; 1800222 for a hard-wrapped `call 1 800 222⏎1222`; 116 for `Helpline: 116⏎123`;
  0800123 for `Phone: 0800 123 **456**`. 10 of 10. Control: 0 of 10. Seen once without a script: `0044 (0)20 7946 0000` keeps the trunk zero.
- Cause: phone.ts `NUMBER_PATTERN` allows `. ` between digits, and its `$` matches at each line end and at the end of each text node.
- Fix: end a number at `. `; link nothing if a digit follows across a line break or a node boundary.
- Script: phone_link_has_wrong_boundary.mjs

## F128. Backticks typed as apostrophes vanish: the Spanish decimal "2`5 ml" is drawn "25 ml"
- Kind: wrong. Promise: L7. Needs two backticks in one paragraph. Only the font between them differs.
- Got: 6 of 6 (Chromium and Firefox). Control (U+0027): 0 of 6.
- Cause: web/page/content/markdown.ts `#renderNode` renders every `inlineCode`, without a test like `isIntendedEmphasis`.
- Fix: keep the source if a delimiter has a letter or digit on its outer side.
- Script: backtick_between_digits_is_dropped.mjs

## F129. A soft hyphen has no width: "1-2 tablets" with U+00AD is drawn "12 tablets"
- Kind: wrong. Promise: L7. The kind of F40, but U+00AD is a format character (Cf), which its suggested fix omits. PDF extraction can produce it for hyphens.
- Got: `Take 12 tablets every 46 hours`, `Store at 20 °C`, `510 mg`; 6 of 6. Control (U+002D): 0 of 6. U+200B and U+2063 between digits do the same.
- Cause: markdown.ts and json.ts pass it to the browser, which draws it only at a line break.
- Fix: draw U+00AD as a hyphen before or after a digit, and any other default-ignorable character between digits as a space.
- Script: soft_hyphen_joins_digits.mjs

## F130. The beginning of a keyword finds nothing after the first 64 bytes of keywords
- Kind: broken promise (minor). Promise: S8 (the limit is 1,024 bytes).
- Got: "tachip" and "acetamin" find nothing after seven other brand names; the whole word works. 2 of 2. Control (these keywords first): 0 of 2.
- Cause: writer/indexer.rs `OwnedEntry::new` keeps 64 bytes, and `list_postings` gives a prefix posting `text_strength` 0, so the reader has no evidence and drops it.
- Fix: put the keyword that caused a posting into that posting's entry.
- Script: late_keyword_prefix_not_found.mjs

## F131. A pin's phrase after byte 1,024 of the term is ignored
- Kind: broken promise (minor). Promise: S7. No limit is documented, and the page's field has none.
- Got: 612 Cyrillic characters that end in the phrase find nothing. Control (200 characters): pinned.
- Cause: query.rs `Query::new` cuts the term before `find_pins`. Fix: match pins on the whole term, or refuse a longer term locally.
- Script: long_term_disables_pins.mjs

## F132. After a `fork`, Rust workers reuse the TLS keystream, and a passive observer reads which rows they fetch
- Kind: leak. Promises: L2 and docs/client.md ("A process may `fork`"), B1, P1 (the network is not trusted).
- Steps: a Rust process makes one lookup on a current-thread runtime and forks two workers. Each calls `get` with the inherited client and runtime, within 3 s.
- Got: both encrypt their shares with the same keys and sequence numbers. The XOR of the ten recorded ciphertexts has 0 or 1 of 7,696 bits set, and the bit's
  index is fixed by the keys within one table (with key-1: 2931 for key-2, twice; 8426 for key-4; 3731 for key-5). The observer needs no secret and no operator.
  6 of 6 pairs, in 2 runs. Control (a new
  client in each worker): about 3,860 bits. This XOR shows the group of rows in one half of the table; I did not derive the combination for the other half.
- Limits: tokio itself does not support using a runtime after a fork, but nothing in tpir says so or stops it. Python and Kotlin have a guard.
- Cause: crates/client/client/src/native/transport.rs `get_http_client` returns the parent's connections. tests/fork.rs creates a new client in each child.
- Fix: record the process id in `Client` and in the connection's writer; refuse or reconnect when it differs, and never write to an inherited socket.
- Script: fork_reuses_tls_keystream.py

## F133. Two operators whose name servers are down stop a Node.js reader from reaching the other five
- Kind: refusal (an ordinary outage of two operators). Promises: B5, B14, C13, L11.
- Steps: the endpoints are host names, as docs/deployment.md shows. Operators 1 and 2 are down, and queries for their names get no reply.
- Got: of 12 new Node.js readers, 8 were refused (`unavailable` or `timed_out`) and 2 took 20 s. In a second run, 5 and 2. `tpir get` exits after 1 s. Control (down, but the names
  resolve): 12 of 12 in 0.15 s.
- Cause: http2-transport.ts `#getSession` uses `dns.lookup`. libuv runs at most two `getaddrinfo` calls at once in a process, and cannot cancel one, so
  the two dead names take both threads, and each retry takes them again. (Cause read from the behaviour and libuv's design, not traced.)
- Fix: pass a `lookup` that uses `dns.Resolver` (c-ares), one for each operator; with `dns.lookup` as a fallback, never run a second call for a name that is outstanding.
- Script: node_dead_names_block_resolution.py (with mock_resolver.py)

## F134. With the reader's first name server down, the native client refuses every lookup
- Kind: refusal (an ordinary fault; seven healthy operators). Promises: B5, C13. Shown with `tpir get`; Rust, Python and Kotlin use the same code.
- Steps: two `nameserver` lines, the first silent, default resolver options, no local cache. `getent` resolves each name after 5 s.
- Got: `tpir get --timeout 60` is refused as `unavailable` after 6 to 10 s, 3 of 3. Control (both answer): found.
- Cause: crates/core/transport/src/connection.rs `run_connection`: `CONNECT_TIMEOUT` (5 s) includes the resolution, and equals glibc's timeout for one name server.
  The late result is discarded, so every attempt fails alike. Nodes and editors dial through the same function (read, not run).
- Fix: start that timeout after the resolution, and keep a late or earlier result for the next attempt.
- Script: slow_resolver_refuses_native_lookups.py

## F135. Rust: a clone on a second runtime, or in a forked child, times out for good
- Kind: hang. Promises: L2 (clones share connections; a process may fork), B5.
- Steps: one lookup on a current-thread runtime that is then idle. Use a clone on another thread's runtime, or the client in a forked child with a new runtime.
- Got: 6 of 6 lookups are `timed_out` after 30 s each; the client never reconnects. Control (the first runtime is dropped): 6 of 6 verified.
- Cause: crates/core/transport/src/client.rs `start_connection` spawns the connection, with its keep-alive, on the caller's runtime. Nothing else marks it dead.
- Fix: key connections by runtime and process id, or abandon a connection whose requests time out without a received byte.
- Script: rust_client_on_second_runtime.py (100 s)

## F136. Floor storage ignores the timeout: a Node.js `get` never settles while the disk hangs
- Kind: hang. Promises: C15, L1, L11.
- Got: with a hanging fsync and `timeoutMs` 2000, no outcome in 45 s. `tpir get --timeout 2`, behind another process's floor lock, ends after 30.0 s. Control: found.
- Cause: web/src/workers/stored-state.ts `loadState` and `persistFloor` have no timeout (also for IndexedDB and a custom `floorStore`; read, not run).
  native/floor_file.rs `raise_version` has a fixed `UPDATE_TIMEOUT`.
- Fix: bound both by the lookup's deadline plus a margin, and refuse as `floor_storage`.
- Script: floor_storage_ignores_timeout.py

## F137. A prefixed credential leads by 11 hits, not 5, if the owner's titles are long
- Kind: broken promise (minor). Promise: S8. Got: a lead of 11 with owner's titles of 200 bytes. Control (100 bytes): 5.
- Cause: crates/core/search/src/editor_scopes.rs `limit_shares` counts bytes, also when selection.rs orders the hits. Fix: count entries there.
- Script: scope_share_counts_bytes.mjs

## F138. Rust: `get(b"\xff")` returns the search vocabulary as a found record
- Kind: wrong (minor). Promises: C15 (`invalid_key`), B2. A longer key with that first byte queries the index matrix, which operators can tell, and is "absent".
- Cause: sans_io/secret_query.rs `SecretQuery::new` accepts the reserved prefixes from `Client::get`; `validate_key` checks UTF-8 only for user keys.
- Fix: refuse a key that is not UTF-8 in `get`, `fetch_row` and `fetch_rows`. Control (0xE9): `invalid_key`.
- Script: rust_reserved_key_is_found.py

## F139. Two operators make a native client take 1 GB and stall for over 30 s with endless `103` responses
- Kind: refusal and memory (two faulty operators). Promises: B5, C13, C22.
- Steps: operators 1 and 2 answer a request with `103` HEADERS frames without end. A Python reader makes 4 lookups/s for 30 s.
- Got: a peak of 1,067 MiB, the slowest lookup 34 s, and 1 to 4 of 120 refused as `floor_storage`; 2 of 2. With smaller writes it showed in 2 of 3.
  Control (the two stay silent): 23 MiB, 0.16 s. Node.js only slowed, to at most 8 s.
- Cause: h2 0.4.21 queues every informational response (`Event::InformationalHeaders`), and crates/core/transport/src/connection.rs limits neither their number
  nor the work of one poll. The flood therefore occupies the thread that serves all operators, and probably runs out the floor's 30 s timer.
- Fix: fail the connection at a 1xx response, and limit the frames that one poll reads.
- Script: informational_replies_stall_native_client.py

## Repeats
F121 to F125, F130 to F138: in at least two runs. F126 to F129: in two runs with Chromium and at least one with Firefox. Every control exited 0.
The Rust scripts build with the dev profile and `--offline`. F121, F133 and F134 need root, `unshare` and a private network namespace; F136 needs strace.

## Seen once, without an id or a script
- `tpir search` prints the key `a<TAB>b` as `a b`, which can be another record's key (commands/search.rs `print_lines`).
- In an Arabic list, the bullet of `- ٥ ملغ` is drawn between the number and the unit, like a minus sign (markdown.ts text markers, with direction.ts).
- `am&pm;` is drawn `am±`. `Protein:⏎---` and `- - -` lose their dashes. `#` and emphasis inside a `~~~` block are interpreted.
- "iron 11 tablets" is an exact match for `Iron 1½ tablets`. The Hebrew shin dot, the Arabic tatweel and U+0670 are not ignored: such terms match only as approximate.

## Tried, and held
- 270 s of faults (two operators' scan servers or mirrors killed, terminated or paused, publishers killed, relayouts) under 1,374 edits, with Chromium, Firefox,
  Node.js, Python and `tpir get`. My checker found no wrong, stale, backward or refused read among 8,991. The load was light, and no link was cut.
- 5,476 searches against a model, on tables of 300 and 30,000 titles, under puts, deletes, renames, deferred records, pins, relayouts and publisher kills: no stale
  or deleted hit, missing pin or false `is_exhaustive`. Five searches missed a title, behind 50 hits that began with its case variants; I did not pursue that.
- Floods of unknown, WINDOW_UPDATE, PING, SETTINGS, PRIORITY and padded DATA frames against Python and Node.js: slower, but no refusal or memory growth.
- 60 freezes of a second Chromium tab during its lookup never blocked the first. Firefox works with resistFingerprinting, blocked cookies, private mode and no JIT.

## Not tried
- Kotlin was not run (read only: it rejects lone surrogates). Machine suspend. K14 behind a stream limit. F63, F84 and F87 in browsers and Node.js.
- The missing `translate="no"`: it needs a translation service. F133 and F134 in browsers, F134 on nodes and editors, F121 on newer Node.js.
- Host names with `_`, which `validate_browser_urls` accepts but a Content Security Policy may not. Creating and closing thousands of Node.js clients.
