# Parties that had missed a change could not prove the inherited archive entries

**Found by** a model testing the core, once by chance under load at 11 parties.

**How it showed.** n-(2t+1) parties were stopped during a key rotation, and returned as n-(2t+1) others stopped. Every series stalled although all banks had fresh inputs.
With one lost disk, the wiped party never synced, even at 4 parties. With a rollback and a later lost disk, the quorum forgot its archived jobs, and **a job ID released a second result**.

**Cause.** A certificate is bound to its roster, so the handover drops it, and nothing signed the entries again. A late party then needed t+1 holders, which that quorum does not have.
A party that had synced without the entries was a source all the same.

**Fix.** While a peer is unresponsive, each holder collects the signatures of t+1 holders on the removals that have no certificate. They prove what t+1 claims prove, so no rule of the agreement changes.
A holder signs another digest than a supporter, since t+1 supporters of an archive entry prove nothing. The retention of certificates is the same.

**Rejected.**

- Handing over the old certificates: most are gone, and a party would need every earlier roster's keys to outlive their replacement.
- One signed digest of all inherited removals: tombstones replace entries, so every holder would have to keep the list for good.
- Letting the retirement wait: an entry that too few parties hold would block all further changes.

**Tests.** `inherited_removals_reach_a_quorum_that_has_only_t_holders` and `a_wiped_party_gets_inherited_removals_from_their_only_running_holder` failed without it.
`t_holders_get_no_certificate_for_their_removal` and `the_signatures_of_t_plus_one_supporters_are_no_certificate_of_holders` guard the proof.

**Cost.** Only while a party is absent: per inherited removal, each party makes about t+1 signatures and stores 73 bytes for each. Two new messages.

**What remains.** Holders that stop within those round trips leave entries without a certificate. Beyond 8 MiB of certificates, an entry that n-t parties hold gets none, as in any epoch.
