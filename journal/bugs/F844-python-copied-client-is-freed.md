# F844: a copy of a Python client freed the original

- **Found by:** A model tester.
- **Symptom:** After `copy.copy` or `copy.deepcopy`, the process crashed or hung.
- **Cause:** `copy` and `pickle` duplicated the generated class's handle without a new reference, and each object freed it.
- **Fix:** A copy is the client itself, and pickling raises `TypeError`.
- **Cost:** None.
- **Test:** `test_client_is_shared_by_its_copies_and_cannot_be_pickled`, and `reproductions/clients/python_copied_client_is_freed.py`.
