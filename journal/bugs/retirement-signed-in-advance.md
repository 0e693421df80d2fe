# A retirement that was signed in advance let one party erase an input

**How it showed.** [Before a dropping change](early-decision-freezes-roster.md) the old parties signed their retirement. After a withdrawal, any party could pass that certificate on, and all erased the unapproved input.

**Cause.** A certificate is valid wherever it appears. The first guess was a proof rule for the retirement's register. That cannot help: every process also takes a certificate from an answer about the chain.

**Fix.** In advance the old parties sign only `RetirementPrepared`, with the awaited banks. They sign the retirement once 2t+1 new parties are complete, which follows the decision of the change.
If they are gone by then, the new parties sign the decided change, which has always proven the previous retirement. That needs the stored preparation, no awaited input, and no pending input of the named banks.
It needs no denial of any other item, so a restart no longer freezes the roster.

| option | why not |
| --- | --- |
| A second kind of certificate, with signatures of the new parties on the decision | It changes the chain file and every reader of it. The signed change is that certificate already. |
| The banks in the register's value, unsigned | An altered party stores an empty set, and an input that was approved before the decision is erased. |
| Signing the change at once, also while the old parties answer | It saves a register, but the old stores then stay until the next retirement. |
| Signing without waiting for an input that was approved meanwhile | It removes the last freeze, and erases an approved input because of a silence. The model has that counterexample. |

**Tests.** The model `dropping_change.rs`, and `dropping_changes.rs` in the simulator, where a party publishes the stored signatures.

**What stays.** `a_concurrent_approval_freezes_no_roster`: the only shares of an approved input are then at the absent parties. A certificate that release 0.5.0 has stored in advance stays valid.
