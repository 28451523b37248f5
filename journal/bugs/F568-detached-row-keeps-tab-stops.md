# F568: detached row keeps tab stops

- **Found by:** An independent model tester.
- **Symptom:** The page can draw a single row that is detached from its table below another heading. Repeat the header
  above such a row.
- **Cause:** A single row of spaces, of leading tabs, or after a Markdown table is still a paragraph.
- **Fix:** Open. None has been tried, and the cause is from reading.
- **Test:** `reproductions/page/detached_row_keeps_tab_stops.mjs`, which is expected to fail.
