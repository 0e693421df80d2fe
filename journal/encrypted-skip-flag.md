# Hiding who has skipped an ID

## Problem

`InputRecord` had the flag in the clear. Every member read it from a status, and every party stored it. When a list gained one row and a bank's flag
went, a competitor knew whose client that was. Recipients must still learn the flag: for carried inputs, after an amendment of the recipients,
after a recipient has lost its key, and after all parties have been replaced.

## Options

The figures are counts, not measurements.

| option | why not |
| --- | --- |
| Seal the flag to the recipients. | An added recipient and a replaced key cannot open it. Sealing to every name in the policy tells members that receive nothing. With 1,500 banks as recipients a plan has 2 million ciphertexts. |
| Add it to the input vector, and pass it through the circuit. | It is free at run time, and repair and resharing exist. But inputs are summed in the prime field and most results are bits, so every circuit, output format, input form and list mapping changes, and each must still read inputs without it. |
| Put n masked Shamir shares into the record, one byte each. | This was the first choice, and is the cheapest within one epoch. A change of the parties must then reshare the flags of every retained result and input. Appended to those vectors, one bank's inconsistent shares fail the parity checks, and block the retirement. |
| Threshold encryption under the parties' identity keys, which needs no key generation. | A change would deal identity keys to the new parties, and a decryption share is an oracle for the sealed seeds. |
| One threshold key for good. | A removed party and t others that have kept old shares would read all later flags. |
| **One threshold key per roster epoch, which later epochs inherit.** | Built. A change moves one scalar per earlier epoch, whatever the history. It is independent of the input's form and of the circuit. A malformed flag only makes its own bank `possibly_skipping`. |

## Design

`quorate-types/src/threshold.rs` has the algebra, `quorate-protocol/src/flag_keys.rs` the registers. A ciphertext signs its bank and its input with its ephemeral key.
Otherwise a bank could copy another's ciphertext into an input of a job whose recipient it is. The bank reads its own flag from one further bit, under a mask from its amounts fingerprint.

A status no longer has the flag, also for a recipient: it comes from the same answers for all members, and a job that is cancelled must reveal nothing.

**Cost.** 107 bytes per record of a job with a list. A party verifies one signature and multiplies one point per input and plan, from the first request for the result on, so that overlaps the job.
A recipient gets 33 bytes per input from each party, and interpolates t+1 points per input. The first submission of an epoch waits for one more register.

## Other values that depended on a file

| value | finding |
| --- | --- |
| `LateTerms::missing_rows` | **A leak.** It was empty if the late file had IDs beyond the missed list, and only otherwise did the client download both lists. It now depends on the lists alone, and the fact is the flag's second bit. |
| the archive entry, `audit verify`, `job list`, the dashboard | They showed the flag. |
| `AmountBounds`, the tables that a client downloads, the policy, the sizes of a bundle | They follow from the job and the roster. |
| `amounts_tag`, `file_commitment` | They are keyed with the bank's secret and salted. Whether a commitment exists shows only the interface. |
| a second revision with equal amounts and another flag | It looks like any replacement: its bundle has another seed, and each proposal has a new ciphertext. |
| the time of a submission, and a file that the client refuses | They remain, and the threat model names the first. |

## What remains

- The registers of the keys need no proof, like those of the PRSS keys. One altered party can substitute a key, also in its answer to a bank. Signed dealings with proofs of their secrets would prevent that.
- The keys of earlier epochs are never deleted. Each costs one register of about 32·n·(t+1) bytes.
