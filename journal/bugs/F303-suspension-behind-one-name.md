# F303: a suspension reached one server of each name

## Found by

An independent model tester.

## Symptom

With two shards behind each DNS name, `tpir owner suspend` exited with 0, and 7 of 14 servers advised readers of it.

## Cause

The command made one connection to each name.

## Fix

It sends to every address of a name, and lists each.

## Cost

A host without an IPv6 route lists a failure for each IPv6 address.

## What remains

Of the servers behind one load balancer that advertise no address of their own, the command reaches one.

## Test

`scan_discovery::a_new_replica_and_a_suspension_reach_every_shard_that_advertises_one_dns_name`.
