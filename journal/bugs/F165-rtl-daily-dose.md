# F165: a dose after "per day" is split in a right-to-left line

- **Found by:** An independent model tester, at 4db370b.
- **Symptom:** "1 500 mg" was drawn "500 mg 1", and "140 / 90" as "90 / 140".
- **Cause:** The fix of F38 took the first digit group after a word for day, week or age as that word's number.
- **Fix:** No word splits a number or an expression any more. Digit groups that form a valid number are one value, and an arrow
  below the space shows their stored order, so the drawing is right under both readings. A line break at the space was considered
  and rejected: "500 mg" would start a line.
- **Cost:** "Age 12 250 mg" is as ambiguous as in its source. The example that required it to be split now has `12 25`.
- **Test:** `web/test/page-layout.test.ts`, with the guides of `generated-contexts.ts`, in Chromium and Firefox.
