# The home record was never renewed

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** An open page showed the old record after 67 s, a search and "Clear screen".
- **Cause:** It was fetched once.
- **Fix:** A search or "Clear screen" replaces a record that is over 60 s old with the button that fetches it. Fetching it at that moment would show operators each "Clear screen", and a timer would send a request from the thread that draws.
- **Cost:** One tap. An untouched page keeps the record, as it keeps an open guide.
- **Test:** "show no home record that is over a minute old after a search or a cleared screen" in `web/test/page-controls.test.ts`.
