# F569: rtl latin list is split

- **Found by:** An independent model tester.
- **Symptom:** In a right-to-left line, two spaces after a colon, or a slash before a name, put a dose of a Latin list
  beside the next drug.
- **Cause:** Two spaces end Latin text, and a name after a slash counts as part of a unit.
- **Fix:** Open. None has been tried, and the cause is from reading.
- **Test:** `reproductions/page/rtl_latin_list_is_split.mjs`, which is expected to fail.
