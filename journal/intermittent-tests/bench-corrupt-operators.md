# A lookup succeeded with three corrupt operators

`bench_checks_every_answer_and_restores_the_table` failed once: with `--corrupt-operators 1,2,3`, 13 of 14 lookups were refused, and one
returned the right record.

Each corrupt operator flipped an independent random bit. Two flips at one position cancel in the XOR of five answers, and that test's rows are
short. This cause comes from reading; the history does not keep the positions. Each operator now flips its own bit of a random byte, so
no two errors cancel. The test is unchanged.
