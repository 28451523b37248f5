# Kotlin, Swift and Python bindings

## Problem

A Python service had to put the key on a command line, and a phone app had no client. The privacy invariant must survive
the language boundary: the application's code may never run on the thread that answers pings.

## Calls

| Option | Result |
|---|---|
| `async` methods beside blocking ones | Built first. Python's coroutines passed. Kotlin hung in `suspend fun main`: without a dispatcher the continuation resumes inside UniFFI 0.31's wake-up, which holds the lock that the next poll takes. It had also resumed on the network thread, where the application's code would have run |
| **Blocking methods, over one network thread for each client** | Chosen. No foreign code runs on that thread, Kotlin needs no coroutine library, and each language has one line that makes a blocking call asynchronous |

UniFFI 0.33 no longer holds that lock. Asynchronous methods would still have to wake their callers from another thread.

A runtime for each client, not a global one, lets a server that forks create clients in its children. A client that
was inherited has no thread, so its calls fail at once instead of hanging.

## Generator

| Option | Result |
|---|---|
| `cargo install uniffi --features cli --debug` | 143 s on two cores of a shared host, more than the whole budget of this test |
| **The `uniffi-bindgen` wheel, 0.31.0** | Chosen. It installs in seconds, and pins the crate to that version. Its metadata names no author, so a release should be generated with the crate's own command at the same version |
| maturin for the wheel | Not tried. It builds one package, whose dependencies then have other features than the workspace's; the same effect cost 104 s on four cores for `cargo test -p tpir-client` |

Type checkers cannot see the variants of a UniFFI error in Python, so the package's `__init__.py` declares them.

Neither Debian 12 nor conda-forge has a Swift compiler, so the Swift source has never been compiled.
