# What deletes data, or declares it lost

Four bugs had one cause: a party that lagged, restarted or could not read a program saw no user of some data, and deleted it after a timer.
The rule since then is that **ignorance is no proof that data is unused**. A deletion needs evidence that stays valid however many parties lag,
and however far. A model checked every place against that rule by reading the code. Paths are in `quorate-protocol/src`.

| place | what | evidence | verdict |
| --- | --- | --- | --- |
| `directory/key_retirement` | a key epoch | 2t+1 parties have durably retired it, and have no decision or vote that can name it | [fixed](bugs/used-key-epoch-deleted.md); was t+1 parties that knew no use |
| `directory/retention`, expiry | a job and its results | t+1 parties know its plan and its end, and that its retention has passed. An unknown successor keeps the job | holds |
| the same | a series | its decided end has expired. The first occurrence without a tombstone is always in memory or archived, so a lagging party sees it | holds |
| `directory/archiver` | inputs and registers | 2t+1 parties store the same record and results, and know the successor's plan. One of them has stored the input of any restatement that can succeed | holds |
| `directory/job`, plan | replaced inputs, and those of a cancelled series' last occurrence | the decided plan | holds |
| `content/lifetime`, sweep | a released input | the archive entry or tombstone, and a quorum's logs read after it, which have any plan that carries the input | [fixed](bugs/set-deleted-without-program.md); was a minute of contact |
| the same | an undecided upload | the party has the plan of every known job whose deadline has passed, and a quorum's logs | fixed likewise |
| the same | a table | every job has its program, and every archive entry decodes | [fixed](bugs/set-deleted-without-program.md) |
| the same | a program or list without a job | its pin, which is on disk, has ended, and no definition is undecided. A later proposal is refused | [fixed](bugs/creation-content-dropped.md) |
| `inputs/dealt_headers` | a dealt share | its header is released. The sweep waits while a stored header is undecoded | holds |
| `directory/retention`, orphans | a snapshot from before the start | a quorum's logs are read, no job is closing, and no plan or possible report has its name | [fixed](bugs/set-deleted-without-program.md) |
| `runs/execution`, `stop_run` | snapshots | the tombstone, an archive entry without that result, or another plan in place of a tentative one, which has no certified snapshot | holds |
| `engine/job/commit` | an older dealt snapshot | the committed result is stored, or the snapshot differs from the decided base | holds |
| the same | a result's summary | a read found the file missing or corrupted; an error keeps it | holds |
| `quorate-node`, `blob_files` | a blob | two reads return the same bytes with a wrong checksum | [fixed](bugs/downgrade-deletes-jobs.md) for unknown versions |
| the same | a temporary file | it was never acknowledged | holds |
| `content/sources` | declares a blob lost | every other party repeatedly says that it has no file; silence and errors do not count | holds |
| `inputs/share_repair/holders` | declares a share lost | all but t peers have decoded the header, and say that they lack their share | holds |
| `runs/lost_programs` | fails a job | the program is lost, and 2t+1 parties have no result of the job or of any possible report | holds |
| `directory/list_changes`, `archiving` | fails a job or a request | its list or record is lost, as above | holds |
| `runs/result_holders` | declares an archived result lost | three rounds in which too few parties can have a copy; an unresponsive party can | [fixed](../docs/design/stored-results.md#repair); was t+1 lacking peers that answered first |
| `preparation` | replaces a preparation | its dealers are gone. It can be dealt again, so a wrong verdict costs only time | holds |

The simulator's `retention` checker compares every deletion of a run with what its released jobs need, and `tests/long_absences.rs` runs long
enough for deletions. The seeds are unchanged, and most end before a party's first deletion.
