# F366: a link dialled an asterisk, or two numbers

- **Found by:** An independent model tester.
- **Symptom:** `*Phone: *1-800-222-1222` dialled a star, and "Tel: 112 113" dialled 112113.
- **Cause:** The asterisk ended emphasis. Two short numbers have the shape of one with two groups.
- **Fix:** A star inside open emphasis prevents the link. So does a space that can have a whole number on each side. A
  number with spaces therefore needs a dialling prefix and ten digits, and no space between its first eight digits (nine
  with a country code) and three more. The rule knows no numbering plan: it assumes that no whole number with a prefix
  is shorter.
- **Cost:** "116 117", "555 123 4567" and "+44 7700 900 123" have no link. With hyphens, or as a `tel` link, they do.
  Linking no number with a space would assume nothing, but would unlink most European numbers.
- **Test:** `web/test/page-actions.test.ts`.
