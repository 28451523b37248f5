# F134: a slow resolver refused every native lookup

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With the first name server down, each name resolved after 5 s, and every lookup was `unavailable`.

## Cause

The connection timeout of 5 s included the resolution.

## Fix

Resolution has its own timeout of 20 s, for nodes and editors too.

## Cost

A name that never resolves fails later.

## Test

`reproductions/clients/slow_resolver_refuses_native_lookups.py`. No unit test replaces the system's resolver.
