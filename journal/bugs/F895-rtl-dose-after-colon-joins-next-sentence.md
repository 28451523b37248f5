# F895: a dose after a colon moves before the next sentence's drug

- **Found by:** The developer who fixed F975, as the case that its fix leaves.
- **Symptom:** After an Arabic drug name and a colon, `5 mg. Paracetamol 1000 mg Oral` is drawn as one line.
- **Cause:** The fix of F887 takes it for a list with doses first, such as `Drugs: 500 mg. Paracetamol, 400 mg. Ibuprofen`.
  A first dose that ends in `amp`, `tab` or `cap` meets the same rule.
- **Attempt:** The fix of F975 narrowed the rule to these cases. Without them, F887 returns.
- **Fix:** The rule is gone, with all other guesses. See [the renderer](../declared-renderer.md), which names the test.
