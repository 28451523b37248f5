# K35: one silent mirror vetoes edits after every publisher disk is lost

Known from the design; see [old-disks.md](../old-disks.md). It stays a stated limit.

Without a publisher's files, the leader knows only what the mirrors say. Suppose that six reply with version v, and one is silent. Either v is
the newest, or v + 1 was acknowledged by the silent one, two liars and two mirrors that have lost their disks, which R2 must survive. Waiting is
the only choice that is right in both, so the owner decides with `--accept-loss-after`.

If all six report intact disks, they would prove v unless four lie. That narrower rule was not built: the requirements promise no availability of
edits, and the override takes one command. Extracting edits from `superseded-N/` would be a new feature.
