# `audit verify` accepted edited receipts

**Found by** a model testing changes of the members.

**How it showed.** An added bank's receipt verified with the fingerprint of a version before it joined and the name `bank index 5`. Beside the genuine
certificate, it then gave `CONTRADICTION`. An input proof verified with a second `scale` before the real one, which other JSON parsers prefer.

**Cause.** A receipt's signatures cover the epoch, not the version that the document names. Only exports were checked for repeated names.

**Fix.** The named version must have the job's version and the bank, as that of a certificate must have the plan's. A member never changes its name,
so all readable fields are equal under every version that passes. Every document is checked for repeated names.

**What stays.** `roster_fingerprint` can be replaced by that of another such version, which changes no statement. Release 0.4.0 wrote whichever
version the client knew, so a verifier that demanded one of them would refuse genuine documents.

**Signatures of releases up to 0.3.0,** which name no roster, were suspected too:

| value | finding |
| --- | --- |
| a receipt or certificate from a party | A client accepts only the current form of the parties' signatures. Those cover the job's digest, and so bind an old definition to the roster. |
| a `-v1` document | It verified under any later version with its signers at the same indices. It now verifies only under the first version, the only one that those releases had. That it fits another cluster with the same keys cannot be fixed, since the signed bytes name none. Its verdict says so. |
| a job definition from a party | An altered party can show one that the creator signed for another cluster with the same key. The bank checks its policy on that definition under its own roster, and the honest parties refuse the upload, because its job digest is not the decided one. A signed but undecided definition in the current form does the same. |

**Test.** `a_receipt_verifies_under_no_version_that_lacks_one_of_its_members`.

**Cost.** A document is parsed twice.
