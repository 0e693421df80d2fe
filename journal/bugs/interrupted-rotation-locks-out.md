# An interrupted key rotation locked a client out

**Found by** a model testing the recovery procedures.

**How it showed.** `key rotate` of a member without a party was killed after its proposal. After two further changes of the members and a restart of the parties,
each of its commands timed out, although `identity.key.next` was its valid key.

**Cause.** The client fetched the chain only with the key that its roster had. The part for a replaced key [ends at the last signed link](removed-party-keeps-store.md), which can precede the replacement.

**Fix.** A refused client that has a key which its roster lacks fetches with that key first.

**Test.** `an_interrupted_rotation_completes_after_later_changes_and_a_restart_of_the_parties`.

**Cost.** One more handshake per fetch while `identity.key.next` is unknown to the parties.
