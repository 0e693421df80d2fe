# Upgrading one bank at a time

## The problem

Up to 0.5.0, a party or client connected only to an equal sum of the message and compiler versions. Upgraded bank by bank from 0.4.0, a cluster had no report from
the first bank until the last: at five upgraded parties of eleven, neither release has a quorum. A change of the compiler also disconnected every client. Against parties of another release, a client
fetched the chain to explain the refusal, failed at that too, and advised overwriting its roster file.

No release speaks another's party protocol. Each bank has both executables for a while, and a decision says which one runs.

## The rule

The first sketch let a register decide the activation. That cannot undo one: the registers run inside a release, and a release that crashes everywhere decides nothing.
The next idea was two exclusive votes outside the registers, "keep" and "return". They need stored votes, a lost disk can sign both, and 5 against 6 decides neither. That is consensus again, in a protocol that can never change.

**Exclusion is not needed.** A party runs one release at a time on one store, so for the registers and the masks two releases are a partition, and a switch is a restart. Labels cover `COMPILER_VERSION`,
and with an equal compiler the rules of a total restart apply. So the activation affects only liveness and the storage format. It is a total order:

    (final release, trial number, trial release, has failed)

A party follows the greatest decision with 2t+1 signatures. It may sign any number of them, and stores no vote. If "final" and "failed" both get a certificate, "final" wins, which is safe because the later release reads what the earlier one wrote meanwhile.
Data has at most the format of the final release, and every greater decision activates that release or a later one.

| option | outcome |
| --- | --- |
| a register | no way back from a release that crashes |
| exclusive votes | needs Paxos and recovery in the frozen exchange |
| greatest certificate | chosen; `decision.rs` has three votes |

### The model

`crates/quorate-release/tests/model.rs` calls the production functions with four parties. Votes and certificates arrive at any time, and every timeout may fire early. A fault is a bank that goes back, a rollback or lost disk, or a change that replaces any set of the parties by ones that have only the running release.

| releases | faults | crashing release | states |
| --- | --- | --- | --- |
| 2 | 1 | none | 18,706 |
| 2 | 2 | none | 75,826 |
| 2 | 2 | the second | 5,669 |
| 3 | 0 | none, the second, the third | 638,276; 39,165; 168,702 |

Five weakened rules each give a counterexample: a switch without a certificate, a conversion during the trial, a final release without a proof, no vote for a failure, and no repeated trial.
The last rule exists for the change of the parties. Parties that join during a trial can lack the final release, and a late "failed" certificate then splits the cluster for good. So a stalled party votes to repeat the trial.
No party starts a trial during a change, but safety does not depend on that.

A party first voted only if it had itself heard that all others had the release. The last bank has just restarted, so four parties that failed then left six votes. Now t+1 parties that have seen it also suffice.

Wrong guesses: three parties with a quorum of two looked sufficient, since the rule needs no intersection. But two releases cannot split three parties, and the model missed the absent failure vote. Keeping every vote of every epoch, without symmetry, did not end within a minute.

The model omits the timers and the uncertified first decision. `tests/coordinator.rs` covers those under a fake clock.

## Which executable runs

| option | outcome |
| --- | --- |
| embed the previous executable | the bank would run code that it did not install |
| the party copies itself into its state directory | runs code from a writable volume, which `noexec` forbids, and lets a compromised service persist |
| a supervising parent process | a second process for signals, locks and containers |
| `quorate-RELEASE` beside the installed executable, and `exec` | chosen; it needs no configuration key, keeps the process ID, and works on a read-only root |

The installed executable reads only `state_file` from the configuration. The running one calls its `party check` at the start and again before the vote, so a key that only one of them knows is found in time.
Without a record, the earliest release that passes its check runs, and learns the certificate from a peer.
At first only the members of live epochs could ask for it, so a joining party with both executables stayed with the earlier one, and its change never became ready. The keys of approved changes are now admitted too.

