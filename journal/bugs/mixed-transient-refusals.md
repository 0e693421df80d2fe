# Transient refusals with different causes ended a command

**Found by** a model that read the client's code.

**How it showed.** In a test that injects the refusals, two parties said "has not opened yet" and a third did not know the bank yet. The submission exited 1, although all three accepted it 2 s later.
It was not reproduced with real processes.

**Cause.** A request and an upload counted the refusing parties, whatever each had said, and then reported the most frequent refusal. One party could so decide what the command said.

**Fix.** Only the final refusals and those with the same cause count toward a refusal. Among a quorum's refusals, t+1 final ones also suffice for a request.
A proposal of a definition still returns at once if the parties lack its reservation or its content, because only the client can supply those.

**Tests.** `scenarios/transient_refusals.rs`.

**Cost.** If the different causes persist, the command exits 3 at its timeout.
