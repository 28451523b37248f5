# A link without a host took the longer host's prefix

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With `--link-prefix` for two hosts, `/paracetamol` in the adults' guide led to the children's dose.
- **Cause:** The prefixes were sorted by the length of host and path together, and the first matching path won.
- **Fix:** The longest prefix of each host is found. If they give different keys, the row is refused, and the error names `--url-field`.
- **Cost:** Such a file needs `--url-field`.
- **Test:** `a_link_that_the_prefixes_of_two_hosts_could_map_needs_the_url_of_its_row`.
