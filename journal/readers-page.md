# The readers' page

## Markdown that cannot change a dose

Guides are a mix of Markdown and plain text, and nothing marks which. A standard renderer turns `> 38 °C` into a quote
of "38 °C", `2*3*4` into "234", and `2~3 every 4~6` into struck-out text. It renumbers lists and drops a row's excess
cells. The page therefore builds elements from a syntax tree, for a short list of constructs, and shows the source of
everything else. That also needs no HTML sink, so Trusted Types stay on.

| Library | Gzipped | Result |
|---|---|---|
| markdown-it | 43 KB | Not built; the largest. |
| marked 18 | 31 KB | Built first, on the wrong guess that it was 12 KB. Its tokens leave `&micro;` undecoded and lose excess cells. |
| **mdast-util-from-markdown with tables** | 31 KB | Has source offsets, decodes entities, keeps cells, and can disable constructs. |

Its time is quadratic in the lists that one line opens: 0.8 s for 1,500 and 46 s for 8,000. Such a text is shown plain.

All 2,173 MedQuAD guides were rendered in Chromium and compared with their source, ignoring white space. 1,274 have
lists, and the slowest took 17 ms. Two differed: in one an asterisk became a bullet, and in the other two footnote marks
became emphasis. Single-asterisk emphasis across sentences now stays as written.

JSON goes through `jsonc-parser`, because `JSON.parse` turns `4.50` into 4.5, rounds long identifiers and reorders
numeric names.

## Links

Browsers may resolve and connect to an anchor's host on hover or by prediction, which would tell the network which guide
is open. A notice above the guide would not prevent that. A link's URL enters the document only in the warning dialog.

## Connecting early

A request on focus would show operators the exact typing time, so the page connects on load. They still see the time
from load to submission, which contains it. Statuses expire after 3 s and are not refreshed, because a timer would load
the operators for every open tab; most first searches therefore still begin with a head round.

Submit to outcome in Chromium, 4.5 s after load, through a TCP relay with 1.6 Mbit/s each way and 150 ms, over TLS and
HTTP/1.1. Five alternating visits each, format 1, on a loaded host:

| | Without `prepare` | With |
|---|---|---|
| Lookup, 2M x 4 KB geometry, mock operators | 3,122 to 3,151 ms | 2,086 to 2,155 ms |
| Search, 2,173 guides | 3,785 to 3,834 ms | 3,446 to 3,597 ms |

## Equal titles

A hit has only a key and a title, and fetching previews would make traffic depend on the term. Equal titles are numbered
and shown with their keys, which tells them apart but says which is which only if the keys mean something.

## Direction

`dir="auto"` uses the first letter of a whole element, and one paragraph can hold lines in two languages, so text uses
`unicode-bidi: plaintext`. List items and tables also need `dir="auto"`, for markers and column order. Only a screenshot
showed that Firefox aligns a list item by its parent's direction unless it has `text-align: start`.

## Testing in Firefox

Playwright needs its own build of Firefox, or a WebDriver BiDi command (`emulation.setMediaFeaturesOverride`) that
Firefox ESR 153 lacks. Puppeteer drives both stock browsers; version 24 is the last for Node.js 20. Dark mode and the
file download are tested in Chromium only.

## A shed connection

The gate resets a connection before TLS, and `fetch` reports that like any network error. The page blamed the reader's
connection, and dropped the retry time. Reporting `overloaded` would be false in an outage, and a reply would cost the
handshake that the gate saves. The code stays `unavailable`; the page says "busy or cannot be reached" with the retry time,
unless `navigator.onLine` is false.
