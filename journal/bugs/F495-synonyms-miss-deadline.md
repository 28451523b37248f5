# F495: a pasted paragraph with many synonyms missed the decoding deadline

- **Found by:** A model developer, while fixing F425.
- **Symptom:** On a busy host, 4 and 6 of 16 such searches were refused as `decoding_timed_out`.
- **Cause:** Ranking took time in proportion to the fetched titles and the words of the term, twice with a synonym. The
  text in which pins are matched also grew without a limit as synonyms were replaced.
- **Fix:** The product of title bytes and words has a limit, within which the titles with most words of the term are
  rated. The replaced text has the limit of the term; beyond it, each meaning is matched once by itself. Requests and
  deadlines are unchanged.
- **Cost:** A term of over four words may list fewer hits, and is then not exhaustive. The labelled searches are
  unchanged. The deadline remains a margin: a device that slows down enough during a search refuses any term.
- **Result:** On a busy host the script refused 19 and 25 of 32 terms of 170 and 700 words before the fix. In three runs
  after it, it refused 1 to 3 of 32, and no short term. So a long term still has the smaller margin.
- **Test:** `crates/core/search/tests/long_terms.rs`. Only the script measures the time.
