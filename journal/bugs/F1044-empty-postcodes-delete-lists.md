# A truncated postcodes file deleted every postcode's list

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A file with only its header deleted all those lists, with exit code 0.
- **Cause:** `--max-delete-percent` counted all records, most of which are map cells.
- **Fix:** It also applies to the postcodes, and to the clinics, that the existing lists have.
- **Cost:** The command exports the existing lists once.
- **Test:** `a_generator_deletes_no_manual_record_and_refuses_a_truncated_file`.
