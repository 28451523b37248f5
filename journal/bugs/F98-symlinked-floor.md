# F98: a floor file behind a symbolic link was replaced

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Two configurations shared a floor, one through a link. The first update replaced the link, and versions went backwards.

## Cause

The new content was renamed over the configured path, which also named the lock and the root records.

## Fix

Links, dangling ones included, are resolved once. Node.js puts `<floor_file>.d` beside the target. What release 0.3.0
stored beside a link is still read. A hard link is a copy after the first atomic replacement, and stays so: refusing one
would break clients under backup tools that link.

## Cost

None.

## Test

`floor_sharing::dangling_links_lead_to_one_floor_file_and_are_kept`, and "keep one floor behind a symbolic link" in
`web/test/workers.test.ts`.
