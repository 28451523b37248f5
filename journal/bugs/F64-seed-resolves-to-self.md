# F64: shards behind one DNS name dial themselves

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With one name for both shards, some operators stayed unready for good.

## Cause

A seed was one connection to a random address. If that was the server itself, the connection stayed healthy, so the name
was never resolved again.

## Fix

Seeds are resolved every 2 s, and each address is monitored. The default seeds follow the newest published descriptor.

## Cost

One resolution for each seed every 2 s, and a second stream of heartbeats to a peer that advertises a name.

## Test

`scan_discovery::shards_behind_one_dns_name_find_each_other`.
