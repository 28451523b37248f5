# F331: the page could not reach a host with an underscore

- **Found by:** A lead of a model tester, tried at 64c5d9d.
- **Symptom:** Chromium and Firefox blocked a `fetch` from `a_b.localhost` that `connect-src` listed.
- **Cause:** The grammar of a Content Security Policy has no `_` in a host.
- **Fix:** `tpir web` refuses such a URL. Root documents still accept it, so that it cannot block a revocation.
- **Cost:** The operator needs another host name before the next export.
- **Test:** "web export rejects missing assets and malformed browser URLs" in `web/test/commands.test.ts`.
