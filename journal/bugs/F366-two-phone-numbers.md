# F366: a link dials an asterisk, or two numbers

- **Found by:** An independent model tester.
- **Symptom:** `*Phone: *1-800-222-1222` dialled a star, and "Tel: 112 113" dials 112113.
- **Cause:** The asterisk ended emphasis. Two short numbers have the shape of one with two groups.
- **Fix:** A star inside open emphasis prevents the link. The second case is open: only linking no number with a space would fix it.
- **Test:** `web/test/page-actions.test.ts`, and the script, which is expected to fail.
