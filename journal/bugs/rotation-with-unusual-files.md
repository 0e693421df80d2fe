# `key rotate` took effect although it could not store its key

**Found by** models testing the operator's tools and changes of the members.

| how it showed | cause | fix |
| --- | --- | --- |
| With `identity.key` mounted as a single file, the command exited 2 after the rotation, and the new key vanished with the container. | The file was first replaced after the change. | The command first replaces the file with its own content. Any failure after the proposal is exit 3. |
| With a read-only `roster.toml`, it exited 2 after the rotation, and every later command said that the key is not in the roster. | The roster's write preceded the key's. A client needed its key in the file before it could fetch a change. | The key does not depend on the roster's write. A client whose file lacks its key fetches the chain with that key. |
| A failed write left an empty `identity.key.next`, which stopped every command and the party's next start. | New files were written in place, and an invalid next key was fatal. | Every new file appears whole or not at all. An empty next key counts as absent, and an unreadable one leaves the current key usable. |
| After `sudo quorate key rotate`, the party could not read the new key, and exited as removed without naming the file. | The file belonged to root, and the party dropped the error. | The new file has the old one's owner and mode. A party that lacks its key logs the error, and keeps trying. |

The first `token create` by root had the same mistake. Its file now gets the owner of `client.toml`.

**Rejected.** Writing a mounted file in place: a crash could leave neither key. Keeping the chain in the client's cache: a container loses that too.

**Tests.** `end_to_end/key_rotation.rs`, and the tests of `membership/key_rotation.rs`.

**Cost.** A key file that cannot be renamed needs `identity_command`. A client with a key that its roster file lacks makes one more connection per
start, and a wrong key is reported only once the parties have answered or timed out.
