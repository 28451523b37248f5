# F304: a faulty mirror occupied another operator's scan server

## Found by

An independent model tester. The fix of F61 caused it.

## Symptom

A mirror that sent frames without end after a root poll raised the median lookup from 0.1 s to between 0.9 and 11 s.

## Cause

Each scan server kept a connection to every mirror, and only a reply's body had a limit.

## Fix

Each such poll has its own connection, which is dropped with the reply or after twice the bytes of the largest one.

## Cost

One handshake with each publisher and mirror every 20 s.

## What remains

Mirrors and publishers keep connections to other operators, as in 0.3.0. The same frames were not tried against them.

## Test

`root_state::tests::a_poll_that_receives_too_many_bytes_ends_and_the_next_has_a_new_connection`.