## A second release for the tests

A second build takes minutes. An environment variable that overrides the version would be a test hook in every bank's executable. Instead the release is a 64-byte field in the file, and the tests overwrite it in a copy.
The party protocol names the release, so the copy really refuses the original. It has the same compiler and storage format. `scripts/build-next-release` builds one that has later ones, for `rolling-upgrade --next-executable`.

## Measurements

Single runs of `quorate-bench rolling-upgrade` in the dev profile, on 32 cores that other work kept at a load of 40 to 80. The second release was a real build with later message, compiler and storage versions, except at 4 parties and in the last row.
The pause is the longest job beyond the longest one before the first installation. No occurrence failed or had a stale bank.

| parties | series and rows | killed at the switch | drain timeout | pause, s | last restart until all are ready, s |
| --- | --- | --- | --- | --- | --- |
| 4 | 3 of 300 | 1 | 5 s | 2.9, 3.0 | 5.6, 5.5 |
| 11 | 30 of 500 | 4 | 5 s | **10.3** | 12.0 |
| 16 | 30 of 500 | 0 | 5 s | 6.5 | 11.2 |
| 4 | 3 of 300 | 1 | 3 s | 2.4 | 5.5 |
| 11 | 30 of 500 | 4 | 3 s | 8.8 | 9.7 |

At the bare quorum, no job ended during the drain, and the parties voted at its timeout. They begin it up to a second apart, so probably some had started a job that the others delayed. The timeout then became 3 s, since an interrupted job restarts together with the delayed ones.

The first runs, with 40,000 rows at 11 parties and 4,000 at 16, missed an occurrence. The machine needed over 25 s for one even before the switch, and the scenario submitted only after the previous results. It now submits by the clock.

### The drain is gone

A party used to start no job for up to 3 s before its vote. Parties began that up to a second apart, so some job had always started at only some of them, and the drain ran into its timeout.
It thus cost each due job about 5 s, to save a running one at most 3 s, and it spared no longer job. Now no job is delayed: a party votes at its first moment without a running job, or after 30 s.

These are single runs of release builds on 32 otherwise idle cores, with 30 series of 40,000 rows, and a second release with later message, compiler and storage versions.

| parties | killed | jobs | with the drain | waiting for a gap |
| --- | --- | --- | --- | --- |
| 11 | 0 | due within 8 s of each 25 | pause 7.5 s, switch 10.3 s | not measured |
| 11 | 4 | the same | **pause 12.5 s**, switch 12.5 s | not measured |
| 11 | 4 | spread over the period, so there is no gap | **failed its check**, switch 18.5 s | passed, so the pause was at most 10 s; switch 43.9 s |
| 16 | 0 | due within a third of each period | an error after 213 s, with a period of 25 s | no end within 280 s, with a period of 40 s |

The two runs of the third row shared the machine, and their pauses were not recorded. They used `--staggered`, as CI does, because the switch now falls into the default schedule's gap and meets no job there.
**The full size at 16 parties has not passed.** Both runs kept about 20 cores busy on average, so the machine is the likely limit, but no log was kept.

With the real second build, 0.6.0 still passed `party check` on the data during the trial, and refused it after the first start of the final release.

### By the manual

A model that wrote none of the upgrade deployed 11 parties on loopback by the manual, with `deploy/install` and a shell loop for the unit's restart rule. The later release had storage format 6 and the same compiler.

| step | outcome |
| --- | --- |
| Each bank upgrades in turn, and four parties are killed when the first one switches. | Seven were ready after 4 s, an earlier result was unchanged, and the four followed at their start. |
| A twelfth party joins during the trial, with only the later release. | It wrote format 5, and 0.6.0 opened its store. |
| A job finishes, and 30 s pass. | The release was final, and 0.6.0 refused the data after the next start. |
| At 4 parties, the later release computes nothing. | The parties returned to 0.6.0 a minute after the deadline, and the job gave its result. |

