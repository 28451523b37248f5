# One file for each organisation

A real deployment took 72 commands and 14 edits of generated files. With `apply`, one owner, seven operators and two relays behind nginx in ten network
namespaces took 22 commands, `tpir status` included, and no edit. That count excludes the namespaces and certificates, uses `--start`, and has the files
name each other's paths instead of copying descriptors. Separate hosts add a copy, a `node init` and a `systemctl` for each node.

| Choice | Rejected | Why |
|---|---|---|
| A node's unknown keys pass into its `config.toml`, which is then parsed | A key of its own for each setting | The file would lag behind every new setting. |
| `${NAME}` in strings, typed as TOML if it is the whole string | Replacing in the file's text | A value with a quote could add settings. |
| | Variables such as `TPIR__SCAN__THREAD_COUNT` | Nodes are array elements, and started nodes would inherit the organisation's variables. |
| Only a node's and an organisation's file are expanded | Every TOML file | A `client.toml` from someone else could put a reader's environment into a URL. |
| Every scan server is taken to be behind the browser URLs unless it says otherwise | A URL on each server | The known mistake is a replica added to a DNS name, which no file records. |
| A checksum in `config.toml`, and a refusal after an edit | Overwriting, or merging | The first loses a setting, and the second must guess which side is newer. |
| Changed descriptors need `--root-key` | Signing whenever the key is present | An outdated file would silently reinstate a removed operator. |
| `--start` creates data directories, and `apply` does not | Creating them with the node directory | The disk may not be mounted, and a second copy of the directory could replace live data. |

## Ordering deployment files

Other publishers or relay URLs raise no root serial, so `apply` accepted an older file (K60).

| Option | Result |
|---|---|
| A `revision` key | Nodes of 0.3.1 reject the file, so the owner could not move a publisher until every operator had upgraded. |
| Refusing any file that a node has had before | It refuses a change back, and accepts an old file that the operator had skipped. |
| A revision in a comment (chosen) | Nodes ignore it, and only `apply` needs it. It replaced the special case for a missing relay CA. |

## Relays behind a proxy or one URL

`apply` accepted a relay behind nginx without `relay.proxy`, which then limited no reader (K118), and a copied `url` (K117).

| Choice | Rejected | Why |
|---|---|---|
| A loopback listener under another host's URL needs the loopback address in `relay.proxy.networks` | Requiring `relay.proxy` with `plaintext_listen` | That accepts the networks of a CDN without nginx's own address, and misses a loopback `listen`. |
| | Inferring a proxy from `needs_public_certificate = false` | A relay for native clients alone sets that too. So a proxy on another host must still be declared by the owner. |
| `shares_url` on each relay with that URL | A notice | It would be printed at every run of a correct file. |

## The types of variables

A variable that looked like a number became one, so `name = "${N}"` was refused (K61). It now stays text, and a string is converted when the setting
rejects it for its type. The reverse, turning numbers into text, would lose spellings such as `0x10`. A wrapping deserializer would need about 30 methods.

## An operator without a URL

Its pool gets a placeholder to which no request is permitted, so it takes the path of a removed operator. An empty pool would have needed a case in every
caller that builds a round. With fewer than five URLs a browser does not go direct at all, since it could only reveal its address.

## Distant operators

An absolute limit on the round trip would also accuse all seven when the probe's own link is slow, so `slow` compares with the third-nearest operator.
This host's kernel has no `netem`, so only a unit test covers it.

## The plan's bytes

At 100,000 x 1 KB through a relay, the plan predicted 12,840 B up and 6,276 B down for a warm lookup, against 12,771 and 6,414 measured. For a new reader it first
predicted 44 KB more where 24 KB were measured without TLS: it counted a byte for each row of the directory, which compresses to about half. The view's 13 KB is the remainder
of that one measurement. The relays' CPU time comes from one benchmark, and its split between a connection and a request is an assumption.

## The chart

One StatefulSet for each node directory keeps the chart free of tpir's settings, and gives each scan server its own address. A scalable set would need an address for each pod, which
depends on the provider. `kubernetes-validate --strict` and `dockerfile-utils lint` passed once, by hand. No Docker engine, hadolint or kubeconform was available.

## Rules and constants of release 0.4.0

### What apply refuses

`apply` prints which nodes must restart or reload. It keeps keys, valid certificates and data. It changes nothing, and names the cause, if:

- an advertised address is `0.0.0.0` or has an unexpanded variable, or two organisations use one host other than loopback;
- a public certificate is missing, has expired, or does not suit its key or URL;
- only some of the organisation's nodes have a loopback host, or `key_directory` is inside a node's directory;
- a shard has no scan server, or two nodes have one name or listener;
- a publisher that keeps its address would get another name, or another index in a group of the same size;
- a node's `config.toml` has been edited, or its deployment file is newer than the given one;
- a setting is invalid on every host, such as an unknown `scan.kernel`.

The root document and then the line `# Revision: N` tell which deployment file is newer, so keep that comment when you copy the file.

`apply` derives `client.toml` and `client-direct.toml` on every run, and keeps only an edit of `direct_fallback`. After an interrupted run,
which leaves a file `.incomplete`, it reports every node as changed.

`tpir operator init`, `tpir owner init`, `update` and `set-relays`, and `tpir node create` do single steps of this, with fewer checks. To adopt what they
made, name its directories in the file. If its operator has `browser_urls`, `node create scan` needs `--public-certificate` and
`--public-certificate-key`, or `--no-public-certificate`.
