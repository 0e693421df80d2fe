# A member of an abandoned chain made every party erase its store

**Found by** a model testing the operator's tools.

**How it showed.** A cluster was upgraded, changed its parties and added a bank, and then returned to 0.4.0 from copies. After the next upgrade, one command of the added bank
made all parties erase their intact stores. So did adding that bank's party again with the same key, which gives the same epoch.

**Cause.** The signatures of the abandoned changes and of their retirement stay valid. A client [uploads](restore-revived-replaced-key.md) its chain to parties that lack it,
and a party fetches the chain from any party of the latest roster. Either way, one member's file outranked the intact logs of a quorum.

**Fix.** A party takes an uploaded change of the parties only while it knows of more than 2t damaged disks, which is the case that the upload exists for, or is [damaged and isolated](wiped-party-ignores-upload.md).
It also ignores a retirement of its epoch, from any source, while it is in contact with a quorum of that epoch and a nonce register is undecided. Every signer of a real retirement has decided them all.

**Rejected.** Only the second rule: after a restart of all parties, the upload arrives before any of them has a quorum. Only keeping the stores: the parties would still leave their epoch.
A random value in each change would give a repeated change another epoch, but `roster propose` could then not be repeated.

**Tests.** `end_to_end/abandoned_changes.rs`.

**Cost.** An intact party that has missed a change of the parties learns it only from parties or from `roster.toml`. After an accepted loss, an upload no longer supplies such a change.
A party that misses the last nonce decision erases its old store up to 10 s later.

**Limit.** A party that keeps its store from an abandoned epoch, and joins an equal one, brings that log with it. A party without a quorum still took the retirement, until it needed a [confirmation](abandoned-retirement-needs-confirmation.md).
