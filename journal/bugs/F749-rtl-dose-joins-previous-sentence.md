# F749: a right-to-left dose joined the drug of the previous sentence

- **Found by:** An independent model tester. See the [report](../finds/eleventh-page-and-search.md).
- **Symptom:** "Do not give Ibuprofen. 250 mg of paracetamol suffice" in Arabic had a line "Ibuprofen. 250", and the unit on the next.
- **Cause:** Since the fix of F569, one Latin name took all the numbers that followed it, unless it already had one.
- **Fix:** If the sentence continues in right-to-left text, the numbers after the last name are separate values from the first
  punctuation mark on. So are numbers between a single name and a right-to-left word. Separate values are drawn in their stored
  order, which claims nothing about their owner. A list such as `Warfarin, 5 mg; Aspirin, 100 mg` stays whole.
- **The same mistake elsewhere:** A dose that ended a right-to-left clause joined the name that began the next: `500 mg. Aspirin`.
- **Cost:** The line wraps between a name of several words and such a dose, even if it is that name's: `Warfarin tab. 5 mg`.
- **Test:** `web/test/page-neighbours.test.ts`.
