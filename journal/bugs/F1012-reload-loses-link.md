# A reload lost a link's key

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** If the renderer failed to download, the page asked for a reload, which opened no guide.
- **Cause:** The fragment was removed first, and a failed `import` cannot be repeated.
- **Fix:** The fragment stays until the code has loaded, and returns with any message that asks for a reload. "Try again" downloads the renderer again. Keeping the fragment until the result failed: Chromium ignores `replaceState` in `pagehide` after Back, so Forward opened the guide.
- **Cost:** The key is in the address about a second longer on a slow link.
- **Test:** "opens a link after…" in `web/test/page-recovery.test.ts`.
