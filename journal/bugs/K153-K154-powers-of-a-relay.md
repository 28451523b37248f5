# K153 and K154: what a relay can do within the promises

Found by a model's audit of release 0.4.0: the threat model stated both, and the known issues did not.

**K153.** A reader that talks only to a relay learns of a root document only through it. The operators' announcements name their root document and expire after two minutes, which bounds the delay. A shorter expiry
would reject readers whose clocks are slightly wrong, and no expiry makes the delay zero. Asking an operator would show it the reader's address.

**K154.** Lookups must succeed while five operators work, whatever the relays do. With no working relay, the only remaining path shows the reader's address. The configuration chooses between the two, and the key stays private either way.

The scenarios `relay-withheld-root` and `relay-loss` of the fault harness check both limits.
