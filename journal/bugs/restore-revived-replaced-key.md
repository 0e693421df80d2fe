# After a restore of all parties, a replaced key read results again

**Found by** a model testing the operator's tools.

**How it showed.** The risk desk rotated its key after the backups. After `accept-data-loss`, the parties served the replaced key and refused the
current one. Parties with different roster files stayed at different versions.

**Cause.** A party advanced its roster only through the registers. The chain was stored only after a change of the parties, and no client could pass
it on.

**Fix.** The chain is stored at every version. A party takes each certified version that its registers lack, and fetches the chain when a peer's
heartbeat names a later version. A refused client uploads its links. The party may know none of its keys, so that connection uses a key that follows
from the first fingerprint, and reveals only the party's version.

**Tests.** `restored_hosts_take_the_roster_from_their_backups_and_from_a_client`.

**Cost.** One more service on the party's port. If only a client has the change, the replaced key works until that client connects, or a bank installs
its roster file.
