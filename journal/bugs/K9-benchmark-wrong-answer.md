# K9: one wrong answer in a benchmark

Open: not reproduced.

## Found by

A model developer, in a benchmark of release 0.1.0 during which a second generator ran by mistake.

## Probable cause

The checker counts another editor's values as wrong ([figures](../scan-pacing.md)). That run kept no history, so this cannot be proved.

## Attempts

A model tester checked 184,935 further rows. 57 later [fault schedules](../fault-campaign.md) had no wrong answer either, nor had 20 more with 1.8 million answers.

## Change

`tpir bench` keeps its history after any violation. `bench::imported_records_are_never_edited_and_a_trace_is_checked_against_its_table_file`
checks that `tpir check` gives the same report from that file.
