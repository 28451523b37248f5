# A style sheet with `<style>` in a comment brought back a reverted value

- **Found by:** A model tester of the fixes.
- **Symptom:** Changing such a sheet made an unchanged file write the reverted "5000 mg", unlisted.
- **Cause:** No fix caused it, but that of F1042 was incomplete: it split a value at the last `<style>`, which was inside the sheet.
- **Fix:** The HTML tokenizer finds the start of the element.
- **Cost:** One more pass over each compared value that ends with a style element.
- **Test:** `a_value_is_split_at_the_start_of_its_style_elements`.
