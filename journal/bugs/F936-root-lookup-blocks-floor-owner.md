# F936: one lookup by root made another user's floor unusable

- **Found by:** A model tester. The fix of F842 caused it; no release has it.
- **Symptom:** If root was the first to use a user's floor after the upgrade, each later lookup of that user was refused with "Permission denied".
- **Cause:** Root created the directory `<floor_file>.locks`, in which every writer had to create a file.
- **Fix:** The fix of F842 is undone. Writers lock only `<floor_file>.lock`, as in release 0.3.0.
- **Cost:** [F842](F842-exited-parent-keeps-floor-locked.md) was open again, until it got another fix.
- **Limit:** As in 0.3.0, the first user of a new floor owns its `.lock` file.
- **Test:** `reproductions/clients/root_lookup_blocks_floor_owner.py`.
