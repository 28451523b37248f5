# A shared list had the reader's position

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** The link to a "Near me" list named a 5 km square around the reader.
- **Cause:** Every record could be shared, and this one's key is the position.
- **Fix:** Such a list has no Share button. A postcode is typed by the reader and is in the list's title, so that list can be shared, and the dialog says what the link has.
- **Cost:** A reader shares a clinic or a postcode's list instead.
- **Test:** "share no position, and say that a link has the postcode" in `web/test/page-controls.test.ts`.
