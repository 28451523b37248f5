# K19: old overload advice refused lookups

## Found by

The fault campaign, seed 120.

## Symptom

Lookups were refused for 1 s after false advice had ended.

## Cause

Advice was obeyed for 1 s without asking again.

## Fix

Advice sheds a lookup only once its operator has replied to a request sent after the lookup's start, and is still
overloaded. All lookups share one set of heads each 25 ms.

The first version compared the priority with the new threshold. That is a second chance, and raised the p99 of the
simulated flash crowd from 431 to 648 ms, over its limit of 600. It is now 542 ms.

## Cost

A shed lookup is refused one round trip later.

## Test

`recovery::lookup_is_shed_only_by_advice_from_after_its_start_and_lookups_share_their_heads`, which also compares the
traffic of different keys.
