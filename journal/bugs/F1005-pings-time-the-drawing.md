# Pings time a browser's drawing (open)

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With one core, the delays of HTTP/2 pings told a line of text from a table of 86 rows in 4 of 6 runs. With two cores they did not (p = 0.1).
- **Cause:** The browser's network process acknowledges pings while it competes with the drawing for the core. The fix for Node.js (F1004) does not apply: a page can
  neither pause that process, nor close the connection, nor lower its own priority.
- **Tried:** Making the main thread spin until a fixed time after the start of the drawing. All runs had 80 lookups in Chromium on one core of a busy host.

  | Table | Spin | Median delay for the text and the table | p |
  |---|---|---|---|
  | 86 rows | None | 108 and 113 ms; 163 and 150 ms | 0.1; 0.7 |
  | 86 rows | To 200 ms | 143 and 131 ms; 140 and 171 ms | 0.4; 0.06 |
  | 500 rows | None | 110 and 167 ms | 0.000003 |
  | 500 rows | To 600 ms | 111 and 158 ms; 296 and 305 ms | 0.0002; 0.2 |
  | Control | None | 162 and 184 ms | 0.6 |

  The host's noise hid the small table even without a spin, so those runs show nothing. With the large one the leak survived the spin in one run of two. In the other, the
  table took 470 to 850 ms, so no fixed time covers every guide and device. The spin would also block "Clear screen" for that long. It was not kept.
- **Left to try:** Drawing in small slices at a fixed rate for a fixed time. Layout and rasterization would still depend on the guide.
- **Test:** `reproductions/clients/pings_time_the_drawing.py`, an expected failure.
