# K38: a shed reader's code was `unavailable`

## Found by

It was known from earlier work on the project.

## Symptom

A new reader whose connections were shed was told to check its network.

## Cause

A shed connection looked like any failed one.

## Fix

Native clients and Node.js recognise a reset during the handshake (F83), and refuse as `overloaded`. A browser does so
only if three operators advise overload. For the rest no fix exists: `fetch` hides the cause of a network error, and a
reply would need the handshake that shedding saves. The page's message names both causes.

## Cost

None.

## Test

`failover::shed_reader_opens_few_connections_however_many_endpoints_there_are`.
