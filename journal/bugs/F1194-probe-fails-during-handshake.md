# A distant reader counted the third relay as failed during its handshake

- **Found by:** A model tester of the fixes. The new rule for silence (F1060 to F1070) causes it, and 0.4.0 had the same symptom.
- **Symptom:** At a round trip of 0.6 s, with two of three relays paused, 5 and 7 of 15 new native readers went direct.
- **Cause:** The last relay is probed after 1.5 s and fails after 3 s. TCP, TLS and the request take three round trips.
- **Fix, in part:** Any byte from a probed relay postpones the verdict until 1.5 s after it, by at most 1.5 s. Only the native driver reports the bytes of a handshake, and they must arrive within 1.5 s. The rest is open.
- **Rejected:** Probing all relays sooner, which opens more connections on every slow link. A longer timeout, which undoes K150.
- **Cost:** A paused relay behind a proxy with a late handshake delays the direct path by up to 1.5 s.
- **Tests:** `a_probed_relay_has_not_failed_during_its_handshake`, and `a_distant_reader_that_observes_no_handshake_still_skips_the_third_relay` for the rest. The fix was tested only in the simulation.
