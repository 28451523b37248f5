# F750: a link dialled a trunk prefix without brackets, or several short numbers

- **Found by:** An independent model tester. See the [report](../finds/eleventh-page-and-search.md).
- **Symptom:** `+7 8 800 200-01-22`, `15-17-18-112` and `112-1813` were dialled whole.
- **Cause:** The fixes of F570, F627 and F713 recognised a trunk prefix by its brackets and separators, and a list by its number of groups.
- **Fix:** The digits alone give the country code and the national number, which must not start with that country's trunk prefix.
  That also restores the link of `+353 (1) 809 2166`, which F713 had removed. Groups that start with the shape of an emergency number, and
  two service numbers, get no link.
- **Cost:** Neither do real numbers of these shapes, such as `1577-1389`, or `+370 800 …`. `13-11-14` and `900-202-010` stay without a link:
  they cannot be told from `15-17-18` and `112-113-118`.
- **Test:** `web/test/page-actions.test.ts`.
