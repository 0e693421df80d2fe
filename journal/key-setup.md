# PRSS keys without a dealer

## Problem

PRSS needs one key per t-subset, known to exactly the parties outside it. Nobody may know all keys,
setup must complete with any 2t+1 parties, and a party with an empty disk must get its keys back from
its identity alone.

## The argument for t+1 contributions

A contribution has seeds only for the subsets that do not contain the contributor.

- The key of T hashes the seeds of the decided contributors outside T. There are t+1 distinct
  contributors and |T| = t, so there is at least one, and it seals that seed to no member of T.
- With t contributions, T could be exactly the contributors, and its key would have no seed.
- A contribution with seeds for all subsets would let the contributor know its seed of keys that it
  must not hold. That is harmless only while an outside contributor is hashed in too, and it costs 165
  seeds instead of 120.
- Which contributions are decided does not matter, so a slow or colluding proposer gains nothing.
- A contributor that restarts and contributes again is harmless: the register decides the content.

## Options

| option | result |
| --- | --- |
| One party per subset draws its key. | Rejected on paper: setup waits for named parties. |
| Contributions are replicated blobs, and the register decides their digests. | Rejected on paper. It needs storage receipts, repair and a state "registers recovered, keys not yet". In that state a party looks intact while it holds no copy. |
| Every party pushes a contribution to all. | Rejected on paper: n^2 messages and stored state, of which t+1 contributions are used. |
| One proposer pulls contributions, and the register's value is the contributions themselves. | Chosen. Contributors keep no state, and recovering the registers recovers the keys. |

The cost of the choice is a large register value, which the voters broadcast once per epoch:

| n, t | 3, 1 | 4, 1 | 8, 2 | 11, 3 | 13, 6 |
| --- | --- | --- | --- | --- | --- |
| encoded value in bytes | 624 | 914 | 8,462 | 71,594 | 832,939 |

The registers first allowed 16 KiB, which blocked every 11-party cluster; the limit is now 1 MiB.
Proposers start 2 s apart, in the order of the responsive parties, so normally one value is proposed.

## Seed hashes

HPKE detects a changed ciphertext, but not a seed that was corrupted in the sender's memory between
two receivers. Those receivers would then hold shares of different polynomials for good. A 16-byte
keyed hash per seed makes each of them refuse the seed instead. Input bundles use the same structure.

## Known weakness

Seeds are sealed to long-term keys, so epochs give no forward secrecy against stolen identities.
Recovery from the identity alone rules that out; only deleting old data helps.
