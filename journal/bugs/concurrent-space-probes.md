# Two probes of the free space used one file

**Found by** a model reading an error about `party.state.probe`.

**Cause.** A process without a pending role dropped the handle of its probe, whose thread could still run. The next proposal started a second probe, and one deleted the other's file.
The party then logged an error, and counted as not ready until its next probe.

**Fix.** The handle stays until its thread has ended.

**Test.** `a_probe_stays_pending_until_its_thread_has_ended`. The race itself was not reproduced on processes. **Cost.** None.
