# Dependency review

## Problem

Tests cannot show that the code asks its dependencies for what it needs: a missing `fsync` or a biased
sample passes them all. So each use was read against the dependency's contract. The review is
model-labelled. The crates' sources and doc comments were read at the locked versions (rustls 0.23.49,
hpke 0.13.0, rand 0.9.5). The system calls and RFCs were checked from memory, without their texts.

## Mismatches

| dependency | contract | mismatch | change |
| --- | --- | --- | --- |
| `rand` | Without the feature `unbiased`, a range is sampled from at most two words. | The privacy of the selection needs a uniform permutation. `shuffle` draws 32-bit ranges of up to 2^32, each with a bias of up to 2^-32. | The feature is on, and a test fails without it. |
| X25519 (RFC 7748) | An agreement with a point of small order is zero. HPKE checks that; the bare function does not. | The roster checked only signing keys. With dealt randomness, such a sealing key made that party's shares public. | The roster refuses the key. |
| `RLIMIT_CORE` | Linux ignores it if `core_pattern` is a pipe. | A panic aborts, so a crash reporter could store keys and shares. `serve` and `input submit`, which hold amounts, set no limit. | Every command is non-dumpable. |
| `fsync` | A new directory is durable once its parent is synced. | Only the last component of a new data directory was synced, and no component of a new key directory. | Each created directory is synced. |
| Rust target features | `avx512f` enables `fma` and `f16c`. | Neither was detected explicitly. No known CPU has the one without the others. | Both are detected. |
| HPKE base mode | It does not authenticate the sender. | The module said that every sealed value is signed or comes over an authenticated connection. A relayed result share is neither. | The comment is corrected. A forging relay is outside the threat model, and a faulty one fails the decryption. |

## What matched

| dependency | checked |
| --- | --- |
| `fsync`, `rename` | A blob is written to a temporary file, synced, renamed, and its directory synced, before it is acknowledged. A start syncs what a killed process left in the page cache. After a failed `fdatasync` the log is rewritten, not retried. The write counter follows the log. |
| rustls | TLS 1.3 only. Both verifiers compare the whole key and verify the handshake signature. Client authentication is mandatory. The client has resumption off and the server sends no tickets. A handshake without the hello is refused, and a member that is no bank cannot open a party connection. rustls updates AES-GCM keys after 2^24 records. |
| HPKE | One fresh encapsulation per message. The context names the roster and the sender, or the plan, attempt, view and party. The X25519 key also serves the pairwise secrets, which RFC 9180 does not analyze; the two uses hash the agreement under different labels. |
| Ed25519 | Strict verification, weak keys refused, and one context per signed type. |
| AES | The counter block holds the block, the group and the stream in disjoint bytes. A stream ends at 2^41 bytes with an assertion. Keys are per attempt, bundle or dealing, so none comes near the birthday bound. The kernels that skip two rounds are tested against the `aes` crate. |
| Random generators | `ThreadRng` seeds ChaCha20 at each start of a party. |
| CPU features | Each level's intrinsics are within its `target_feature` list, and that list is within what the level detects. The IFMA kernel detects its feature itself, and its partial sums stay below 2^64. |
| `unsafe` | It is in `quorate-math`: the kernels, and the allocator, which returns a block to the heap that its size selects. Loads take checked slices or masks, except in the linear combinations, whose sizes and last coefficient are asserted before dispatch. |
| Floating point | The cost model that shapes stages uses only addition, multiplication and division, so all parties build equal stages. |
