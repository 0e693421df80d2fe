# Members, banks, parties and shares

## Problem

One `PartyId` was a bank, a roster index and a Shamir point. Sets and register keys had room for 128 banks, and removing a member would have
renumbered the later ones. No signature covered the roster: with one bank of four replaced in the roster file, an edited certificate verified
and named a bank that had never submitted.

## Decisions

The alternatives were compared on paper; none was built.

| question | chosen | rejected |
| --- | --- | --- |
| `BankSet` | The digits of its varint, inline up to 112 banks. Below 128 banks the bytes are those of the `u128` before it, so signed specifications keep their digests. | A `Copy` array costs 256 bytes per set, twice in every archive entry. A bit set crate has another encoding. |
| register key | A kind and three fields, 3 bytes more per vote. The first register write moves old records, in one frame. | A `u64` with the bank's high bits in its upper half needs no migration, but keeps the stride for good. A new version byte for all register records would rewrite the whole archive. |
| signature | The hash of the fingerprint and of the old message, in the one function that signs. | A fingerprint field in each statement can be forgotten in the next one. A fingerprint only in the definition leaves an old series unbound for as long as it runs. |
| the plan's roster | In the closing value, 32 bytes more per job in its register, archive entry and tombstone. | In the definition: the same old series. Taken from the local roster without a mark: that changes the digests of stored plans. |
| stable IDs | Only `MemberId` is stable. Banks and parties are dense indices of one roster. | A share index that differs from the party index. PRSS subsets and the seeded parties of a dealing need indices 0 to n-1, and a new roster needs new sharings anyway. |

## Evidence

- After the split of `BankId`, `quorate-sim digest` was unchanged on 30 seeds in each mode.
- The compiler did not find the places that used a bare integer: the report sized its totals by the number of parties, the
  receiver of uploads indexed banks by member ID, and the transport took a member's ID for its party. A scenario now runs a report on a
  roster in which all three IDs differ, with 3 and with 260 banks for 4 parties.
- That scenario has three rows, and passed with totals sized by the parties. A test of the circuit with 300 rows did not, and also
  showed that a released view counted its banks in one byte. The count is now a varint, with the same bytes below 128.
- A dealt bundle seemed to need its bank's party, because the seeded parties follow the dealer. It does not: all keystreams come from an
  ephemeral key, so the signer's ID modulo n serves, and equals the old value.
