# Back left the site while a guide was opening

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Back during the lookup of a result or a postcode went to the previous site.
- **Cause:** Only a link in a guide added its history entry before the lookup.
- **Fix:** Every lookup that the reader starts adds it first. After a failure the entry stays for the next attempt, since removing it is asynchronous.
- **Cost:** After a failure, one Back only dismisses the message.
- **Test:** "stay on the page if the reader goes back while a result or a list is opening" in `web/test/page-controls.test.ts`.
