# F472: a client that lacks CPU time completes nothing

- **Found by:** The control of F332's script, on a host with a load above 160.
- **Symptom:** Node.js timed out all 6,000 lookups at 100 a second. Its network thread got about 10% of a core and needs 55%. The code
  before the fixes of K8 and F471 did the same. A process with 20 lookups a second beside it refused none.
- **Probable cause:** The queue admits lookups just before their deadline, and each still sends its requests.
- **Fix:** None was tried. Whether the client recovers when CPU time returns was not measured.
