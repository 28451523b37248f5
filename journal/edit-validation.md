# Edit API: input that was ignored, and rejections with an effect

## Problem

`"if_content_hash": null` overwrote unconditionally, and `/v1/read` returns exactly that for an absent key.
`/v1/export?version=3` exported the newest version. A rejected reservation could raise the value limit.

## Options for `null`

| Option | Result |
|---|---|
| Read it as `if_absent` | Suits a caller that copies the hash from a read, but guesses for one whose variable is unset. |
| Reject it in preconditions only | `"title": null` would still remove a title. |
| Reject it everywhere | Chosen. The published schema never allowed it. |

The same search found that serde accepts an array for a struct, and that a body with `GET`, a second `Idempotency-Key`,
`If-Match`, and `total_bytes` without `record_count` were ignored. The test iterates over `docs/openapi.json`, so it
covers any new route.

## Reservations

A reservation raised the limit before it placed rows, so a failure left the limit in a plan that another request then
committed. A large one also spans versions, and the geometry never shrinks, so its steps cannot be undone. Building it in
one version would be atomic but would block edits for the whole growth. Instead the size limit is checked once, the value
limit rises with the last step, and a failure after the first step is `outcome_unknown`.

**Failed attempt:** three tries to make the size check fail at a later step all finished in one version. A revocation
during the reservation interrupts it reliably.

## Retries

The credential is checked before the idempotency key, so a retry after a revocation gets 401 although the first attempt
was applied. `ApiClient` reports that as an unknown outcome. Its first version also did so after a refused connection,
which sends nothing; the existing revocation test caught it.
