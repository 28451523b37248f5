# F74: processes that shared a floor returned versions out of order

## Found by

An independent model tester, on release 0.3.0.

## Symptom

77 of 741 results were below a version that the other process had returned over 5 ms earlier.

## Cause

The floor was stored before the decoding deadline, and only the floor in memory was checked after it.

## Fix

The floor is now stored and checked last: `Step::Verified`, the key-dependent work, the hold, the storage, and then the
return. A caller that resumes over 5 ms after the file was read reads it again. Reading the file a second time in the
old order was rejected: a stored version may have been returned by anybody, so a process would be overtaken by its own
queued results (F77). The script then showed 0 of 766.

## Cost

Another process overtakes a lookup during 20 ms more. Drivers of `Planner` must poll until `Return`.

## Test

`floor_sharing::lookup_that_another_process_overtakes_while_its_row_is_parsed_is_repeated`.
