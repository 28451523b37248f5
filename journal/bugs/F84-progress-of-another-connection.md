# F84: requests on a dead connection never timed out

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After its connections died silently, a client's lookups timed out while later ones succeeded.

## Cause

Progress was counted over all of an endpoint's connections.

## Fix

A successor gets its own `HttpClient`, and a request fails when its own has received nothing for the idle timeout. This
is inside `HttpTransport::post`, so it also holds behind wrappers. Failing the old requests at the successor's first
reply was rejected: on a slow link they may still be uploading. Node.js and browsers count each reply's own bytes.

## Cost

One timer for each request.

## Test

`check_request_on_a_dead_connection_fails_while_its_successor_is_busy` in `crates/client/client/tests/connections.rs`.
