# Indexing deferred records is the leader's duty

In release 0.4.0, a deferred record entered the search index only by a relayout, or by a fallback in the editor's own process. A relayout needs all seven operators, no running
import, a minute since the last one, and the end of a backoff. The fallback guessed from the history which records were deferred. Six bugs followed (F1050 to F1055).

## What is pending

| Option | Result |
|---|---|
| Keep it in the leader's memory | Lost in a crash. |
| Store a version, and read the keys from the history | Not built. The history can have gaps, expires, and does not say which edits were deferred. |
| Store nothing, and index every record again | Hours at 2M records for one deferred key. Kept only for records that release 0.4.0 deferred, whose keys are unknown. |
| A queue of keys in the index matrix | Chosen: `index_backlog.rs`. |

The queue changes in the same version as the records, so it survives every fault that they do, and a relayout drops it with the old index. It costs about the key's size for each record,
against about 500 bytes of postings. An entry is only a key: the leader indexes what the record is then, so a correction or a deletion meanwhile needs no care. Earlier releases ignore
the queue, and still raise the count of unindexed records, by which this one notices records that the queue lacks.

## When to index in place

`leader/backlog_indexing.rs` sends ordinary bulk requests, so they are paced, planned in the background, and passed by single edits. It starts after 10 s, and waits in two cases:

- Over 2,000 records were deferred in the last 10 s. Indexing in place is slower than that load, and would only delay it.
- The backlog is over a twelfth of the table, and a relayout is making progress. One phase may last 15 s longer than all earlier ones together.

Running both at once was rejected for large backlogs: the rewritten lists count towards the relayout's tail, so indexing in place would fail the faster method. A small backlog
accepts that risk, since it must be searchable within 60 s.

The command only starts the relayout and waits for `searchable_version`. Killing it changes nothing.

## A large release of changed records

Its removals are made at once and only its insertions are deferred, so the index never lists a former record (`large-release.md`). A load whose requests wait for the leader is awaited from 200 records in 10 s.

## An index of an earlier revision

Only a relayout adds a text to it, since a replica of 0.3.1 could not remove those postings again. Once an edit has left it incomplete, the leader starts that relayout at once, and allows
missing operators if a mirror has had no receipt for 20 s. Allowing them once the relayout stalled dropped slow operators (F1158). It still needs every publisher replica: one that is down may be of 0.3.1, could lead again, and nothing in that release refuses a newer index.
