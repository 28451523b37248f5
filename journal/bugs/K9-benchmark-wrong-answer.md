# K9: one wrong answer in a benchmark

Open: not reproduced.

## Found by

A model developer, in a benchmark of release 0.1.0 during which a second generator ran by mistake.

## Probable cause

The checker counts another editor's values as wrong ([figures](../scan-pacing.md)). That run kept no history, so this cannot be proved.

## Attempts

A model tester checked 184,935 further rows. 57 later [fault schedules](../fault-campaign.md) had no wrong answer either, nor had 20 more with 1.8 million answers.

The mistake was then repeated on release 0.1.0, with histories: two generators on 2,000 records reported 138 and 90 wrong answers. A separate
checker found the same counts from each history alone, and none once it knew both generators' edits. On the current code such a pair
reported 33 and 199, and both kept their histories unasked.

That explains every wrong answer that can be produced this way. The original one can no longer be examined, so no test can show it.

## Change

`tpir bench` keeps its history after any violation. `bench::imported_records_are_never_edited_and_a_trace_is_checked_against_its_table_file`
checks that `tpir check` gives the same report from that file.
