# F246: a scan server's forged version silenced its mirror

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

After the procedure for forgeries, mirrors with a scan server that their descriptor does not list reported no head.
With three such operators every lookup was refused.

## Cause

Such a server learns of the retirement from its mirror, which exits first. After the restart, the server's poll named the
forged number before it had fetched the root document. The mirror took that for a version that it had lost.

## Fix

A poll carries the signed manifest, and the mirror refuses one that the owner has disowned, by the rule of the high-water
mark. If the retirement arrives after the poll, the mirror starts its catch-up again, as for F248.

## Cost

Up to 2 KB of header in each poll. A scan server of 0.3.0 sends no manifest, so its mirror still needs a second restart.

## Test

`forgeries::forged_version_of_a_scan_server_silences_its_mirror_only_until_the_retirement`.