## What remains

1. **Freeze the client protocol**, once the uploads have settled. Until then a change to a request needs no new `CLIENT_PROTOCOL_VERSION`, because 0.6.0 is unreleased.
   - Postcard is positional. Keep it for bulk bytes and for signed values, and encode requests and responses with field tags (`minicbor` with indices, or `prost`). An unknown request gets a refusal that names the party's release; today a malformed one is dropped.
   - Digests and signatures must cover the received bytes, not a re-encoding. That concerns specifications, plans, relayed requests and their MACs.
   - A specification lists the features that change what a bank consents to, and names its input format. A client refuses a job with an unknown feature, and names the release. Clients call `quorate-circuit` for a program's layout and bounds, which must then not depend on `COMPILER_VERSION`.
   - The chain's exchanges use the client protocol, and a party that has missed both a change and an activation needs them. So `ChainAnswer` and `RosterLink` freeze too, as do the frames of clients.
   - Add one snapshot per variant, with an exhaustive `match` so that a new variant fails the test, and a test that decodes each with an added field.
2. **The first release that changes a stored format** must consult `get_written_version`. Today only the header of the log and of the state file follows it. Blob, result, chain and spool files have their own versions.
3. **The unit has not run under systemd**, nor the image in a container. The simulator and `chaos` have no releases.
4. **`party check` reads only the headers** of the log and the state file. It should decode the records as a start does.
5. **A job that runs for 30 s is interrupted**, and so is one that starts in the second between the votes and the switch.
6. `upgrade status` is not in the HTTP API or in Python, which have the releases only in the cluster's status.
7. A SIGTERM in the milliseconds between the end of the event loop and `exec` is lost, and `party.pid` is unlocked during the launch.
8. A certificate of any epoch counts, so that a party that has missed changes can follow. Signing the current decision again in each epoch would let parties refuse those of retired keys.
9. A release that deadlocks casts no vote. Banks must go back by hand.

## Faults that reviews found

Two model-labelled reviews found these, and each has a test.

| fault | fix | rejected |
| --- | --- | --- |
| A release that finished no job became final once a fix was installed, a party that could not verify a trial took it as final, and a vote outlasted lost data. | Each condition is checked. | |
| A release whose jobs hung or failed stayed on trial. | Before its first result, a party votes for the failure after 60 s without an opened value, or after 15 minutes. A wrong vote costs only a further switch, and the model already lets it occur at any time. | One timeout: a job of 5,000,000 rows takes over a minute, and a livelock opens values forever. |
| A release that saved no input had no job that could hang. Real processes without a compute pool showed it. | A failed job starts the 15 minutes too. | The 60 s: a job also fails because a bank is absent. |
| One member could activate with a slack of 0, and repeat a failed trial without end. | Those need t+1 members. A party remembers a request for a day, and acts only while a command runs. One member still suffices if the parties without the release are gone anyway. | t+1 members for every activation, which the common case of one late bank does not warrant. A minimum in each `party.toml`, which four parties could never meet with one absent. |
| A party that joined during a trial with only that release wrote its format, and lost its store if the trial failed. So did one that had lost all its files. | Without a record, a party writes the format that it has, or else format 5. Only a bootstrap starts with the release's own. | Asking the peers first, which delays every start. Forbidding changes during a trial, which can last until the next job. |
| A release that passed `party check` and then refused the configuration exited with status 2. The unit does not restart after that, so the third start never came. | A release on trial exits 1. | |

## Stored formats since 0.5.0

A comparison of every serialized type, version constant and signing context with 0.5.0 found no changed format without a new version.
Logs, segments and the new records fall under storage format 5, archive entries have version 5, and final snapshots version 7. The claims of randomness gained a field, and have one register per compiler version.
Specifications, plans, input terms and program operations gained only trailing variants. The spool, the release record and the client's cache of programs are new.
