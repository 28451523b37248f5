# One record with long keywords stopped a whole revert

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After `tpir declare`, the revert, the restore and the import of a former release failed at one record, although `--dry-run` passed.
- **Cause:** The former keywords left no room for the later declaration, which only the sequencer checked, for a whole request.
- **Fix:** A former value now has its own declaration, which fitted (F1045). Where the value is unchanged or new, planning finds the record, skips and lists it,
  and the command exits with 3, also in a dry run.
- **Cost:** An import reads each changed record that has over 768 bytes of keywords.
- **Test:** `keywords_without_room_for_a_declaration_block_only_their_own_record`.
