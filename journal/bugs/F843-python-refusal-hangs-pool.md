# F843: a refusal in a Python worker process hung its pool

- **Found by:** A model tester.
- **Symptom:** The result thread of `multiprocessing.Pool` died when it unpickled a `RefusalError`.
- **Cause:** The generated exceptions take one parameter for each field, but pass one string to `Exception.__init__`, and unpickling repeats that string.
- **Fix:** `TpirError.__reduce__` restores the message and the fields without `__init__`.
- **Cost:** None.
- **Test:** `test_errors_survive_pickling_and_copying`, and `reproductions/clients/python_refusal_hangs_process_pool.py`.
