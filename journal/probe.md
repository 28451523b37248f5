# Naming faulty operators

## Problem

With three liars every lookup is refused, yet `tpir status` read only heads, showed seven operators serving and exited
with 0. Five honest answers are needed to verify anything, so with three liars a lookup shows that somebody lied and
nothing more. A check must also look like a reader, or a liar answers it honestly.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Ask each endpoint for a row in the clear | A unit vector is not a reader's mask. |
| Send masks whose XOR is a unit vector, and compare with a verified row | It checks one group. An operator that corrupts one other group passes, and spoils 7 in 8 of the lookups that include it. A constant error cancels in an even number of masks. |
| Send every operator the same share, and take the majority line | Colluders recognise a repeated share. And three liars can forge a table that agrees with one honest operator's combination: four answers then lie on each of two lines. |
| Share with degree 1 or 2, so that fewer answers decode | Three colluders can test the degree. The forged table also decodes correctly, except at the forged group. |
| **Run the real client, and audit its answers afterwards** | |

## The audit

The audited answer was given to a real reader's query, so it does not matter that the audit can be recognised. The share
goes to all operators as a full query; a mask is converted to the share whose first plane is the mask's answer.

- An operator that now answers differently has contradicted itself. No other operator's word is needed.
- Otherwise a wrong answer makes the answers non-collinear, if two honest ones are among them. Bisection asks only for
  the lower half and derives the upper half by linearity, so a liar cannot be honest in both. One group remains after
  15 rounds at 2M x 4 KB. Any pair of answers decodes its six rows, the Merkle paths show which pair is right, and every
  answer off that line is a lie.

There is no vote, so no number of liars gets an honest operator convicted. The tests cover one to five liars, the forged
table with three and with five, liars that are honest in audits or lie only in searches, and one lying replica.

The probe makes the client choose a given quorum by failing two operators locally until the first query. Two readers
cover seven operators, and each replica index gets its own pair, for each matrix.

## What remains

- The probe's address, and the absence of a browser's headers, still distinguish it. Browser URLs are not probed.
- A liar that answers each audit request just before its timeout can outlast the version's lease. The audit then ends
  without a conviction, and may report the audited endpoint as failing.
