# Around a change of the parties, `accept-data-loss` discarded what stores and backups held

**Found by** a model testing the operator's tools.

**How it showed.** At new parties it started an empty epoch, and the intact old parties erased all results. Before the retirement it ignored the
restored stores, and the cluster had no jobs or stayed down. After a lost volume it revived the retired epoch as an empty cluster, and a job gave a
second result.

**Cause.** The command marked only the store of the last known epoch, and a marked store started as it was. The chain was in no backup. An old epoch
whose log lacked the change never served its successor.

**Fix.** The command marks the stores of both live epochs. A marked new store that has learned no decision from a peer copies the sealed log, whatever
its nonce. A marked old store takes the certified successor from the chain, and seals at once, since that successor may be running. Each store has a
copy of the chain. The command is refused if `data/` has a later epoch than the roster, or only a retired one, and names the steps. A restored retired
store is erased only after the party has recovered the current epoch.

**Rejected.** Refusing whenever the old epoch needs the mark leaves no way to the backups. Copying the old log over a store that has learned decisions
from surviving new parties could give a register two values.

**Tests.** `end_to_end/restored_epochs.rs`.

**Cost.** A loss that is accepted between the decision and the seal forces the seal, so jobs then need the new quorum. If new stores survive while the
old ones come from before the seal, a job that the seal left to the old epoch may be unknown there.
