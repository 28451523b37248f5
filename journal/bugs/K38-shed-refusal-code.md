# K38: a shed reader's code was `unavailable`

## Found by

It was known from earlier work on the project.

## Symptom

A new reader whose connections were shed was told to check its network.

## Cause

A shed connection looked like any failed one.

## Fix

Native clients and Node.js recognise a reset during the handshake (F83), and refuse as `overloaded`. A browser does so
only if three operators advise overload. The page's message names both causes.

For the rest no fix exists. Take a new reader in a browser:

1. Each server is overloaded, accepts the connection and resets it.
2. Each server is down behind a TCP proxy, which accepts the connection and closes it.

`fetch` rejects in the same way and after the same round trips in both. In Chromium and Firefox, a reset, a close and a closed port gave the same
`TypeError` and message, without a cause or any connection timing. To say more, a server needs the TLS handshake, which the admission invariant forbids it to spend.

The Swift binding has still not been compiled: no compiler was available.

## Cost

None.

## Test

`failover::shed_reader_opens_few_connections_however_many_endpoints_there_are`.
