# A printed guide lacked its links and the emergency notice

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Paper had neither the numbers nor the addresses of links.
- **Cause:** The style sheet hid the whole header, and links have no real `href`.
- **Fix:** The notice is printed, and each external link is followed by its address.
- **Cost:** None.
- **Test:** "print the emergency notice and the addresses of external links" in `web/test/page-controls.test.ts`.
