# Pages of the manual contradicted each other and the shipped files

**Found by** a model listing the manual's promises, and a model reading `deploy/` against the code.

**How it showed.** A page stated a rule in general, and another page or the code had a case that breaks it. Two could cost data or availability:

- Operators were to delete their backups once `quorate_is_changing_parties` was 0, which it also is before the seal.
- The unit restarted a removed party after its exit with status 0.

**Cause.** Later features added cases, and only their own pages described them.

**Fix.** Where the code was right, the page now follows it:

| topic | now |
| --- | --- |
| the end of a change of the parties | It also needs the new roster version at each new party. |
| copies of `party.state` | It may move with the current data. Any older copy is a rollback. |
| a lost key of a party | `--rekey` replaces it. |
| overwritten files | Only the three commands that create files promise to overwrite none. |
| `client.toml` in `serve` | Recipients, consent and keys are read again. |
| convergence of results | Snapshots converge on the earliest attempt, and files of shares on the most frequent snapshot. |
| deletions by deviating parties | Only the threat model lists the attacks. |
| the memory budget, one connection into a quorum, P3 at a seal | The promise stays, and links to its known issue. |

The unit no longer restarts after status 0. `QuorateBankNotSubmitting` ignores single jobs: a restatement that reused a carried input raised it until the next single job ended.

**Rejected.**

- `Restart=on-failure`. It would leave a party stopped after SIGHUP.
- Limiting the alerts of a series to a recent time, so that those of a cancelled one end. A period can be a year, so that would silence running series.
- Ignoring a target that has never answered, for a party that waits to join. That would hide a party that fails at every start.

**Tests.** `a restatement that reuses a carried input raises no alert` in `deploy/quorate-alerts.test.yml`. The unit has not run under systemd.

**Cost.** A party that gets SIGTERM or SIGINT from outside systemd stays stopped, and raises `QuoratePartyDown`.
