# F901: bodies of many short strings exhaust the leader's memory

## Found by

A model tester's lead, confirmed on the real programs.

## Symptom

Sixteen clients that sent puts with four million keywords took the leader to 5,387 MiB.

## Cause

Admission counted the bytes of a body, but four bytes of JSON become a string of over 32. The permit also ended with a cancelled request,
while its parser ran on.

## Fix

A body counts with at least 16 bytes for each quotation mark, and the parser holds the permit. The peak was then 675 MiB. A limit on each
array would not do: 8,000 legal operations can have as many keywords.

## Cost

Only two such requests are open at once; others get 429.

## Test

`a_body_of_many_strings_counts_with_its_size_after_parsing`, and the script.
