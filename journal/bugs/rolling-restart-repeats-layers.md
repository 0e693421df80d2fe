# A rolling restart made dealt jobs repeat their layers

**Found by** two models, which tested long lists and searched for stalls.

**How it showed.** Restarts that `--safe-to-stop` had approved sent a chunked report back to layer 0 nine times: 183 s against 21.5 s. Restarts of five parties at a time, each a
second after `/readyz`, made a job of 3.6 s take up to 57 s and 23 epochs.

**Cause.** Only a dealer can send a bundle, and a restart lost it for good. From then on no restarted party could compute the job, so the bundles were replaced after a few restarts.
Both checks also ignored running jobs, and passed a party that lacked their bundles and corrections.

**Fix.**

- An unpacked dealt bundle derives from the dealer's own secret and the generation, as a segment does. A restarted dealer repeats it, compares it with the claim, and counts as a source meanwhile.
  The generation names the job, the attempt and the continuity value, and a party that fetches a bundle again gets what it had. So no mask has a new use.
- Each party reports whether it has been able to compute a job since its start. After its sync, it lists the jobs that t+1 peers report so. Until it has joined them or they have ended, `/readyz` fails
  and `--safe-to-stop` does not count it. The list never grows, so steady load cannot keep a party from becoming ready.

| rejected | objection |
| --- | --- |
| Only the checks | A rolling restart would wait for the end of the chunks, and a party that has crashed would still not rejoin. |
| Bundles on disk | 184 bytes per row at every party, and a wiped party would still lack them. |
| Share recovery of a bundle | t+1 times its size, and a bundle has no certificate for recovered shares. |
| A fresh nonce in the claim | It changes a stored value, and the continuity value is one already. |

**Tests.** `dealt/restarts_during_job.rs` in the simulator, and `dealt_bundle_depends_only_on_its_dealer_and_its_generation`.

**Cost.** A restart during a dealt job takes longer to become ready, at most until that job ends. A dealer's identity key now gives its past bundles, as it gives its dealings of segments;
t+1 keys opened them before too, but only with recorded traffic. Packed bundles are still not repeated, since their dealers drop them, so such a party rejoins after the conversion.
