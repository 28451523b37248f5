# F361: two kinds of permit deadlocked

- **Found by:** An independent model tester.
- **Symptom:** A Rust client with a shared floor file returns nothing until its timeouts after a burst of over 1,040 lookups.
- **Cause:** The first fix of F227 made an overtaken lookup wait for the driver's permit while it held the backlog's.
- **Fix:** That part is undone, and the limit of 16 ends with the contention.
- **Cost:** An overtaken lookup repeats outside `max_concurrent_lookups`.
- **Test:** `recovery::limit_on_overtaken_lookups_ends_with_the_contention`, which also compares the traffic of different keys. Only
  its script covers the deadlock.
