# A party that lost its volume never rejoined after its peers were replaced

**Found by** a model testing the recovery procedures.

**How it showed.** A party stayed through a change that replaced all its peers, and then lost its volume. It restarted from a `roster.toml` that named only removed parties, and stayed unresponsive.

**Cause.** The [defense against abandoned chains](abandoned-chain-erases-stores.md) made it ignore the chain that clients upload, which was its only source.

**Fix.** A process without an intact party takes an uploaded change of the parties while it hears no peer. It has no intact store to erase, and a restored one is kept.

**Rejected.** Letting every staying party update `roster.toml`: that file can be read-only, or come from a backup.

**Test.** `a_wiped_party_whose_peers_were_replaced_takes_the_chain_from_a_client`.

**Cost.** After a return to earlier copies, a party that starts alone with an empty disk can take an abandoned change from a client.

**Follow-up.** A model that read the fix noted that every wiped party hears no peer just after its start, and a client's upload then moved it. The isolation must now have lasted 5 s:
`a_wiped_party_takes_an_uploaded_change_only_after_its_peers_have_had_time_to_connect`. The timer permits no erasure, and such a party [confirms](abandoned-retirement-needs-confirmation.md) no retirement to others.
