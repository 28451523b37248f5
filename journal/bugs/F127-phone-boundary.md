# F127: a phone link joins sentences or ends inside the number

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "Call 911. 1-800-222-1222" dialled both, and a wrapped or partly bold number only its start.
- **Cause:** `. ` could separate digits, and the end of a line or text node ended a number.
- **Fix:** The grammar of F45, which also sees the source after the text node.
- **Cost:** A number before a line that starts with a digit has no link, unless that is a list item.
- **Test:** `web/test/page-actions.test.ts`.
